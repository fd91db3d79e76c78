#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/prefetch.hpp"
#include "simulation/view/extensions.hpp"
#include "simulation/view/frame_header.hpp"

namespace tickarena::view {

struct AddedBody {
  Body body;
  Pose pose;
};

struct PoseUpdate {
  BodyId id;
  Pose pose;
  /// The body fell asleep or was placed in this tick, and keeps `pose` until it is listed again.
  bool is_resting = false;
};

/// What one tick changed. The fields take effect in the order of their declaration, so an object
/// may be added and removed in the same tick. Removals and poses of unknown ids are ignored.
struct TickChanges {
  Tick tick;
  uint64_t state_hash = 0;
  FrameCommands commands;
  /// The current values, changed or not.
  ArenaProperties properties;
  /// Removes all bodies and joints. Tick 0 is a reset that adds the whole scene.
  bool is_reset = false;
  /// An object whose id exists replaces the old one, which is how an owner changes.
  std::vector<AddedBody> added_bodies;
  std::vector<Joint> added_joints;
  /// Includes the joints of removed bodies.
  std::vector<JointId> removed_joints;
  std::vector<BodyId> removed_bodies;
  /// The exact pose of every body that is awake, or that moved or fell asleep in this tick, in any
  /// order. May be empty while `properties.is_paused`, which holds every body still.
  std::vector<PoseUpdate> poses;
  /// The current values, changed or not. An extension that is not listed keeps its value.
  std::vector<Extension> extensions;

  /// Resets all fields and keeps the capacity of the vectors.
  void clear();
};

struct ViewState;

/// An arena as its viewers see it after one tick. A replica advances its view with encode_frame(),
/// routers and clients with apply_frame(); all then hold the same state. So one snapshot format
/// serves a joining viewer and the encoder's part of a checkpoint. The cost of a frame is
/// proportional to the number of moving bodies. docs/frames.md specifies the formats.
class View {
 public:
  /// An empty arena at tick 0.
  View();
  View(const View& other);
  View(View&& other) noexcept;
  View& operator=(View other) noexcept;
  ~View();

  /// Decodes `snapshot` and checks the result against the view hash in its header. Safe on any
  /// bytes. The caller compares that header with one from a source that it trusts.
  [[nodiscard]] static Result<View> load_snapshot(ByteView snapshot);
  /// Equal views give equal bytes. Takes about 1 ms for 5,000 bodies.
  [[nodiscard]] Bytes save_snapshot() const;
  /// These two serve checkpoints, whose world determines the extensions.
  [[nodiscard]] Bytes save_snapshot_without_extensions() const;
  void restore_extensions(std::span<const Extension> extensions);

  /// Applies `changes` and replaces the contents of `frame` with their encoding.
  void encode_frame(const TickChanges& changes, Bytes& frame);
  /// As encode_frame(), but faster for added objects because it produces no frame.
  void apply_changes(const TickChanges& changes);
  /// Applies the frame of the next tick and checks the view hash. Safe on any bytes. After an
  /// error the contents of the view are unspecified and it must be replaced from a snapshot.
  [[nodiscard]] Result<void> apply_frame(ByteView frame);

  /// Prefetches what the next encode_frame() or apply_frame() will probably read.
  void prefetch(PrefetchStage stage) const;

  /// Recomputes the view hash from all bodies and joints, and returns whether it still matches.
  /// The per-frame check does not read resting bodies.
  [[nodiscard]] bool is_intact() const;
  /// Fault injection: displaces one body as `seed` determines, without updating the view hash.
  void inject_corruption(uint64_t seed);

  [[nodiscard]] const FrameHeader& get_header() const;
  [[nodiscard]] const ArenaProperties& get_properties() const;
  /// Returns no bytes for an absent extension. The result is valid until the view changes.
  [[nodiscard]] ByteView get_extension(ExtensionId id) const;
  /// Covers all extensions, in constant time.
  [[nodiscard]] uint64_t get_extension_hash() const;
  /// Returns how often the world has stepped: simulated time. A fork continues its origin's count.
  [[nodiscard]] uint64_t get_step_count() const;
  [[nodiscard]] size_t get_body_count() const;
  [[nodiscard]] size_t get_moving_body_count() const;
  /// In ascending order of id.
  [[nodiscard]] const std::vector<Joint>& get_joints() const;
  /// Returns null for an unknown id. The pointer is valid until the view changes.
  [[nodiscard]] const Body* find_body(BodyId id) const;
  [[nodiscard]] std::optional<Pose> find_pose(BodyId id) const;
  /// Visits all bodies, in ascending order of id.
  void visit_bodies(const std::function<void(const Body&, const Pose&)>& visitor) const;
  /// Increases whenever this object gains or loses a body or joint. Not part of the shared state.
  [[nodiscard]] uint64_t get_structure_revision() const;

 private:
  std::unique_ptr<ViewState> state_;
};

}  // namespace tickarena::view
