#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/incremental_hash.hpp"
#include "simulation/view/body_table.hpp"
#include "simulation/view/extensions.hpp"
#include "simulation/view/frame_header.hpp"
#include "simulation/view/frame_model.hpp"
#include "simulation/view/predictor.hpp"

namespace tickarena::view {

struct BodyRecord {
  Body body;
  /// On the grid. Zero while the body has a Motion.
  Coordinates resting_pose{};
};

/// The contents of a View. The member functions keep `index` and `object_hash` consistent.
struct ViewState {
  /// Adds a resting body, or replaces the one with its id. Returns false if the id is 0 or the
  /// view is full.
  bool add_body(const Body& body, const Coordinates& pose);
  /// Leaves little spare capacity, because a simulator holds thousands of views.
  void reserve_bodies(size_t count);
  /// Returns false if the view is full.
  bool add_joint(const Joint& joint);
  void remove_body(BodyId id);
  void remove_joint(JointId id);
  void remove_all_objects();

  /// Gives each body of `ids`, which must ascend, a Motion at its resting pose. Returns false if
  /// one of them is unknown or has a Motion.
  bool wake_bodies(std::span<const BodyId> ids);
  /// The caller removes the body's Motion.
  void rest_body(BodyId id, const Coordinates& pose);

  [[nodiscard]] Coordinates get_pose(const BodyTable::Entry& entry) const;
  /// Reads all bodies and joints.
  [[nodiscard]] uint64_t compute_object_hash() const;
  /// Reads everything except the bodies and joints, for which `object_hash` stands.
  [[nodiscard]] uint64_t compute_view_hash() const;
  /// The same, where `model_digest` is hash_bytes() of `model`.
  [[nodiscard]] uint64_t compute_view_hash(uint64_t model_digest) const;

  FrameHeader header;
  /// Chains each frame to the state hash of the tick before it.
  uint64_t previous_state_hash = 0;
  ArenaProperties properties;
  /// In an order that depends on this object's history and never reaches a hash or a format.
  std::vector<BodyRecord> bodies;
  BodyTable index;
  /// In ascending order of id.
  std::vector<Joint> joints;
  /// In ascending order of id.
  std::vector<Motion> motions;
  /// The sum of the hashes of all body records and joints.
  uint64_t object_hash = 0;
  uint64_t structure_revision = 0;
  ExtensionSet extensions;
  /// Encoder only, for prefetching: resting bodies that the last frame's poses listed.
  struct ListedBody {
    BodyId id;
    uint32_t slot;
  };
  std::vector<ListedBody> listed_resting_bodies;
  /// Encoder only: follows `model` while frames have few moving bodies.
  std::optional<IncrementalHash> model_hash;
  FrameModel model;
};

}  // namespace tickarena::view
