#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/prefetch.hpp"

namespace tickarena::frozen::physics {

/// A set of indices below `kCapacity` that iterates in ascending order and skips empty words.
template <uint32_t kCapacity>
class BitSet {
 public:
  [[nodiscard]] bool contains(uint32_t index) const {
    return ((words_[index / 64] >> (index % 64)) & 1) != 0;
  }

  [[nodiscard]] bool is_empty() const {
    return std::ranges::all_of(occupied_words_, [](uint64_t word) { return word == 0; });
  }

  void insert(uint32_t index) {
    words_[index / 64] |= get_bit(index);
    occupied_words_[index / 4096] |= get_bit(index / 64);
  }

  void erase(uint32_t index) {
    words_[index / 64] &= ~get_bit(index);
    if (words_[index / 64] == 0) {
      occupied_words_[index / 4096] &= ~get_bit(index / 64);
    }
  }

  void clear() {
    for_each_word([&](uint32_t word_index, uint64_t /*word*/) { words_[word_index] = 0; });
    occupied_words_ = {};
  }

  /// `visit` may erase the index that it receives.
  template <typename Visitor>
  void for_each(const Visitor& visit) const {
    for_each_word([&](uint32_t word_index, uint64_t word) {
      for (; word != 0; word &= word - 1) {
        visit(word_index * 64 + std::countr_zero(word));
      }
    });
  }

  [[nodiscard]] uint32_t count() const {
    uint32_t total = 0;
    for_each_word([&](uint32_t /*word_index*/, uint64_t word) { total += std::popcount(word); });
    return total;
  }

  /// The set must not be empty.
  [[nodiscard]] uint32_t get_first() const {
    uint32_t block = 0;
    while (occupied_words_[block] == 0) {
      ++block;
    }
    const uint32_t word_index = block * 64 + std::countr_zero(occupied_words_[block]);
    return word_index * 64 + std::countr_zero(words_[word_index]);
  }

  void prefetch_summary() const { prefetch_object(&occupied_words_); }
  void prefetch_word(uint32_t index) const { prefetch_line(&words_[index / 64]); }

 private:
  template <typename Visitor>
  [[gnu::always_inline]] void for_each_word(const Visitor& visit) const {
    for (uint32_t block = 0; block < occupied_words_.size(); ++block) {
      for (uint64_t occupied = occupied_words_[block]; occupied != 0; occupied &= occupied - 1) {
        const uint32_t word_index = block * 64 + std::countr_zero(occupied);
        visit(word_index, words_[word_index]);
      }
    }
  }

  static constexpr uint64_t get_bit(uint32_t index) { return uint64_t{1} << (index % 64); }

  std::array<uint64_t, (kCapacity + 4095) / 4096> occupied_words_{};
  std::array<uint64_t, (kCapacity + 63) / 64> words_{};
};

}  // namespace tickarena::frozen::physics
