#include "base/assert.hpp"
#include "simulation/view/hashing_encoder.hpp"
#include "simulation/view/motion_codec.hpp"
#include "simulation/view/object_coder.hpp"
#include "simulation/view/view.hpp"
#include "simulation/view/view_state.hpp"

namespace tickarena::view {
namespace {

/// Codes the size of `elements`, and calls `code_element` on a copy of each. The decoder passes an
/// empty vector and gets default values to decode into.
template <typename Coder, typename Element, typename CodeElement>
void code_list(ObjectCoder<Coder>& coder, const std::vector<Element>& elements, size_t count_max,
               CodeElement code_element) {
  const size_t count = coder.code_count(elements.size(), count_max);
  for (size_t i = 0; i < count; ++i) {
    Element element = Coder::kIsEncoder ? elements[i] : Element{};
    code_element(element);
  }
}

/// Codes and applies a reset, additions and removals. Returns false if they break a limit.
template <typename Coder>
bool code_objects(ViewState& state, Coder& range_coder, const TickChanges& changes) {
  if (range_coder.code_raw_bits(1, changes.is_reset) != 0) {
    state.remove_all_objects();
  }
  state.reserve_bodies(state.bodies.size() + changes.added_bodies.size());
  ObjectCoder coder(range_coder);
  bool is_valid = true;
  code_list(coder, changes.added_bodies, kBodyCountMax, [&](AddedBody& added) {
    Coordinates pose = to_coordinates(added.pose);
    coder.code_body(added.body, pose);
    is_valid &= state.add_body(added.body, pose);
  });
  code_list(coder, changes.added_joints, kJointCountMax, [&](Joint& joint) {
    coder.code_joint(joint);
    is_valid &= state.add_joint(joint);
  });
  code_list(coder, changes.removed_joints, kJointCountMax, [&](JointId& id) {
    coder.code_id(id);
    state.remove_joint(id);
  });
  code_list(coder, changes.removed_bodies, kBodyCountMax, [&](BodyId& id) {
    coder.code_id(id);
    state.remove_body(id);
  });
  return is_valid && !coder.has_failed();
}

/// Codes everything in a frame between the commands and the motion. The objects go to
/// `object_coder`, which shares the output of `coder` unless the frame is discarded.
template <typename Coder, typename ObjectRangeCoder>
bool code_structure(ViewState& state, Coder& coder, ObjectRangeCoder& object_coder,
                    const TickChanges& changes) {
  if (coder.code_bit(state.model.has_properties, changes.properties != state.properties)) {
    state.properties = changes.properties;
    // Its models are not part of the FrameModel.
    std::conditional_t<Coder::kIsEncoder, RangeEncoder, Coder>& range_coder = coder;
    ObjectCoder(range_coder).code_properties(state.properties);
  }
  const bool has_objects = changes.is_reset || !changes.added_bodies.empty() ||
                           !changes.added_joints.empty() || !changes.removed_joints.empty() ||
                           !changes.removed_bodies.empty();
  return !coder.code_bit(state.model.has_objects, has_objects) ||
         code_objects(state, object_coder, changes);
}

void advance_header(ViewState& state, Tick tick, uint64_t state_hash) {
  state.previous_state_hash = state.header.state_hash;
  state.header.tick = tick;
  state.header.state_hash = state_hash;
  state.header.view_hash =
      state.model_hash
          ? state.compute_view_hash(state.model_hash->get_hash(state.model.get_bytes()))
          : state.compute_view_hash();
}

template <typename Encoder, typename ObjectEncoder>
void encode_changes(ViewState& state, const TickChanges& changes, Encoder& encoder,
                    ObjectEncoder& object_encoder) {
  const bool is_within_limits = code_structure(state, encoder, object_encoder, changes);
  TICKARENA_ASSERT(is_within_limits);
  const bool has_motion =
      !changes.poses.empty() || !(state.motions.empty() || changes.properties.is_paused);
  if (encoder.code_bit(state.model.has_motion, has_motion)) {
    encode_motion(state, changes.poses, encoder);
  }
  encoder.finish(state.extensions.assign(changes.extensions));
  advance_header(state, changes.tick, changes.state_hash);
}

}  // namespace

void View::apply_changes(const TickChanges& changes) {
  Bytes unused_frame;
  RangeEncoder encoder(unused_frame);
  NullEncoder object_encoder;
  state_->model_hash.reset();
  encode_changes(*state_, changes, encoder, object_encoder);
}

void View::encode_frame(const TickChanges& changes, Bytes& frame) {
  ViewState& state = *state_;
  frame.clear();
  ByteWriter writer(frame);
  write_frame_header({changes.tick, changes.state_hash}, writer);
  const size_t view_hash_offset = frame.size() - sizeof(state.header.view_hash);
  write_frame_commands(changes.commands, writer);

  if (state.motions.size() > (state.model_hash ? kSparseMotionCountMax : kSparseMotionCountStart)) {
    state.model_hash.reset();
    RangeEncoder encoder(frame);
    encode_changes(state, changes, encoder, encoder);
  } else {
    if (!state.model_hash) {
      state.model_hash.emplace(state.model.get_bytes());
    }
    HashingEncoder encoder(frame, state.model, *state.model_hash);
    encode_changes(state, changes, encoder, static_cast<RangeEncoder&>(encoder));
  }
  std::memcpy(&frame[view_hash_offset], &state.header.view_hash, sizeof(state.header.view_hash));
}

Result<void> View::apply_frame(ByteView frame) {
  ViewState& state = *state_;
  ByteReader reader(frame);
  const Result<FrameHeader> header = read_frame_header(reader);
  TICKARENA_RETURN_IF_ERROR(header);
  const bool is_first_frame = header->tick == Tick{} && state.header.tick == Tick{};
  if (header->tick != state.header.tick.next() && !is_first_frame) {
    return make_error(ErrorCode::kProtocolViolation, "frame tick={} does not follow view tick={}",
                      header->tick, state.header.tick);
  }
  TICKARENA_RETURN_IF_ERROR(read_frame_commands(reader));

  state.model_hash.reset();
  RangeDecoder decoder(reader.get_remaining());
  if (!code_structure(state, decoder, decoder, {}) ||
      (decoder.code_bit(state.model.has_motion, false) && !decode_motion(state, decoder)) ||
      !state.extensions.apply_trailer(decoder.get_trailer())) {
    return make_error(ErrorCode::kCorruptData, "frame tick={} holds an invalid value",
                      header->tick);
  }
  advance_header(state, header->tick, header->state_hash);
  if (state.header.view_hash != header->view_hash) {
    return make_error(ErrorCode::kCorruptData,
                      "frame tick={} decodes to view_hash={:016x} instead of {:016x}", header->tick,
                      state.header.view_hash, header->view_hash);
  }
  return {};
}

}  // namespace tickarena::view
