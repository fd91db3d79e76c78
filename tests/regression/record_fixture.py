"""Reads and edits the arena records of a backup."""

import ctypes

import xxhash
from backup_fixture import BackupClusterTest
from client.wire import Reader, encode_varint

BLOB_VERSION_BYTES, BLOB_CHECKSUM_BYTES = 4, 8
SHARD_ARENA_COUNT = 256
RECORD_BYTES_MAX = 32 << 20


def encode_field(number, value):
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_fixed64_field(number, value):
    return encode_varint(number << 3 | 1) + value.to_bytes(8, "little")


def read_fixed64_field(message, number):
    reader = Reader(message)
    while (tag := reader.read_varint()) != number << 3 | 1:
        if tag & 7 == 0:
            reader.read_varint()
        else:
            reader.read_bytes(reader.read_varint() if tag & 7 == 2 else {1: 8, 5: 4}[tag & 7])
    return reader.read_u64()


def call_zstd(function_name, source, *arguments):
    function = ctypes.CDLL("libzstd.so.1")[function_name]
    function.argtypes = [ctypes.c_char_p, ctypes.c_size_t] * 2
    function.restype = ctypes.c_ssize_t
    output = ctypes.create_string_buffer(RECORD_BYTES_MAX)
    size = function(output, len(output), source, len(source), *arguments)
    if size < 0:
        raise ValueError(f"{function_name} returned error code {-size}")
    return output[:size]


def read_frame(path):
    return path.read_bytes()[BLOB_VERSION_BYTES:-BLOB_CHECKSUM_BYTES]


class RecordTest(BackupClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        (self.arena_id,) = await self.create_arenas(1)
        self.arena = f"/v1/arenas/{self.arena_id}"

    def read_record(self):
        return call_zstd("ZSTD_decompress", read_frame(self.find_entry(self.arena_id) / "record"))

    def merge_into_record(self, encoded_fields):
        self.write_record(self.read_record() + encoded_fields)

    def write_record(self, record):
        path = self.find_entry(self.arena_id) / "record"
        content = path.read_bytes()[:BLOB_VERSION_BYTES]
        content += call_zstd("ZSTD_compress", record, 1)
        shard = self.arena_id // 10_000 // SHARD_ARENA_COUNT
        seed = xxhash.xxh3_64_intdigest(f"blobs/0/{shard}/{path.parent.name}/record")
        checksum = xxhash.xxh3_64_intdigest(content, seed)
        path.write_bytes(content + checksum.to_bytes(BLOB_CHECKSUM_BYTES, "little"))
