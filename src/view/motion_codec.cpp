#include "view/motion_codec.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/assert.hpp"

namespace tickarena::view {
namespace {

/// The largest error, 2^31, needs a correction below 2^20.
constexpr int kCorrectionExponentMax = 20;

/// What the encoder knows of one moving body. The decoder passes the defaults.
struct Target {
  Coordinates pose{};
  /// Bit `axis` is set if the prediction of that axis is out of tolerance.
  uint32_t error_mask = 0;
  bool is_resting = false;
};

/// Codes a non-zero correction: its sign, a unary exponent and raw bits.
template <typename Coder>
int32_t code_correction(Coder& coder, CorrectionModel& model, int8_t last_correction,
                        bool follows_large_correction, int32_t correction) {
  const bool was_negative = last_correction < 0;
  const bool is_negative =
      coder.code_bit(model.is_reversed, (correction < 0) != was_negative) != was_negative;
  const auto magnitude = static_cast<uint32_t>(std::abs(correction));
  auto& digit_models = model.exceeds_exponent[follows_large_correction];
  int exponent = 0;
  while (exponent < kCorrectionExponentMax &&
         coder.code_bit(digit_models[std::min(exponent, CorrectionModel::kExponentModelCount - 1)],
                        magnitude >> (exponent + 1) != 0)) {
    ++exponent;
  }
  const auto coded_magnitude = static_cast<int32_t>(code_mantissa(coder, exponent, magnitude));
  return is_negative ? -coded_magnitude : coded_magnitude;
}

/// `activity` is the size of the largest correction among the body's earlier axes, at most 2.
template <int kAxis, typename Coder>
void code_axis(Coder& coder, FrameModel& frame_model, const Target& target, Motion& motion,
               int& activity) {
  const int8_t last_correction = motion.last_correction[kAxis];
  CorrectionModel& model =
      frame_model.correction[motion.is_driven][kAxis][kAgeClasses[motion.age[kAxis]]]
                            [std::max(std::abs(last_correction), 1) - 1];
  const bool is_implied = kAxis == kAxisCount - 1 && activity == 0;
  if (!is_implied &&
      !coder.code_bit(model.is_corrected[activity], (target.error_mask >> kAxis & 1) != 0)) {
    return;
  }
  const uint32_t predicted = predict_axis(motion, kAxis);
  const int32_t correction = code_correction(
      coder, model, last_correction, activity == 2,
      Coder::kIsEncoder ? compute_correction(predicted, target.pose[kAxis], kAxis) : 0);
  apply_correction(motion, kAxis, predicted, correction);
  activity = std::max(activity, std::min(std::abs(correction), 2));
}

template <typename Coder>
Coordinates code_resting_pose(Coder& coder, FrameModel& model, const Motion& motion,
                              const Coordinates& exact_pose) {
  Coordinates pose;
  for (int axis = 0; axis < kAxisCount; ++axis) {
    const uint32_t reference = round_to_grid(predict_axis(motion, axis), axis);
    const int32_t offset = code_signed_number(
        coder, model.resting_offset[axis == 2],
        subtract_on_grid(round_to_grid(exact_pose[axis], axis), reference, axis));
    pose[axis] = add_on_grid(reference, offset, axis);
  }
  return pose;
}

/// Codes the event, if any, of each moving body. `get_target(motion)` is called after aging.
template <typename Coder, typename GetTarget>
[[gnu::flatten]] void code_events(ViewState& state, Coder& shared_coder, GetTarget get_target) {
  // A copy whose address does not escape stays in registers.
  Coder coder = shared_coder;
  FrameModel& model = state.model;
  Motion* kept_end = state.motions.data();
  for (const Motion& old_motion : state.motions) {
    Motion& motion = *kept_end = old_motion;
    std::array<uint8_t, kAxisCount> classes{};
    for (int axis = 0; axis < kAxisCount; ++axis) {
      motion.age[axis] += motion.age[axis] < kAgeMax;
      classes[axis] = kAgeClasses[motion.age[axis]];
    }
    const Target target = get_target(motion);
    if (coder.code_bit(model.has_event[motion.is_driven][classes[0]][classes[1]][classes[2]],
                       target.error_mask != 0 || target.is_resting)) {
      if (coder.code_bit(model.is_resting[std::min({classes[0], classes[1], classes[2]})],
                         target.is_resting)) {
        state.rest_body(motion.id, code_resting_pose(coder, model, motion, target.pose));
        continue;
      }
      int activity = 0;
      code_axis<0>(coder, model, target, motion, activity);
      code_axis<1>(coder, model, target, motion, activity);
      code_axis<2>(coder, model, target, motion, activity);
    }
    ++kept_end;
  }
  state.motions.resize(kept_end - state.motions.data());
  shared_coder = coder;
}

/// Codes `state.woken_ids`, which ascend, and wakes those bodies.
template <typename Coder>
bool code_woken_bodies(ViewState& state, Coder& coder) {
  std::vector<BodyId>& ids = state.woken_ids;
  const uint32_t count =
      code_number(coder, state.model.wake_count, static_cast<uint32_t>(ids.size()));
  if (count > state.bodies.size()) {
    return false;
  }
  ids.resize(count);
  uint32_t previous_id = 0;
  for (BodyId& id : ids) {
    id.value =
        previous_id + 1 + code_number(coder, state.model.wake_gap, id.value - previous_id - 1);
    if (id.value <= previous_id) {
      return false;
    }
    previous_id = id.value;
  }
  return state.wake_bodies(ids);
}

uint32_t compute_error_mask(const Coordinates& viewed, const Coordinates& exact, bool is_resting) {
  uint32_t mask = 0;
  for (int axis = 0; axis < kAxisCount; ++axis) {
    const uint32_t tolerance = is_resting ? 1U << kGridShifts[axis] : kTolerances[axis];
    mask |= uint32_t{exceeds_tolerance(viewed[axis], exact[axis], tolerance)} << axis;
  }
  return mask;
}

/// Records where each body is listed in `poses`, and which resting bodies left their tolerance.
void index_poses(ViewState& state, std::span<const PoseUpdate> poses) {
  TICKARENA_ASSERT(poses.size() <= UINT16_MAX);
  std::vector<BodyId>& woken_ids = state.woken_ids;
  woken_ids.clear();
  for (size_t i = 0; i < poses.size(); ++i) {
    const PoseUpdate& update = poses[i];
    BodyIndex::Entry* entry = state.index.find(update.id);
    if (entry == nullptr) {
      continue;
    }
    entry->update_index = static_cast<uint16_t>(i);
    if (!entry->is_moving &&
        compute_error_mask(state.bodies[entry->slot].resting_pose, to_coordinates(update.pose),
                           update.is_resting) != 0) {
      woken_ids.push_back(update.id);
    }
  }
  std::sort(woken_ids.begin(), woken_ids.end());
  woken_ids.erase(std::unique(woken_ids.begin(), woken_ids.end()), woken_ids.end());
}

}  // namespace

void encode_motion(ViewState& state, std::span<const PoseUpdate> poses, RangeEncoder& encoder) {
  index_poses(state, poses);
  const bool has_woken_bodies = code_woken_bodies(state, encoder);
  TICKARENA_ASSERT(has_woken_bodies);
  code_events(state, encoder, [&state, poses](const Motion& motion) -> Target {
    const Coordinates predicted = predict(motion);
    const size_t update_index = state.index.find(motion.id)->update_index;
    if (update_index >= poses.size() || poses[update_index].id != motion.id) [[unlikely]] {
      return {.pose = predicted, .is_resting = true};
    }
    const PoseUpdate& update = poses[update_index];
    const Coordinates exact = to_coordinates(update.pose);
    return {exact, compute_error_mask(predicted, exact, false), update.is_resting};
  });
}

bool decode_motion(ViewState& state, RangeDecoder& decoder) {
  if (!code_woken_bodies(state, decoder)) {
    return false;
  }
  code_events(state, decoder, [](const Motion& /*motion*/) { return Target{}; });
  return true;
}

}  // namespace tickarena::view
