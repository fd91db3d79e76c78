#include "simulation/world/scene.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "simulation/formats/field_codec.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/world/command_executor.hpp"

namespace tickarena::world {
namespace {

constexpr ByteView kSceneMagic = "TASC";
/// The flags that follow the names of bodies.
constexpr uint8_t kIsDriveOnlyFlag = 1;
constexpr uint8_t kHasMotorTargetsFlag = 2;

void write_rectangle(ByteWriter& writer, const Rectangle& rectangle) {
  write_vector(writer, rectangle.minimum);
  write_vector(writer, rectangle.maximum);
}

Rectangle read_rectangle(ByteReader& reader) {
  return {read_vector(reader), read_vector(reader)};
}

/// Consecutive bodies mostly end with the same velocity and material, so each one is stored as the
/// size of the suffix that it shares with the previous one, and its remaining bytes.
void write_bodies(ByteWriter& writer, const std::vector<physics::BodyDefinition>& bodies) {
  writer.write(static_cast<uint32_t>(bodies.size()));
  Bytes previous;
  Bytes current;
  for (const physics::BodyDefinition& body : bodies) {
    current.clear();
    ByteWriter body_writer(current);
    physics::write_body(body_writer, body);
    const size_t suffix_size =
        std::mismatch(current.rbegin(), current.rend(), previous.rbegin(), previous.rend()).first -
        current.rbegin();
    writer.write_varint(suffix_size);
    writer.write_sized_bytes(ByteView(current).substr(0, current.size() - suffix_size));
    previous.swap(current);
  }
}

std::vector<physics::BodyDefinition> read_bodies(ByteReader& reader) {
  std::vector<physics::BodyDefinition> bodies(read_count(reader, physics::kBodyCountMax));
  Bytes encoding;
  for (physics::BodyDefinition& body : bodies) {
    const uint64_t suffix_size = reader.read_varint();
    if (suffix_size > encoding.size()) {
      reader.fail();
      break;
    }
    encoding.replace(0, encoding.size() - suffix_size, reader.read_sized_bytes());
    ByteReader body_reader(encoding);
    body = physics::read_body(body_reader);
    if (!body_reader.is_complete()) {
      reader.fail();
      break;
    }
  }
  return bodies;
}

void write_body_names(ByteWriter& writer, const BodyNames& names) {
  writer.write(static_cast<uint32_t>(names.size()));
  for (const auto& [index, name] : names) {
    writer.write_varint(index);
    writer.write_sized_bytes(name);
  }
}

BodyNames read_body_names(ByteReader& reader, size_t body_count) {
  BodyNames names;
  for (uint32_t count = read_count(reader, body_count); count > 0; --count) {
    const uint64_t index = reader.read_varint();
    const ByteView name = reader.read_sized_bytes();
    if (index >= body_count || name.size() > kBodyNameBytesMax ||
        !names.emplace(static_cast<uint32_t>(index), name).second) {
      reader.fail();
    }
  }
  return names;
}

void read_motor_targets(ByteReader& reader, Scene& scene) {
  for (uint32_t count = read_count(reader, scene.joints.size()); count > 0; --count) {
    const auto index = reader.read<uint32_t>();
    if (!scene.motor_targets.emplace(index, reader.read<physics::Fixed>()).second) {
      reader.fail();
    }
  }
}

Result<void> validate_count(std::string_view name, size_t count, size_t count_max) {
  if (count > count_max) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} exceeds the maximum of {}", name, count,
                      count_max);
  }
  return {};
}

/// Checks the references of the scene's match to its starts and bodies.
Result<void> validate_match_references(const Scene& scene) {
  for (const match::Team& team : scene.match->teams) {
    TICKARENA_RETURN_IF_ERROR(
        validate_rectangle("rover_area", {team.area_minimum, team.area_maximum}));
    const size_t start_count = scene.rovers.start_poses.size();
    TICKARENA_RETURN_IF_ERROR(
        validate_count("first_start_index", team.first_start_index, start_count));
    TICKARENA_RETURN_IF_ERROR(
        validate_count("start_count", team.start_count, start_count - team.first_start_index));
  }
  for (const match::TaggedBody& body : scene.match->tagged_bodies) {
    if (body.index >= scene.bodies.size()) {
      return make_error(ErrorCode::kInvalidArgument, "tagged body index={} does not exist",
                        body.index);
    }
  }
  return {};
}

}  // namespace

Result<void> validate_rectangle(std::string_view name, const Rectangle& rectangle) {
  constexpr Rectangle kRange{{-physics::kCoordinateMax, -physics::kCoordinateMax},
                             {physics::kCoordinateMax, physics::kCoordinateMax}};
  if (!kRange.contains(rectangle.minimum) || !kRange.contains(rectangle.maximum) ||
      !rectangle.contains(rectangle.minimum)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} from ({:g}, {:g}) to ({:g}, {:g}) is inverted or more than {:g} m from the origin",
        name, physics::to_double(rectangle.minimum.x), physics::to_double(rectangle.minimum.y),
        physics::to_double(rectangle.maximum.x), physics::to_double(rectangle.maximum.y),
        physics::to_double(physics::kCoordinateMax));
  }
  return {};
}

Result<void> validate_motor_target(const physics::JointDefinition& joint, physics::Fixed target) {
  if (!is_valid_motor_target(joint, {target, joint.motor_speed})) {
    return make_error(ErrorCode::kInvalidArgument,
                      "motor_target={:g} needs a motor_speed and a motor_force_max above 0, and "
                      "must be within the joint's limits, or else within pi or {:g} m",
                      physics::to_double(target), physics::to_double(physics::kJointLengthMax));
  }
  return {};
}

Result<void> validate_scene(const Scene& scene) {
  TICKARENA_RETURN_IF_ERROR(physics::validate_settings(scene.settings));
  TICKARENA_RETURN_IF_ERROR(validate_rectangle("bounds", scene.bounds));
  TICKARENA_RETURN_IF_ERROR(validate_rectangle("rover_area", scene.rovers.area));
  const size_t non_dynamic_count = std::count_if(
      scene.bodies.begin(), scene.bodies.end(),
      [](const physics::BodyDefinition& body) { return body.type != physics::BodyType::kDynamic; });
  TICKARENA_RETURN_IF_ERROR(
      validate_count("non_dynamic_body_count", non_dynamic_count, kNonDynamicBodyCountMax));
  TICKARENA_RETURN_IF_ERROR(validate_count(
      "dynamic_body_count", scene.bodies.size() - non_dynamic_count, kDynamicBodyCountMax));
  TICKARENA_RETURN_IF_ERROR(
      validate_count("joint_count", scene.joints.size(), physics::kJointCountMax));
  TICKARENA_RETURN_IF_ERROR(
      validate_count("rover_start_count", scene.rovers.start_poses.size(), kRoverCountMax));
  for (const StartPose& pose : scene.rovers.start_poses) {
    TICKARENA_RETURN_IF_ERROR(validate_rectangle("rover_start", {pose.position, pose.position}));
  }
  for (const physics::BodyDefinition& body : scene.bodies) {
    TICKARENA_RETURN_IF_ERROR(physics::validate_body(body));
  }
  for (const physics::JointDefinition& joint : scene.joints) {
    TICKARENA_RETURN_IF_ERROR(physics::validate_joint(joint));
    for (const BodyId body_id : {joint.body_a, joint.body_b}) {
      if (body_id.value == 0 || body_id.value > scene.bodies.size()) {
        return make_error(ErrorCode::kInvalidArgument, "joint body={} is outside the range [1, {}]",
                          body_id, scene.bodies.size());
      }
    }
  }
  for (const auto& [index, target] : scene.motor_targets) {
    if (scene.engine_version < 5 || index >= scene.joints.size()) {
      return make_error(ErrorCode::kInvalidArgument, "joints[{}] cannot have a motor_target",
                        index);
    }
    TICKARENA_RETURN_IF_ERROR(validate_motor_target(scene.joints[index], target));
  }
  return scene.match ? validate_match_references(scene) : Result<void>();
}

void write_format_header(ByteWriter& writer, ByteView magic,
                         physics::EngineVersion engine_version) {
  writer.write_bytes(magic);
  writer.write(kWorldVersion);
  writer.write(engine_version);
}

Result<physics::EngineVersion> read_format_header(ByteReader& reader, ByteView magic) {
  const ByteView actual_magic = reader.read_bytes(magic.size());
  const auto world_version = reader.read<uint32_t>();
  const auto engine_version = reader.read<uint32_t>();
  if (actual_magic != magic || reader.has_failed()) {
    return make_error(ErrorCode::kCorruptData, "the data does not start with a {} header", magic);
  }
  if (world_version != kWorldVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "world_version={} is not the supported {}",
                      world_version, kWorldVersion);
  }
  TICKARENA_RETURN_IF_ERROR(physics::validate_engine_version(engine_version));
  return engine_version;
}

Result<physics::EngineVersion> parse_engine_version(ByteView bytes) {
  ByteReader reader(bytes);
  return read_format_header(reader, bytes.substr(0, kSceneMagic.size()));
}

physics::EngineVersion read_engine_version(ByteView bytes) {
  const auto version = parse_engine_version(bytes);
  TICKARENA_ASSERT(version.has_value());
  return *version;
}

Bytes encode_scene(const Scene& scene) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_format_header(writer, kSceneMagic, scene.engine_version);
  physics::write_settings(writer, scene.settings);
  write_rectangle(writer, scene.bounds);
  write_permissions(writer, scene.permissions);
  writer.write(scene.starts_asleep);
  write_rectangle(writer, scene.rovers.area);
  writer.write(static_cast<uint32_t>(scene.rovers.start_poses.size()));
  for (const StartPose& pose : scene.rovers.start_poses) {
    write_vector(writer, pose.position);
    writer.write(pose.angle);
  }
  write_bodies(writer, scene.bodies);
  writer.write(static_cast<uint32_t>(scene.joints.size()));
  for (const physics::JointDefinition& joint : scene.joints) {
    physics::write_joint(writer, joint);
  }
  if (scene.engine_version >= 2) {
    write_body_names(writer, scene.body_names);
    writer.write(static_cast<uint8_t>((scene.is_drive_only ? kIsDriveOnlyFlag : 0) |
                                      (scene.motor_targets.empty() ? 0 : kHasMotorTargetsFlag)));
    if (!scene.motor_targets.empty()) {
      writer.write(static_cast<uint32_t>(scene.motor_targets.size()));
    }
    for (const auto& [index, target] : scene.motor_targets) {
      writer.write(index);
      writer.write(target);
    }
  }
  if (scene.match) {
    match::write_definition(writer, *scene.match);
  }
  return bytes;
}

Result<Scene> decode_scene(ByteView bytes) {
  ByteReader reader(bytes);
  const Result<physics::EngineVersion> engine_version = read_format_header(reader, kSceneMagic);
  TICKARENA_RETURN_IF_ERROR(engine_version);
  Scene scene{.engine_version = *engine_version,
              .settings = physics::read_settings(reader),
              .bounds = read_rectangle(reader),
              .permissions = read_permissions(reader),
              .starts_asleep = read_bool(reader),
              .rovers = {.area = read_rectangle(reader)}};
  scene.rovers.start_poses.resize(read_count(reader, kRoverCountMax));
  for (StartPose& pose : scene.rovers.start_poses) {
    pose = {read_vector(reader), reader.read<physics::Angle>()};
  }
  scene.bodies = read_bodies(reader);
  scene.joints.resize(read_count(reader, physics::kJointCountMax));
  for (physics::JointDefinition& joint : scene.joints) {
    joint = physics::read_joint(reader);
  }
  if (scene.engine_version >= 2) {
    scene.body_names = read_body_names(reader, scene.bodies.size());
    const auto flags = reader.read<uint8_t>();
    scene.is_drive_only = (flags & kIsDriveOnlyFlag) != 0;
    if ((flags & kHasMotorTargetsFlag) != 0) {
      read_motor_targets(reader, scene);
    }
    // Version 4 has no such flag, so it must not accept one with an empty list.
    if (flags > (scene.motor_targets.empty() ? kIsDriveOnlyFlag
                                             : kIsDriveOnlyFlag | kHasMotorTargetsFlag)) {
      reader.fail();
    }
  }
  if (scene.engine_version >= 4 && !reader.get_remaining().empty()) {
    scene.match = match::read_definition(reader);
  }
  if (!reader.is_complete()) {
    return make_error(ErrorCode::kCorruptData, "the scene of size={} is truncated or malformed",
                      bytes.size());
  }
  TICKARENA_RETURN_IF_ERROR(validate_scene(scene));
  return scene;
}

}  // namespace tickarena::world
