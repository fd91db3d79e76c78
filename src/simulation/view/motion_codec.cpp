#include "simulation/view/motion_codec.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/assert.hpp"
#include "simulation/view/hashing_encoder.hpp"

namespace tickarena::view {
namespace {

/// The largest error, 2^31, needs a correction below 2^20.
constexpr int kCorrectionExponentMax = 20;
constexpr size_t kListedRestingBodyCountMax = 256;
/// By the last correction plus kLastCorrectionMax.
constexpr std::array<uint8_t, 2 * kLastCorrectionMax + 1> kCorrectionClasses = {2, 1, 0, 0,
                                                                                0, 1, 2};

/// Work lists of the motion codec, kept between frames only for their capacity. The views of one
/// thread share them, so that they stay in the cache.
struct MotionScratch {
  /// A moving body that is corrected or comes to rest.
  struct Event {
    uint16_t motion_index;
    /// Encoder only: the position of the body in TickChanges::poses.
    uint16_t update_index;
    /// Bit `axis` is set for each corrected axis. 0 means that the body comes to rest.
    uint8_t axis_mask;
  };

  /// One corrected axis.
  struct Correction {
    uint16_t motion_index;
    uint16_t update_index;
    uint8_t axis;
  };

  std::vector<BodyId> woken_ids;
  /// Encoder only: the indices in TickChanges::poses of the bodies that it lists in the order of
  /// ViewState::motions, and then UINT16_MAX. BodyTable holds the indices of the other bodies.
  std::vector<uint16_t> ordered_update_indices;
  std::vector<Event> events;
  std::vector<Event> resting_events;
  std::vector<Correction> corrections;
};

using Event = MotionScratch::Event;
using Correction = MotionScratch::Correction;

/// The exact poses that the encoder follows; empty in the decoder.
using PoseUpdates = std::span<const PoseUpdate>;

MotionScratch& get_thread_scratch() {
  thread_local MotionScratch scratch;
  return scratch;
}

CorrectionModel& get_correction_model(FrameModel& model, const Motion& motion, int axis) {
  return model.correction[motion.is_driven][axis][kAgeClasses[motion.age[axis]]];
}

int get_size_class(const Motion& motion, int axis) {
  return kCorrectionClasses[motion.last_correction[axis] + kLastCorrectionMax];
}

int get_speed_class(const Motion& motion, int axis) {
  const int speed = std::abs(motion.velocity[axis]);
  return int{speed > 8} + int{speed > 48};
}

/// Makes room for `count` elements without initializing them again in later frames.
template <typename Element>
Element* reserve_elements(std::vector<Element>& elements, size_t count) {
  elements.resize(std::max(elements.size(), count));
  return elements.data();
}

uint8_t compute_error_mask(const Coordinates& viewed, const Coordinates& exact, bool is_resting) {
  const auto test_axis = [&](int axis) {
    const uint32_t tolerance = is_resting ? 1U << kGridShifts[axis] : kTolerances[axis];
    return int{exceeds_tolerance(viewed[axis], exact[axis], tolerance)} << axis;
  };
  return static_cast<uint8_t>(test_axis(0) | test_axis(1) | test_axis(2));
}

bool is_listed(PoseUpdates poses, size_t update_index, BodyId id) {
  return update_index < poses.size() && poses[update_index].id == id;
}

/// Codes a non-zero correction: its sign, a unary exponent and raw bits. `follows_negative` is the
/// sign of the frame's previous correction of `axis`.
template <typename Coder>
int32_t code_correction(Coder& coder, CorrectionModel& model, const Motion& motion, int axis,
                        bool follows_negative, bool follows_large_correction, int32_t correction) {
  const bool was_negative = motion.last_correction[axis] < 0;
  BitModel& sign_model = model.is_reversed[get_speed_class(
      motion, axis)][(motion.velocity[axis] < 0) != was_negative][follows_negative != was_negative];
  const bool is_negative =
      coder.code_bit(sign_model, (correction < 0) != was_negative) != was_negative;
  const auto magnitude = static_cast<uint32_t>(std::abs(correction));
  auto& digit_models =
      model.exceeds_exponent[get_size_class(motion, axis)][follows_large_correction];
  int exponent = 0;
  while (exponent < kCorrectionExponentMax &&
         coder.code_bit(digit_models[std::min(exponent, CorrectionModel::kExponentModelCount - 1)],
                        magnitude >> (exponent + 1) != 0)) {
    ++exponent;
  }
  const auto coded_magnitude = static_cast<int32_t>(code_mantissa(coder, exponent, magnitude));
  return negate_if(coded_magnitude, is_negative);
}

/// Ages every moving body and codes whether it has an event. Returns the events.
template <typename Coder>
std::span<Event> code_event_flags(ViewState& state, MotionScratch& scratch, PoseUpdates poses,
                                  Coder& coder) {
  const std::span<Motion> motions = state.motions;
  Event* const events = reserve_elements(scratch.events, motions.size());
  const uint16_t* next_update_index = scratch.ordered_update_indices.data();
  size_t event_count = 0;
  for (size_t index = 0; index < motions.size(); ++index) {
    Motion& motion = motions[index];
    const uint32_t ages = advance_ages(motion);
    BitModel& model =
        state.model.has_event[motion.is_driven][kAgeClasses[ages & 0xFF]]
                             [kAgeClasses[ages >> 8 & 0xFF]][kAgeClasses[ages >> 16 & 0xFF]];
    Event& event = events[event_count];
    event.motion_index = static_cast<uint16_t>(index);
    bool has_event = true;
    if constexpr (Coder::kIsEncoder) {
      uint16_t update_index = *next_update_index;
      if (is_listed(poses, update_index, motion.id)) [[likely]] {
        ++next_update_index;
      } else {
        update_index = state.index.find(motion.id)->update_index;
      }
      uint8_t axis_mask = 0;
      if (is_listed(poses, update_index, motion.id) && !poses[update_index].is_resting) [[likely]] {
        axis_mask =
            compute_error_mask(predict(motion), to_coordinates(poses[update_index].pose), false);
        has_event = axis_mask != 0;
      }
      event.update_index = update_index;
      event.axis_mask = axis_mask;
    }
    event_count += coder.code_bit(model, has_event);
  }
  return {events, event_count};
}

/// Codes which axes each event corrects. Returns those axes and lists the other events in
/// `scratch.resting_events`.
template <typename Coder>
std::span<Correction> code_axis_masks(ViewState& state, MotionScratch& scratch,
                                      std::span<const Event> events, Coder& coder) {
  Correction* const corrections = reserve_elements(scratch.corrections, events.size() * kAxisCount);
  size_t correction_count = 0;
  scratch.resting_events.clear();
  for (const Event& event : events) {
    const Motion& motion = state.motions[event.motion_index];
    uint32_t axis_mask = 0;
    const auto code_axis = [&](uint8_t axis) {
      BitModel& model =
          get_correction_model(state.model, motion, axis)
              .is_corrected[get_size_class(motion, axis)][get_speed_class(motion, axis)][axis_mask];
      const bool is_corrected = coder.code_bit(model, (event.axis_mask >> axis & 1) != 0);
      axis_mask |= uint32_t{is_corrected} << axis;
      corrections[correction_count] = {event.motion_index, event.update_index, axis};
      correction_count += is_corrected;
    };
    code_axis(0);
    code_axis(1);
    code_axis(2);
    if (axis_mask == 0) [[unlikely]] {
      scratch.resting_events.push_back(event);
    }
  }
  return {corrections, correction_count};
}

template <typename Coder>
void code_corrections(ViewState& state, PoseUpdates poses, std::span<const Correction> corrections,
                      Coder& coder) {
  size_t largely_corrected_index = SIZE_MAX;
  std::array<bool, kAxisCount> follows_negative{};
  for (const auto& [motion_index, update_index, axis] : corrections) {
    Motion& motion = state.motions[motion_index];
    const uint32_t predicted = predict_axis(motion, axis);
    int32_t correction = 0;
    if constexpr (Coder::kIsEncoder) {
      correction = compute_correction(motion, axis, predicted,
                                      to_coordinates(poses[update_index].pose)[axis]);
    }
    correction = code_correction(coder, get_correction_model(state.model, motion, axis), motion,
                                 axis, follows_negative[axis],
                                 motion_index == largely_corrected_index, correction);
    follows_negative[axis] = correction < 0;
    apply_correction(motion, axis, predicted, correction);
    largely_corrected_index = std::abs(correction) > 1 ? motion_index : largely_corrected_index;
  }
}

/// Codes the pose of each body of `scratch.resting_events`, and removes its Motion. A body
/// that the encoder was not given rests where it was predicted.
template <typename Coder>
void code_resting_poses(ViewState& state, MotionScratch& scratch, PoseUpdates poses, Coder& coder) {
  const std::vector<Event>& events = scratch.resting_events;
  std::vector<Motion>& motions = state.motions;
  for (size_t i = 0; i < events.size(); ++i) {
    const auto motion = motions.begin() + events[i].motion_index;
    Coordinates pose = predict(*motion);
    const Coordinates exact = is_listed(poses, events[i].update_index, motion->id)
                                  ? to_coordinates(poses[events[i].update_index].pose)
                                  : pose;
    for (int axis = 0; axis < kAxisCount; ++axis) {
      const uint32_t reference = round_to_grid(pose[axis], axis);
      const int32_t offset =
          code_signed_number(coder, state.model.resting_offset[axis == 2],
                             subtract_on_grid(round_to_grid(exact[axis], axis), reference, axis));
      pose[axis] = add_on_grid(reference, offset, axis);
    }
    state.rest_body(motion->id, pose);
    const auto kept_end =
        i + 1 < events.size() ? motions.begin() + events[i + 1].motion_index : motions.end();
    std::move(motion + 1, kept_end, motion - static_cast<ptrdiff_t>(i));
  }
  motions.resize(motions.size() - events.size());
}

/// Each stage is a pass of its own that appends to a list unconditionally, because branches on
/// coded bits are unpredictable by construction (journal/frame-codec.md).
template <typename Coder>
[[gnu::flatten]] void code_events(ViewState& state, MotionScratch& scratch, PoseUpdates poses,
                                  Coder& shared_coder) {
  // A copy whose address does not escape stays in registers.
  Coder coder = shared_coder;
  const std::span<const Event> events = code_event_flags(state, scratch, poses, coder);
  code_corrections(state, poses, code_axis_masks(state, scratch, events, coder), coder);
  shared_coder = coder;
  code_resting_poses(state, scratch, poses, shared_coder);
}

/// Codes `scratch.woken_ids`, which ascend, and wakes those bodies.
template <typename Coder>
bool code_woken_bodies(ViewState& state, MotionScratch& scratch, Coder& coder) {
  std::vector<BodyId>& ids = scratch.woken_ids;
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

/// Records where each body is listed in `poses`, and which resting bodies left their tolerance.
void index_poses(ViewState& state, MotionScratch& scratch, std::span<const PoseUpdate> poses) {
  TICKARENA_ASSERT(poses.size() <= UINT16_MAX);
  std::vector<BodyId>& woken_ids = scratch.woken_ids;
  woken_ids.clear();
  state.listed_resting_bodies.clear();
  const std::span<const Motion> motions = state.motions;
  uint16_t* const ordered_indices =
      reserve_elements(scratch.ordered_update_indices, motions.size() + 1);
  size_t ordered_count = 0;
  for (size_t i = 0; i < poses.size(); ++i) {
    const PoseUpdate& update = poses[i];
    // The stepper lists bodies by ascending id, except those that reuse a removed body's index.
    if (ordered_count < motions.size() && motions[ordered_count].id == update.id) [[likely]] {
      ordered_indices[ordered_count++] = static_cast<uint16_t>(i);
      continue;
    }
    BodyTable::Entry* entry = state.index.find(update.id);
    if (entry == nullptr) {
      continue;
    }
    entry->update_index = static_cast<uint16_t>(i);
    if (entry->is_moving) {
      continue;
    }
    if (compute_error_mask(state.bodies[entry->slot].resting_pose, to_coordinates(update.pose),
                           update.is_resting) != 0) {
      woken_ids.push_back(update.id);
    } else if (state.listed_resting_bodies.size() < kListedRestingBodyCountMax) {
      state.listed_resting_bodies.push_back({update.id, entry->slot});
    }
  }
  ordered_indices[ordered_count] = UINT16_MAX;
  std::sort(woken_ids.begin(), woken_ids.end());
  woken_ids.erase(std::unique(woken_ids.begin(), woken_ids.end()), woken_ids.end());
}

}  // namespace

template <typename Encoder>
void encode_motion(ViewState& state, std::span<const PoseUpdate> poses, Encoder& encoder) {
  MotionScratch& scratch = get_thread_scratch();
  index_poses(state, scratch, poses);
  const bool has_woken_bodies = code_woken_bodies(state, scratch, encoder);
  TICKARENA_ASSERT(has_woken_bodies);
  code_events(state, scratch, poses, encoder);
}

template void encode_motion(ViewState&, std::span<const PoseUpdate>, RangeEncoder&);
template void encode_motion(ViewState&, std::span<const PoseUpdate>, HashingEncoder&);

void prefetch_motion_models(const ViewState& state) {
  const FrameModel& model = state.model;
  prefetch_range(&model, &model.has_event);
  prefetch_bytes(&model.get_bytes()[sizeof(model) - kCacheLineSize], kCacheLineSize);
  for (Motion motion : state.motions) {
    advance_ages(motion);
    const auto [x, y, angle] = motion.age;
    prefetch_line(
        &model.has_event[motion.is_driven][kAgeClasses[x]][kAgeClasses[y]][kAgeClasses[angle]]);
    for (int axis = 0; axis < kAxisCount; ++axis) {
      prefetch_object(&model.correction[motion.is_driven][axis][kAgeClasses[motion.age[axis]]]);
    }
  }
}

bool decode_motion(ViewState& state, RangeDecoder& decoder) {
  MotionScratch& scratch = get_thread_scratch();
  if (!code_woken_bodies(state, scratch, decoder)) {
    return false;
  }
  code_events(state, scratch, {}, decoder);
  return true;
}

}  // namespace tickarena::view
