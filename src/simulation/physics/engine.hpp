#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/prefetch.hpp"
#include "simulation/formats/definitions.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena::physics {

/// A body's storage index, below Engine::get_body_index_limit(). It is fixed for the body's
/// lifetime and equal on every replica, so callers can keep per-body data in arrays. A new body
/// takes the lowest free index.
using BodyIndex = uint32_t;

inline constexpr int kMassFractionBits = 28;

struct Pose {
  Vector2 position;
  Angle angle = 0;

  bool operator==(const Pose&) const = default;
};

struct BodyState {
  Pose pose;
  Vector2 velocity;
  Fixed angular_velocity = 0;
  bool is_awake = false;

  bool operator==(const BodyState&) const = default;
};

/// A sum of forces and torques, in the unit of Force.
struct NetForce {
  int64_t x = 0;
  int64_t y = 0;
  int64_t torque = 0;

  bool operator==(const NetForce&) const = default;
};

struct RayHit {
  BodyId body_id;
  Fixed distance = 0;
  /// The unit surface normal.
  Vector2 normal;
};

struct Statistics {
  uint32_t body_count = 0;
  uint32_t joint_count = 0;
  uint32_t awake_body_count = 0;
  /// Contacts between awake bodies, or an awake and a static body, after the last step.
  uint32_t contact_count = 0;
  /// Heap memory owned by the engine, without the per-thread scratch memory.
  size_t memory_bytes = 0;
};

struct State;

/// A deterministic, integer-only 2D rigid-body world of kOldestCurrentVersion or later.
///
/// Its state is a function of the sequence of calls alone. One thread at a time
/// may use an engine, and that thread may change between calls. A BodyIndex argument must name an
/// existing body. A call that returns an error changes nothing.
class Engine {
 public:
  /// `settings` must pass validate_settings().
  explicit Engine(const Settings& settings, EngineVersion version = kEngineVersion);
  /// A copy costs a few memcpy calls, so save() can run on a copy in another thread.
  Engine(const Engine& other);
  Engine(Engine&& other) noexcept;
  Engine& operator=(Engine&& other) noexcept;
  ~Engine();

  [[nodiscard]] EngineVersion get_version() const;
  /// Keeps the state, and applies the rules of the supported `version` if that is newer.
  void upgrade_to(EngineVersion version);

  /// Assigns ids in sequence from 1. Returns kInvalidArgument or kLimitExceeded.
  /// With `is_asleep`, a dynamic body without velocity sleeps until something wakes it.
  [[nodiscard]] Result<BodyId> create_body(const BodyDefinition& definition,
                                           bool is_asleep = false);
  /// Allocates for `count` bodies and a few more, so that creating them copies no array.
  void reserve_bodies(uint32_t count);
  /// Also removes the body's joints, and wakes the bodies that it touches.
  void remove_body(BodyIndex index);

  /// Assigns ids in sequence from 1. Returns kNotFound for an unknown body, kLimitExceeded, or
  /// kInvalidArgument: neither body is dynamic, or an anchor is too far from its body or from the
  /// other anchor.
  [[nodiscard]] Result<JointId> create_joint(const JointDefinition& definition);
  /// Returns false if the joint does not exist.
  bool remove_joint(JointId joint_id);
  /// Replaces `motor_speed` and `motor_force_max` of a revolute or prismatic joint, and wakes its
  /// bodies if either changes. Returns kNotFound or kInvalidArgument.
  [[nodiscard]] Result<void> set_motor(JointId joint_id, Fixed speed, Force force_max);

  /// Adds a force at the center of mass and a torque, for the next step only. Wakes the body unless
  /// all are zero. Ignores a body that is not dynamic. The arguments must pass validate_force().
  /// Each call caps the acceleration, so several forces on one body need apply_net_force().
  void apply_force(BodyIndex index, Vector2 force, Force torque);
  /// The same for a sum of valid forces.
  void apply_net_force(BodyIndex index, const NetForce& force);
  /// Drives the body as a differential-drive rover for the next step only. The body faces its +x
  /// axis and has a wheel on each side; the arguments are the wheels' ground speeds and must pass
  /// validate_drive(). Ignores a body that is not dynamic.
  void apply_drive(BodyIndex index, Fixed left_speed, Fixed right_speed);
  /// Ignores a static body. The arguments must pass validate_velocity().
  void set_velocity(BodyIndex index, Vector2 velocity, Fixed angular_velocity);
  /// Returns kInvalidArgument for a `position` beyond kCoordinateMax, and kLimitExceeded if too
  /// many bodies cover it.
  [[nodiscard]] Result<void> validate_position(BodyIndex index, Vector2 position) const;
  /// Moves the body, stops it, and wakes it and the bodies near its old and new position. Returns
  /// kInvalidArgument for a static body or one with joints, or the error of validate_position().
  /// With `permits_joints`, the caller must also move the other bodies of the joints.
  [[nodiscard]] Result<void> set_pose(BodyIndex index, const Pose& pose,
                                      bool permits_joints = false);

  /// Advances the world by 1/60 s.
  void step();
  /// Prefetches what the next step() and compute_hash() will probably read.
  void prefetch(PrefetchStage stage) const;
  /// Prefetches what find_body() reads. Follows PrefetchStage::kHeaders.
  void prefetch_lookup(BodyId body_id) const;

  /// Returns the bodies that were awake during the last step, in ascending order, including those
  /// that it put to sleep. No other pose changed in that step. Valid from step() until the next
  /// call of a non-const method.
  [[nodiscard]] std::span<const BodyIndex> get_moved_bodies() const;
  /// Calls `visit(id, pose, is_awake)` for each of get_moved_bodies(). Defined in moved_poses.hpp,
  /// so that the caller's loop has no function call per body.
  template <typename Visitor>
  void visit_moved_poses(Visitor visit) const;

  [[nodiscard]] const Settings& get_settings() const;
  [[nodiscard]] uint64_t get_step_count() const;
  [[nodiscard]] Statistics get_statistics() const;
  /// Returns false if a step would move nothing.
  [[nodiscard]] bool has_awake_bodies() const;
  /// Returns how many islands the bound on regained energy has kept from moving in the last step.
  [[nodiscard]] uint32_t get_stalled_island_count() const;

  [[nodiscard]] std::optional<BodyIndex> find_body(BodyId body_id) const;
  [[nodiscard]] BodyIndex get_body_index_limit() const;
  /// Returns id 0 if `index`, which may be any value below get_body_index_limit(), is free.
  [[nodiscard]] BodyId get_body_id(BodyIndex index) const;
  [[nodiscard]] Pose get_pose(BodyIndex index) const;
  [[nodiscard]] BodyState get_body_state(BodyIndex index) const;
  /// Returns kg with kMassFractionBits fraction bits; zero unless the body is dynamic.
  [[nodiscard]] int64_t get_mass(BodyIndex index) const;
  /// Returns the definition with the current pose and velocity, and with centered vertices.
  /// Its angular velocity is limited to kAngularSpeedMax, so that it is valid.
  [[nodiscard]] BodyDefinition get_body_definition(BodyIndex index) const;

  /// Returns the definition with its actual `length`.
  [[nodiscard]] std::optional<JointDefinition> find_joint(JointId joint_id) const;
  /// Returns the angle of a revolute or weld joint, in [-pi, pi] rad; the travel of a prismatic
  /// joint; or the distance between the anchors of another joint.
  [[nodiscard]] std::optional<Fixed> find_joint_position(JointId joint_id) const;
  /// Estimates the acceleration, in rad/s^2 or m/s^2, that the motor of an existing joint can give
  /// the bodies that it moves, as if their other joints were rigid. Saturates.
  [[nodiscard]] Fixed estimate_motor_acceleration(JointId joint_id) const;
  /// Both return ids in ascending order.
  [[nodiscard]] std::vector<JointId> get_joint_ids() const;
  [[nodiscard]] std::vector<JointId> get_joint_ids(BodyIndex index) const;

  /// Returns the nearest surface within `length` (at most kRayLengthMax) of `origin` (within
  /// kCoordinateMax). Bodies that
  /// contain `origin` are ignored, so a sensor can start at its rover's center.
  [[nodiscard]] std::optional<RayHit> cast_ray(Vector2 origin, Angle direction, Fixed length) const;
  /// Writes cast_ray() of each of `directions` to `hits`, at a fraction of the cost.
  void cast_rays(Vector2 origin, std::span<const Angle> directions, Fixed length,
                 std::span<std::optional<RayHit>> hits) const;

  /// Returns true if the circle, whose `radius` is at most kMovingHalfExtentMax, overlaps any body
  /// but `ignored_id`. May also return true for a circle that only comes close to a corner.
  [[nodiscard]] bool overlaps_circle(Vector2 center, Fixed radius, BodyId ignored_id = {}) const;
  /// Returns true if so many bodies contain `position` that create_body() refuses it.
  [[nodiscard]] bool is_position_full(Vector2 position) const;

  /// Hashes everything that affects a later step. Memory corruption changes the hash at once if it
  /// is in the pose or velocity of an awake body, or of another one that has been read since, and
  /// otherwise within 512 steps.
  [[nodiscard]] uint64_t compute_hash() const;
  /// Rereads a few bodies and joints. 512 consecutive values of `window_index` cover all of them,
  /// so that an engine that does not step can be checked.
  [[nodiscard]] uint64_t compute_scrub_hash(uint64_t window_index) const;

  /// Appends a checkpoint to `output`. Equal states give equal bytes.
  void save(Bytes& output) const;
  /// Accepts untrusted bytes. Returns kUnsupportedVersion or kCorruptData.
  [[nodiscard]] static Result<Engine> load(ByteView checkpoint);
  /// The same for a checkpoint of engine version 3. Poses, velocities and sleeping bodies stay as
  /// they are.
  [[nodiscard]] static Result<Engine> load_version_3(ByteView checkpoint);

  /// Names the first body, joint or contact and the field in which the two states differ.
  [[nodiscard]] std::optional<std::string> find_difference(const Engine& other) const;

  /// Fault injection: displaces the body by 1 to 10 cm, as a memory error would. Different values
  /// of `seed` give different displacements.
  void corrupt_body(BodyIndex index, uint32_t seed = 0);

 private:
  std::unique_ptr<State> state_;
};

}  // namespace tickarena::physics
