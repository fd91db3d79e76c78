#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/file_system.hpp"

namespace tickarena {

/// The WAL is a sequence of batches, each stored as whole blocks, so that a torn write never
/// touches an earlier batch. Every block describes and checksums itself: damage stays local,
/// segments need no header, and a payload can never be mistaken for a block.
inline constexpr size_t kWalBlockSize = kDirectBlockSize;
inline constexpr uint64_t kWalChecksumSeed = 0x6C61772D6B636974;

struct WalBlock {
  uint64_t sequence = 0;
  uint64_t batch_hash = 0;
  uint32_t batch_size = 0;
  uint32_t block_index = 0;
  ByteView payload;
};

/// Returns the number of blocks, at least one, that a batch of `batch_size` bytes takes.
[[nodiscard]] size_t count_wal_blocks(size_t batch_size);
[[nodiscard]] Bytes encode_wal_blocks(uint64_t sequence, ByteView batch);
/// Fails with kNotFound for a zero-filled block, kCorruptData or kUnsupportedVersion.
[[nodiscard]] Result<WalBlock> decode_wal_block(ByteView block);

/// Puts batches together from blocks in any order.
class WalBatchAssembler {
 public:
  void add_block(const WalBlock& block);
  /// Removes and returns the complete batch with the lowest sequence number, with that number.
  std::optional<std::pair<uint64_t, Bytes>> take_batch();

 private:
  /// Payloads by sequence number and batch hash, then by block index.
  std::map<std::pair<uint64_t, uint64_t>, std::map<uint32_t, Bytes>> batches_;
};

}  // namespace tickarena
