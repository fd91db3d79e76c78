"""What a cluster has accepted, up to its limits, is backed up and restored equal."""

import asyncio
import base64
import json
import random
import struct
from collections.abc import Awaitable, Iterable
from pathlib import Path
from typing import Any

import xxhash
from client.http_api import send_request
from client.wire import Reader
from fixture import HIBERNATION_TIMEOUT_S, TIMEOUT_S, wait_until
from harness.cluster import CLIENT_PORT
from record_fixture import RecordTest, call_zstd, encode_field, read_frame

REVOCATION_COUNT_MAX = 4096
# Field numbers. A restore sets change_count, archival_count, used_at_unix_s, used_revision,
# lineage_position and copy_lineages of an ArenaRecord, and the key, history id and former ids of
# its properties.
PROPERTIES, BLOB_DIGESTS = 2, 91
RESTORE_FIELDS, RESTORE_PROPERTIES = {22, 23, 24, 25, 90, 210}, {3, 8, 151}


def decode_fields(message: bytes) -> list[tuple[int, Any]]:
    reader, fields = Reader(message + b"\0"), []
    while tag := reader.read_varint():
        if tag & 7 == 0:
            fields.append((tag >> 3, reader.read_varint()))
        else:
            size = reader.read_varint() if tag & 7 == 2 else {1: 8, 5: 4}[tag & 7]
            fields.append((tag >> 3, reader.read_bytes(size)))
    return fields


def read_arenas(directory: Path) -> dict[str, str]:
    """Returns a digest of each blob and of each field of each record, whatever its number."""
    values: dict[str, list[Any]] = {}
    for path in directory.glob("arenas/*/*"):
        if path.name != "record":
            values[path.name] = [read_frame(path)]
            continue
        arena_id = path.parent.name.partition("-")[0]
        for number, value in decode_fields(call_zstd("ZSTD_decompress", read_frame(path))):
            if number == PROPERTIES:
                value = [item for item in decode_fields(value) if item[0] not in RESTORE_PROPERTIES]
            if number not in RESTORE_FIELDS | {BLOB_DIGESTS}:
                values.setdefault(f"{arena_id} field {number}", []).append(value)
    return {name: xxhash.xxh3_64_hexdigest(repr(value)) for name, value in values.items()}


async def run_in_batches(requests: Iterable[Awaitable[Any]], batch_size: int) -> list[Any]:
    semaphore = asyncio.Semaphore(batch_size)

    async def run_request(request: Awaitable[Any]) -> Any:
        async with semaphore:
            return await request

    return await asyncio.gather(*map(run_request, requests))


class RoundTripTest(RecordTest):
    async def prepare_new_cluster(self) -> None:
        """Runs before the restore."""

    async def check_round_trip(self) -> None:
        async def are_stopped() -> bool:
            arenas = (await self.call(self.admin, "GET", "/v1/arenas"))["arenas"]
            return all(arena["state"] in ("hibernated", "imported") for arena in arenas)

        await wait_until(are_stopped, HIBERNATION_TIMEOUT_S)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.prepare_new_cluster()
        summary = await self.check_command("restore", self.backup_directory)
        self.assertEqual(summary["changed_ids"], [])
        directory = self.cluster.directory / "restored"
        await self.check_command("backup", directory)
        expected_arenas = read_arenas(self.backup_directory)
        self.assertIn(f"{self.arena_id}.scene", expected_arenas)
        self.assertEqual(read_arenas(directory), expected_arenas)
        self.assertEqual(
            (directory / "revocations.json").read_text(),
            (self.backup_directory / "revocations.json").read_text(),
        )

    async def get_status(self, token: str, target: str, body: Any, index: int = 0) -> int:
        """Sends a POST request to one of the gateways, without validating the response."""
        gateway_id = self.cluster.gateways[index % len(self.cluster.gateways)]
        url = f"http://{self.cluster.subnet}.{gateway_id}:{CLIENT_PORT}"
        return (await send_request(url, "POST", target, token, body, TIMEOUT_S))[0]


class FullArenaTest(RoundTripTest):
    async def add_student(self, link: Any, index: int) -> list[int]:
        """Returns the statuses of the student's saves."""
        token = await self.join(link, name=f"{index:é<60}")
        session, error = await self.open_session(token)
        self.assertIsNone(error)
        await session.close()
        statuses = []
        for name in "abc":
            source = base64.b64encode(random.Random(f"{index}{name}").randbytes(15_000)).decode()
            body = {"name": name, "language": "python", "source": source}
            statuses.append(await self.get_status(token, f"{self.arena}/programs", body))
        await self.get_status(token, f"{self.arena}/inputs", {"round": 1, "uses_keys": True})
        return statuses

    async def test_arena_with_the_most_programs_and_links_and_its_derivatives(self) -> None:
        body = {"name": "é" * 128, "scene": {"kind": "collect"}}
        self.arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        self.arena = f"/v1/arenas/{self.arena_id}"
        link = await self.create_link(self.admin, self.arena, "student")
        saves = await run_in_batches((self.add_student(link, index) for index in range(100)), 4)
        self.assertEqual({status for statuses in saves for status in statuses}, {200, 429})
        target = f"{self.arena}/links"
        requests = (self.get_status(self.admin, target, {"role": "spectator"}) for _ in range(1000))
        self.assertEqual((await run_in_batches(requests, 16)).count(429), 1)
        names = [{"id": id, "name": f"Zoë {id}" if id % 2 else ""} for id in range(1, 101)]
        await self.call(self.admin, "POST", f"{self.arena}/names", {"names": names})
        await self.check_command("arena", "remove-student", self.arena_id, 7)
        await self.check_command("arena", "revoke-link", self.arena_id, 2)
        await self.check_command("experiment", "save", self.arena_id, "é" * 128, "--first-tick", 2)
        await self.call(self.admin, "POST", f"{self.arena}/fork", {})
        file = self.cluster.directory / "exported.experiment"
        await self.check_command("arena", "export", self.arena_id, file)
        await self.check_command("experiment", "import", file)
        await self.check_round_trip()


class FullRevocationListTest(RoundTripTest):
    OLD_COUNT = REVOCATION_COUNT_MAX - 100

    async def revoke_subjects(self, indexes: range, query: str = "") -> list[int]:
        async def revoke_subject(index: int) -> int:
            body = {"subject": str(index), **({"revoked_at": 1} if query else {})}
            statuses = []

            async def is_decided() -> bool:
                target = f"/v1/revocations{query}"
                statuses.append(await self.get_status(self.admin, target, body, index))
                return statuses[-1] in (201, 429)

            await wait_until(is_decided)
            return statuses[-1]

        return await run_in_batches(map(revoke_subject, indexes), 500)

    async def prepare_new_cluster(self) -> None:
        """Stores most subjects, for which the restore's few threads would take a minute."""
        statuses = await self.revoke_subjects(range(self.OLD_COUNT), "?is_restored=true")
        self.assertEqual(set(statuses), {201})

    async def test_two_gateways_keep_the_limit_and_a_longer_list_is_restored(self) -> None:
        await self.prepare_new_cluster()
        statuses = await self.revoke_subjects(range(self.OLD_COUNT, self.OLD_COUNT + 200))
        self.assertEqual((statuses.count(201), statuses.count(429)), (100, 100))
        # The list of a cluster of release 0.4.0 can be this long.
        statuses = await self.revoke_subjects(range(5000, 5100), "?is_restored=true")
        self.assertEqual(set(statuses), {201})
        await self.check_round_trip()


class LastTickTest(RoundTripTest):
    TICK = 2**63 - 1

    def write_experiment(self, path: Path, checkpoint: bytes, version: int, digest: int) -> None:
        """Writes a file whose one tick is TICK."""
        header = encode_field(1, b"Last") + encode_field(3, version)
        header += b"".join(encode_field(number, self.TICK) for number in (4, 5, 6))
        page = encode_field(8, checkpoint) + encode_field(3, self.TICK) + encode_field(4, 1)
        page += encode_field(6, struct.pack("<Q", digest))
        content, checksum = b"tickarena experiment 1\n", 0
        for frame in (call_zstd("ZSTD_compress", record, 1) for record in (header, page)):
            checksum = xxhash.xxh3_64_intdigest(frame, checksum)
            content += struct.pack("<IQ", len(frame), checksum) + frame
        path.write_bytes(content)

    async def test_import_that_ends_at_the_greatest_tick(self) -> None:
        async def has_verified_tick() -> bool:
            return (await self.call(self.admin, "GET", self.arena))["verified_tick"] >= 1

        await self.pause_arena(self.arena_id)
        await wait_until(has_verified_tick)
        path = self.cluster.directory / "file"
        await self.check_command("checkpoint", "save", self.arena_id, path, "--tick", 1)
        _, scene = await send_request(self.url, "GET", f"{self.arena}/scene", self.admin)
        checkpoint = bytearray(path.read_bytes())
        # The checkpoint's tick follows its scene.
        struct.pack_into("<Q", checkpoint, checkpoint.index(scene) + len(scene), self.TICK - 1)
        version = (await self.call(self.admin, "GET", self.arena))["engine_version"]
        self.write_experiment(path, bytes(checkpoint), version, 0)
        _, output = await self.cluster.run_command("replay", path)
        digest = int(json.dumps(output).partition("state_hash=")[2][:16], 16)
        self.write_experiment(path, bytes(checkpoint), version, digest)
        await self.check_command("experiment", "import", path)
        await self.check_round_trip()


class LargeRecordsTest(RecordTest):
    BYTES_PER_SECOND = 20e6
    UNKNOWN_FIELD = 1000

    async def test_restore_over_a_slow_link_stays_within_its_share(self) -> None:
        arena_ids = [self.arena_id, *await self.create_arenas(15)]
        await self.check_command("backup", self.backup_directory)
        for self.arena_id in arena_ids:
            # As large as the programs of a full arena.
            self.merge_into_record(encode_field(self.UNKNOWN_FIELD, bytes(4 << 20)))
        await self.replace_cluster()
        link_lock, responses = asyncio.Lock(), bytearray()

        async def relay_stream(reader: Any, writer: Any, is_upload: bool) -> None:
            while data := await reader.read(1 << 16):
                if is_upload:
                    async with link_lock:
                        await asyncio.sleep(len(data) / self.BYTES_PER_SECOND)
                else:
                    responses.extend(data)
                writer.write(data)
            writer.close()

        async def relay_connection(client_reader: Any, client_writer: Any) -> None:
            host = f"{self.cluster.subnet}.{self.cluster.gateways[0]}"
            reader, writer = await asyncio.open_connection(host, CLIENT_PORT)
            await asyncio.gather(
                relay_stream(client_reader, writer, True),
                relay_stream(reader, client_writer, False),
                return_exceptions=True,
            )

        async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy:
            url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
            arguments = self.backup_directory, "--url", url, "--token", self.admin
            exit_code, output = await self.cluster.run_command("restore", *arguments)
        self.assertEqual(exit_code, 0, output)
        self.assertEqual(output["arena_count"], len(arena_ids))
        self.assertEqual(responses.count(b"rate_limited"), 0)
