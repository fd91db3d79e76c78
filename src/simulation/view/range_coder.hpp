#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/bytes.hpp"

/// An adaptive binary range coder. RangeEncoder and RangeDecoder have the same interface: each
/// `code_` function takes the value to encode, which the decoder ignores, and returns the coded
/// value. So one function template defines both directions of a format.
namespace tickarena::view {

/// An estimate of the probability that the next bit is 1, in units of 2^-16.
struct BitModel {
  static constexpr int kAdaptationShift = 6;

  /// update() keeps it within [1, 65535].
  uint16_t probability = 1 << 15;

  /// `one_mask` is make_mask() of the coded bit.
  void update(uint64_t one_mask) {
    const auto target = static_cast<int32_t>((one_mask & 0xFFFF) | ((1 << kAdaptationShift) - 1));
    probability += (target - probability) >> kAdaptationShift;
  }
};

/// Returns all ones if `bit` is set, and otherwise 0. The optimizer cannot see through it, so
/// selections by the mask do not become branches, which coded bits would make unpredictable.
inline uint64_t make_mask(bool bit) {
  uint64_t mask = 0 - uint64_t{bit};
  asm("" : "+r"(mask));
  return mask;
}

/// Returns the part of `range` below `split` for a 1, and the part above it for a 0.
inline uint64_t select_range(uint64_t range, uint64_t split, uint64_t one_mask) {
  return (split & one_mask) | ((range - split) & ~one_mask);
}

inline constexpr uint64_t kRangeMin = uint64_t{1} << 32;

class RangeEncoder {
 public:
  static constexpr bool kIsEncoder = true;

  /// Appends to `output`.
  explicit RangeEncoder(Bytes& output) : output_(&output), start_offset_(output.size()) {}

  bool code_bit(BitModel& model, bool bit) {
    const uint64_t split = (range_ >> 16) * model.probability;
    const uint64_t one_mask = make_mask(bit);
    model.update(one_mask);
    narrow_range(split & ~one_mask, select_range(range_, split, one_mask));
    return bit;
  }

  /// Codes the low `bit_count` (at most 16) bits of `value` with equal probabilities.
  uint32_t code_raw_bits(int bit_count, uint32_t value) {
    value &= (1U << bit_count) - 1;
    narrow_range((range_ >> bit_count) * value, range_ >> bit_count);
    return value;
  }

  /// Writes the shortest suffix that identifies the final interval when followed by zeros. Appends
  /// `trailer`, if any, behind the last byte that the decoder reads.
  void finish(ByteView trailer = {}) {
    const uint64_t mask = std::bit_floor(range_) - 1;
    add_to_low((0 - low_) & mask);
    write_word(*output_, start_offset_, low_, has_carry_);
    if (!trailer.empty()) {
      // The decoder reads one word ahead.
      output_->append(sizeof(uint32_t), '\0').append(trailer);
      return;
    }
    while (output_->size() > start_offset_ && output_->back() == 0) {
      output_->pop_back();
    }
  }

 private:
  void add_to_low(uint64_t offset) {
    low_ += offset;
    has_carry_ |= low_ < offset;
  }

  void narrow_range(uint64_t offset, uint64_t range) {
    add_to_low(offset);
    range_ = range;
    if (range_ < kRangeMin) [[unlikely]] {
      write_word(*output_, start_offset_, low_, has_carry_);
      has_carry_ = false;
      low_ <<= 32;
      range_ <<= 32;
    }
  }

  /// Appends the high 32 bits of `low`. Static, so that the coder's state can stay in registers.
  static void write_word(Bytes& output, size_t start_offset, uint64_t low, bool has_carry);

  Bytes* output_;
  size_t start_offset_;
  uint64_t low_ = 0;
  uint64_t range_ = UINT64_MAX;
  bool has_carry_ = false;
};

/// An encoder without output, for applying objects whose models do not persist.
struct NullEncoder {
  static constexpr bool kIsEncoder = true;

  static bool code_bit(BitModel& /*model*/, bool bit) { return bit; }
  static uint32_t code_raw_bits(int bit_count, uint32_t value) {
    return value & ((1U << bit_count) - 1);
  }
};

/// Reads zeros past the end of its input, so any bytes decode to some values.
class RangeDecoder {
 public:
  static constexpr bool kIsEncoder = false;

  explicit RangeDecoder(ByteView input) : input_(input) {
    read_word();
    read_word();
  }

  bool code_bit(BitModel& model, bool /*bit*/) {
    const uint64_t split = (range_ >> 16) * model.probability;
    const uint64_t one_mask = make_mask(code_ < split);
    model.update(one_mask);
    narrow_range(split & ~one_mask, select_range(range_, split, one_mask));
    return (one_mask & 1) != 0;
  }

  uint32_t code_raw_bits(int bit_count, uint32_t /*value*/) {
    const uint64_t range = range_ >> bit_count;
    const uint64_t value = std::min(code_ / range, (uint64_t{1} << bit_count) - 1);
    narrow_range(range * value, range);
    return static_cast<uint32_t>(value);
  }

  /// After the last value, returns the argument of RangeEncoder::finish().
  [[nodiscard]] ByteView get_trailer() const {
    return input_.substr(std::min(offset_, input_.size()));
  }

 private:
  void narrow_range(uint64_t offset, uint64_t range) {
    code_ -= offset;
    range_ = range;
    if (range_ < kRangeMin) [[unlikely]] {
      range_ <<= 32;
      read_word();
    }
  }

  void read_word() {
    for (int i = 0; i < 4; ++i, ++offset_) {
      code_ = code_ << 8 | (offset_ < input_.size() ? static_cast<uint8_t>(input_[offset_]) : 0);
    }
  }

  ByteView input_;
  size_t offset_ = 0;
  uint64_t code_ = 0;
  uint64_t range_ = UINT64_MAX;
};

/// A binary tree of models for values of `kBitCount` bits. Node 0 is unused.
template <int kBitCount>
struct TreeModel {
  std::array<BitModel, size_t{1} << kBitCount> nodes;
};

template <typename Coder, int kBitCount>
uint32_t code_tree(Coder& coder, TreeModel<kBitCount>& model, uint32_t value) {
  uint32_t node = 1;
  for (int shift = kBitCount - 1; shift >= 0; --shift) {
    node = 2 * node + coder.code_bit(model.nodes[node], (value >> shift & 1) != 0);
  }
  return node - (1U << kBitCount);
}

/// Codes the `bit_count` (at most 31) bits of `value` below its leading 1, and returns the value
/// with that 1.
template <typename Coder>
uint32_t code_mantissa(Coder& coder, int bit_count, uint32_t value) {
  uint32_t result = 1;
  while (bit_count > 0) {
    const int chunk_size = std::min(bit_count, 16);
    bit_count -= chunk_size;
    result = result << chunk_size | coder.code_raw_bits(chunk_size, value >> bit_count);
  }
  return result;
}

/// For any 32-bit value: a zero flag, the position of the leading 1, and raw bits.
struct NumberModel {
  BitModel is_nonzero;
  TreeModel<5> exponent;
};

template <typename Coder>
uint32_t code_number(Coder& coder, NumberModel& model, uint32_t value) {
  if (!coder.code_bit(model.is_nonzero, value != 0)) {
    return 0;
  }
  const uint32_t exponent = code_tree(coder, model.exponent, std::bit_width(value | 1) - 1);
  return code_mantissa(coder, static_cast<int>(exponent), value);
}

inline uint32_t code_number(NullEncoder& /*coder*/, NumberModel& /*model*/, uint32_t value) {
  return value;
}

/// Codes the zigzag form of `value`.
template <typename Coder>
int32_t code_signed_number(Coder& coder, NumberModel& model, int32_t value) {
  const uint32_t zigzag = code_number(
      coder, model, static_cast<uint32_t>(value) << 1 ^ static_cast<uint32_t>(value >> 31));
  return static_cast<int32_t>(zigzag >> 1 ^ (0 - (zigzag & 1)));
}

}  // namespace tickarena::view
