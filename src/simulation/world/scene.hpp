#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/formats/definitions.hpp"
#include "simulation/match/definition.hpp"

namespace tickarena::world {

/// The version of the header of scenes and checkpoints. The engine version that follows it selects
/// the rules of the world and of the stepper, and the remaining bytes.
inline constexpr uint32_t kWorldVersion = 1;

inline constexpr size_t kBodyNameBytesMax = 256;

/// The keys are indexes into Scene::bodies.
using BodyNames = std::map<uint32_t, std::string>;

/// An axis-aligned rectangle, edges included.
struct Rectangle {
  physics::Vector2 minimum;
  physics::Vector2 maximum;

  [[nodiscard]] constexpr bool contains(physics::Vector2 point) const {
    return minimum.x <= point.x && point.x <= maximum.x && minimum.y <= point.y &&
           point.y <= maximum.y;
  }
  bool operator==(const Rectangle&) const = default;
};

struct StartPose {
  physics::Vector2 position;
  physics::Angle angle = 0;

  bool operator==(const StartPose&) const = default;
};

/// Where new rovers appear: at the next free start pose, or else at a free point of `area`.
struct RoverPlacement {
  std::vector<StartPose> start_poses;
  Rectangle area;

  bool operator==(const RoverPlacement&) const = default;
};

/// The state of an arena at tick 0.
struct Scene {
  physics::EngineVersion engine_version = physics::kEngineVersion;
  physics::Settings settings;
  /// The region that viewers show and in which bodies may be spawned. It is not a wall.
  Rectangle bounds;
  Permissions permissions;
  /// Bodies without velocity sleep until something touches them, so they cost nothing at first.
  bool starts_asleep = false;
  RoverPlacement rovers;
  std::vector<physics::BodyDefinition> bodies;
  /// Their body ids are positions in `bodies`, counted from 1.
  std::vector<physics::JointDefinition> joints;
  // Engine version 1 stores none of the fields below.
  BodyNames body_names;
  bool is_drive_only = false;
  /// Needs engine version 4.
  std::optional<match::Definition> match;
  /// By index into `joints`: the angle or travel to which the joint moves, at up to its
  /// `motor_speed`. Needs engine version 5.
  std::map<uint32_t, physics::Fixed> motor_targets;

  bool operator==(const Scene&) const = default;
};

/// The body of every rover: 0.9 m by 0.6 m and 10.8 kg. It faces its +x axis.
inline constexpr physics::BodyDefinition kRoverDefinition{
    .shape = physics::make_box(physics::to_fixed(0.45), physics::to_fixed(0.3)),
    .density = physics::to_fixed(20)};

/// Returns the binary scene, which is what the log stores. Does not validate.
[[nodiscard]] Bytes encode_scene(const Scene& scene);

/// Accepts untrusted bytes. Returns kUnsupportedVersion, kCorruptData or the error of
/// validate_scene().
[[nodiscard]] Result<Scene> decode_scene(ByteView bytes);

/// Returns kInvalidArgument. Whether a joint fits its bodies is checked by World::create().
[[nodiscard]] Result<void> validate_scene(const Scene& scene);
[[nodiscard]] Result<void> validate_rectangle(std::string_view name, const Rectangle& rectangle);

/// Returns kInvalidArgument unless the motor of `joint` can reach `target`.
[[nodiscard]] Result<void> validate_motor_target(const physics::JointDefinition& joint,
                                                 physics::Fixed target);

/// The prefix of scenes and checkpoints: `magic`, kWorldVersion and the engine version.
void write_format_header(ByteWriter& writer, ByteView magic, physics::EngineVersion engine_version);
[[nodiscard]] Result<physics::EngineVersion> read_format_header(ByteReader& reader, ByteView magic);
/// Returns the engine version of an untrusted scene or checkpoint.
[[nodiscard]] Result<physics::EngineVersion> parse_engine_version(ByteView bytes);
/// The same for a valid one.
[[nodiscard]] physics::EngineVersion read_engine_version(ByteView bytes);

}  // namespace tickarena::world
