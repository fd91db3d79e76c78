#include <algorithm>
#include <bit>

#include "simulation/view/object_coder.hpp"
#include "simulation/view/view.hpp"
#include "simulation/view/view_state.hpp"

namespace tickarena::view {
namespace {

/// Codes the predictor state of bodies, other than their anchors.
template <typename Coder>
class MotionCoder {
 public:
  explicit MotionCoder(Coder& coder) : coder_(coder) {}

  bool code_is_moving(bool is_moving) { return coder_.code_bit(is_moving_, is_moving); }

  void code_motion(Motion& motion) {
    int age_class = 0;
    for (int axis = 0; axis < kAxisCount; ++axis) {
      motion.age[axis] = code_tree(coder_, age_[age_class], motion.age[axis]);
      age_class = kAgeClasses[motion.age[axis]];
      motion.velocity[axis] = static_cast<int16_t>(
          code_signed_number(coder_, velocity_[axis == 2][age_class], motion.velocity[axis]));
      const uint32_t biased_correction =
          code_tree(coder_, last_correction_[age_class][motion.velocity[axis] < 0],
                    motion.last_correction[axis] + kLastCorrectionMax);
      motion.last_correction[axis] = static_cast<int8_t>(std::min<int>(
          static_cast<int>(biased_correction) - kLastCorrectionMax, kLastCorrectionMax));
    }
  }

 private:
  static_assert(kAgeMax == 127 && kLastCorrectionMax == 3);

  Coder& coder_;
  BitModel is_moving_;
  /// By the age class of the previous axis.
  std::array<TreeModel<7>, kAgeClassCount> age_;
  MultiArray<NumberModel, 2, kAgeClassCount> velocity_;
  MultiArray<TreeModel<3>, kAgeClassCount, 2> last_correction_;
};

/// Returns false if a probability is 0, which would leave the range coder no interval.
template <typename Coder>
bool code_frame_model(Coder& coder, FrameModel& frame_model) {
  auto models = std::bit_cast<FlatFrameModel>(frame_model);
  BitModel is_adapted;
  for (BitModel& model : models) {
    if (coder.code_bit(is_adapted, model.probability != BitModel{}.probability)) {
      model.probability = coder.code_raw_bits(16, model.probability);
    }
    if (model.probability == 0) {
      return false;
    }
  }
  frame_model = std::bit_cast<FrameModel>(models);
  return true;
}

void encode_bodies(const ViewState& state, RangeEncoder& encoder,
                   ObjectCoder<RangeEncoder>& object_coder) {
  std::vector<std::pair<BodyId, const BodyRecord*>> records;
  records.reserve(state.bodies.size());
  for (const BodyRecord& record : state.bodies) {
    records.emplace_back(record.body.id, &record);
  }
  std::sort(records.begin(), records.end(),
            [](const auto& left, const auto& right) { return left.first < right.first; });

  MotionCoder motion_coder(encoder);
  auto next_motion = state.motions.begin();
  object_coder.code_count(records.size(), kBodyCountMax);
  for (const auto& [id, record] : records) {
    const bool is_moving = next_motion != state.motions.end() && next_motion->id == id;
    Motion motion = is_moving ? *next_motion++ : Motion{.anchor = record->resting_pose};
    Body body = record->body;
    object_coder.code_body(body, motion.anchor);
    if (motion_coder.code_is_moving(is_moving)) {
      motion_coder.code_motion(motion);
    }
  }
}

bool decode_bodies(ViewState& state, RangeDecoder& decoder,
                   ObjectCoder<RangeDecoder>& object_coder) {
  MotionCoder motion_coder(decoder);
  const size_t body_count = object_coder.code_count(0, kBodyCountMax);
  state.reserve_bodies(body_count);
  BodyId previous_id;
  for (size_t i = 0; i < body_count; ++i) {
    Body body;
    Coordinates pose{};
    object_coder.code_body(body, pose);
    if (body.id <= previous_id || !state.add_body(body, pose)) {
      return false;
    }
    previous_id = body.id;
    if (motion_coder.code_is_moving(false)) {
      state.wake_bodies({&body.id, 1});
      motion_coder.code_motion(state.motions.back());
    }
  }
  return true;
}

bool decode_joints(ViewState& state, ObjectCoder<RangeDecoder>& object_coder) {
  const size_t joint_count = object_coder.code_count(0, kJointCountMax);
  for (size_t i = 0; i < joint_count; ++i) {
    Joint joint;
    object_coder.code_joint(joint);
    if ((i > 0 && joint.id <= state.joints.back().id) || !state.add_joint(joint)) {
      return false;
    }
  }
  return true;
}

Bytes encode_snapshot(const ViewState& state, ByteView trailer) {
  Bytes snapshot;
  ByteWriter writer(snapshot);
  write_frame_header(state.header, writer);
  writer.write(state.previous_state_hash);

  RangeEncoder encoder(snapshot);
  FrameModel model = state.model;
  code_frame_model(encoder, model);
  ObjectCoder object_coder(encoder);
  ArenaProperties properties = state.properties;
  object_coder.code_properties(properties);
  encode_bodies(state, encoder, object_coder);
  object_coder.code_count(state.joints.size(), kJointCountMax);
  for (Joint joint : state.joints) {
    object_coder.code_joint(joint);
  }
  encoder.finish(trailer);
  return snapshot;
}

}  // namespace

Bytes View::save_snapshot() const {
  return encode_snapshot(*state_, state_->extensions.save_trailer());
}

Bytes View::save_snapshot_without_extensions() const {
  return encode_snapshot(*state_, {});
}

Result<View> View::load_snapshot(ByteView snapshot) {
  ByteReader reader(snapshot);
  const Result<FrameHeader> header = read_frame_header(reader);
  TICKARENA_RETURN_IF_ERROR(header);
  View view;
  ViewState& state = *view.state_;
  state.header = *header;
  state.previous_state_hash = reader.read<uint64_t>();

  RangeDecoder decoder(reader.get_remaining());
  ObjectCoder object_coder(decoder);
  const bool has_valid_model = code_frame_model(decoder, state.model);
  object_coder.code_properties(state.properties);
  if (reader.has_failed() || !has_valid_model || !decode_bodies(state, decoder, object_coder) ||
      !decode_joints(state, object_coder) || object_coder.has_failed() ||
      !state.extensions.apply_trailer(decoder.get_trailer())) {
    return make_error(ErrorCode::kCorruptData, "snapshot tick={} holds an invalid value",
                      header->tick);
  }
  if (const uint64_t view_hash = state.compute_view_hash(); view_hash != header->view_hash) {
    return make_error(ErrorCode::kCorruptData,
                      "snapshot tick={} decodes to view_hash={:016x} instead of {:016x}",
                      header->tick, view_hash, header->view_hash);
  }
  return view;
}

}  // namespace tickarena::view
