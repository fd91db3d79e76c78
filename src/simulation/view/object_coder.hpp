#pragma once

#include "simulation/view/predictor.hpp"
#include "simulation/view/range_coder.hpp"

namespace tickarena::view {

/// Codes the bodies, joints and arena properties of one frame or snapshot, with models that start
/// afresh. Each function encodes its argument and rounds it as the decoder will see it, or decodes
/// into it.
template <typename Coder>
class ObjectCoder {
 public:
  explicit ObjectCoder(Coder& coder) : coder_(coder) {}

  /// Returns 0 and sets has_failed() if the coded count exceeds `count_max`.
  size_t code_count(size_t count, size_t count_max) {
    return check_range(code_number(coder_, count_, static_cast<uint32_t>(count)), count_max);
  }

  void code_properties(ArenaProperties& properties) {
    for (bool* flag : {&properties.is_paused, &properties.is_spawn_locked}) {
      *flag = coder_.code_raw_bits(1, *flag) != 0;
    }
    for (Vector* vector : {&properties.gravity, &properties.bounds_min, &properties.bounds_max}) {
      vector->x = code_signed_number(coder_, property_, vector->x);
      vector->y = code_signed_number(coder_, property_, vector->y);
    }
  }

  /// Ids are coded relative to the previous one.
  template <typename Id>
  void code_id(Id& id) {
    previous_id_ += 1;
    previous_id_ += code_signed_number(coder_, id_, static_cast<int32_t>(id.value - previous_id_));
    id.value = previous_id_;
  }

  void code_body(Body& body, Coordinates& pose) {
    code_id(body.id);
    body.kind = code_enum(body_kind_, body.kind, BodyKind::kRover);
    body.shape = code_enum(shape_kind_, body.shape, ShapeKind::kPolygon);
    code_owner(body.owner);
    code_shape(body);
    for (int axis = 0; axis < kAxisCount; ++axis) {
      pose[axis] = previous_pose_[axis] =
          code_coordinate(pose_[axis], pose[axis], previous_pose_[axis], axis);
    }
  }

  void code_joint(Joint& joint) {
    code_id(joint.id);
    joint.kind = code_enum(joint_kind_, joint.kind, JointKind::kWeld);
    code_owner(joint.owner);
    for (BodyId* id : {&joint.body_a, &joint.body_b}) {
      id->value = code_number(coder_, joint_body_, id->value);
    }
    code_offset(joint.anchor_a);
    code_offset(joint.anchor_b);
  }

  /// Returns true if a coded value was out of range.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  uint32_t check_range(uint32_t value, size_t maximum) {
    has_failed_ |= value > maximum;
    return value > maximum ? 0 : value;
  }

  template <typename Model, typename Enum>
  Enum code_enum(Model& model, Enum value, Enum maximum) {
    return static_cast<Enum>(check_range(code_tree(coder_, model, static_cast<uint32_t>(value)),
                                         static_cast<size_t>(maximum)));
  }

  void code_owner(ParticipantId& owner) { owner.value = code_number(coder_, owner_, owner.value); }

  uint32_t code_coordinate(NumberModel& model, uint32_t value, uint32_t reference, int axis) {
    const int32_t offset = subtract_on_grid(round_to_grid(value, axis), reference, axis);
    return add_on_grid(reference, code_signed_number(coder_, model, offset), axis);
  }

  int32_t code_length(NumberModel& model, int32_t value, int32_t reference = 0) {
    return static_cast<int32_t>(code_coordinate(model, value, reference, 0));
  }

  void code_offset(Vector& offset) {
    offset.x = code_length(offset_, offset.x);
    offset.y = code_length(offset_, offset.y);
  }

  void code_shape(Body& body) {
    const Vector half_extent = body.half_extent;
    body.half_extent = {};
    if (body.shape == ShapeKind::kPolygon) {
      body.vertices.resize(code_count(body.vertices.size(), kVertexCountMax));
      for (Vector& vertex : body.vertices) {
        code_offset(vertex);
      }
      return;
    }
    body.vertices.clear();
    body.half_extent.x = previous_width_ = code_length(width_, half_extent.x, previous_width_);
    if (body.shape == ShapeKind::kBox) {
      body.half_extent.y = code_length(height_, half_extent.y, body.half_extent.x);
    }
  }

  Coder& coder_;
  bool has_failed_ = false;
  uint32_t previous_id_ = 0;
  int32_t previous_width_ = 0;
  Coordinates previous_pose_{};
  NumberModel count_;
  NumberModel property_;
  NumberModel id_;
  NumberModel owner_;
  NumberModel width_;
  NumberModel height_;
  NumberModel offset_;
  NumberModel joint_body_;
  std::array<NumberModel, kAxisCount> pose_;
  TreeModel<2> body_kind_;
  TreeModel<2> shape_kind_;
  TreeModel<3> joint_kind_;
};

}  // namespace tickarena::view
