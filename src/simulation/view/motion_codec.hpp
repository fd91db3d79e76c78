#pragma once

#include <span>

#include "simulation/view/range_coder.hpp"
#include "simulation/view/view.hpp"
#include "simulation/view/view_state.hpp"

namespace tickarena::view {

/// Advances the predictors of `state` by one tick, and encodes and applies the events (wake,
/// correct, rest) that keep every body within its tolerance of `poses`.
/// `Encoder` is RangeEncoder or HashingEncoder.
template <typename Encoder>
void encode_motion(ViewState& state, std::span<const PoseUpdate> poses, Encoder& encoder);

/// Prefetches the parts of the model that the next frame and its hash probably read.
void prefetch_motion_models(const ViewState& state);

/// Returns false if the input wakes a body that is not at rest.
[[nodiscard]] bool decode_motion(ViewState& state, RangeDecoder& decoder);

}  // namespace tickarena::view
