#include "log/storage/wal_block.hpp"

#include <algorithm>
#include <cstring>

#include "base/hash.hpp"

namespace tickarena {
namespace {

// Layout: checksum of the rest of the block (8 bytes), version (4), then the fields of WalBlock.
// Every later version must keep the first two, so that it is told apart from damage.
constexpr uint32_t kVersion = 2;
constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kHeaderSize = 36;
constexpr size_t kPayloadSize = kWalBlockSize - kHeaderSize;

}  // namespace

size_t count_wal_blocks(size_t batch_size) {
  return std::max<size_t>(1, (batch_size + kPayloadSize - 1) / kPayloadSize);
}

Bytes encode_wal_blocks(uint64_t sequence, ByteView batch) {
  const size_t block_count = count_wal_blocks(batch.size());
  const uint64_t batch_hash = hash_bytes(batch);
  Bytes blocks;
  blocks.reserve(block_count * kWalBlockSize);
  ByteWriter writer(blocks);
  for (size_t index = 0; index < block_count; ++index) {
    const size_t start = blocks.size();
    writer.write(uint64_t{0});
    writer.write(kVersion);
    writer.write(sequence);
    writer.write(batch_hash);
    writer.write(static_cast<uint32_t>(batch.size()));
    writer.write(static_cast<uint32_t>(index));
    writer.write_bytes(batch.substr(index * kPayloadSize, kPayloadSize));
    blocks.resize(start + kWalBlockSize);
    const uint64_t checksum =
        hash_bytes(ByteView(blocks).substr(start + kChecksumSize), kWalChecksumSeed);
    std::memcpy(&blocks[start], &checksum, kChecksumSize);
  }
  return blocks;
}

Result<WalBlock> decode_wal_block(ByteView block) {
  ByteReader reader(block);
  const auto checksum = reader.read<uint64_t>();
  const ByteView content = reader.get_remaining();
  const auto version = reader.read<uint32_t>();
  if (checksum == 0 && version == 0) {
    return tl::unexpected(Error{ErrorCode::kNotFound, {}});
  }
  if (checksum != hash_bytes(content, kWalChecksumSeed)) {
    return make_error(ErrorCode::kCorruptData, "checksum={:x} does not match the block", checksum);
  }
  if (version == 0 || version > kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "WAL version={} is not in the supported range 1 to {}", version, kVersion);
  }
  WalBlock result{.sequence = reader.read<uint64_t>(),
                  .batch_hash = reader.read<uint64_t>(),
                  .batch_size = reader.read<uint32_t>(),
                  .block_index = reader.read<uint32_t>()};
  result.payload =
      reader.get_remaining().substr(0, result.batch_size - result.block_index * kPayloadSize);
  return result;
}

void WalBatchAssembler::add_block(const WalBlock& block) {
  batches_[{block.sequence, block.batch_hash}].emplace(block.block_index, block.payload);
}

std::optional<std::pair<uint64_t, Bytes>> WalBatchAssembler::take_batch() {
  while (!batches_.empty()) {
    const auto node = batches_.extract(batches_.begin());
    const auto [sequence, batch_hash] = node.key();
    Bytes batch;
    for (const auto& [block_index, payload] : node.mapped()) {
      batch += payload;
    }
    if (hash_bytes(batch) == batch_hash) {
      return std::pair(sequence, std::move(batch));
    }
  }
  return std::nullopt;
}

}  // namespace tickarena
