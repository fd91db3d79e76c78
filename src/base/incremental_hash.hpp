#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.hpp"

namespace tickarena {

/// Keeps hash_bytes() of a buffer of 241 to kSizeMax bytes up to date, at a constant cost per
/// changed word. Within a block of 1 KiB, XXH3 is a sum over the words.
class IncrementalHash {
 public:
  static constexpr size_t kSizeMax = 8192;

  /// Reads all of `bytes`.
  explicit IncrementalHash(ByteView bytes);

  /// Returns the 8 bytes at `offset` rounded down to a multiple of 8, or zero in the buffer's tail,
  /// which get_hash() reads itself.
  [[nodiscard]] static uint64_t read_word(ByteView bytes, size_t offset);
  /// Follows a change of that word from `previous_word`.
  void update_word(ByteView bytes, size_t offset, uint64_t previous_word);

  /// Reads only the last 64 of `bytes`.
  [[nodiscard]] uint64_t get_hash(ByteView bytes) const;

 private:
  static constexpr size_t kBlockSize = 1024;
  using Accumulators = std::array<uint64_t, 8>;

  void replace_word(size_t offset, uint64_t previous_word, uint64_t word, bool was_included);

  std::array<Accumulators, kSizeMax / kBlockSize> block_sums_{};
};

}  // namespace tickarena
