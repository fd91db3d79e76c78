#pragma once

#include "base/incremental_hash.hpp"
#include "simulation/view/frame_model.hpp"

namespace tickarena::view {

/// A frame with few moving bodies changes few models. Updating their hash then costs less than
/// reading all of them, above all from a cold cache. Each change to that method reads them all, so
/// it starts at the first count of bodies and ends above the second.
inline constexpr size_t kSparseMotionCountStart = 12;
inline constexpr size_t kSparseMotionCountMax = 24;

/// A RangeEncoder for the elements of one FrameModel that keeps the hash of that up to date.
class HashingEncoder : public RangeEncoder {
 public:
  HashingEncoder(Bytes& output, const FrameModel& model, IncrementalHash& hash)
      : RangeEncoder(output), model_(&model), hash_(&hash) {}

  bool code_bit(BitModel& model, bool bit) {
    const ByteView bytes = model_->get_bytes();
    const auto offset = static_cast<size_t>(reinterpret_cast<const char*>(&model) - bytes.data());
    const uint64_t previous_word = IncrementalHash::read_word(bytes, offset);
    RangeEncoder::code_bit(model, bit);
    hash_->update_word(bytes, offset, previous_word);
    return bit;
  }

 private:
  const FrameModel* model_;
  IncrementalHash* hash_;
};

}  // namespace tickarena::view
