#include <cstdlib>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/pairs.hpp"
#include "simulation/physics/sleep.hpp"

// A checkpoint holds, in this order: the engine version, the settings and counters, the bodies, the
// joints, the vacated indices and the pairs. The loader checks every invariant on which memory
// safety or the absence of overflow depends.
namespace tickarena::physics {
namespace {

/// A moving body's box ends within this many cells (48 m) of its position: 14.2 m for its outline,
/// 25.5 m that MotionClamp adds for a large turn, and its travel within the step.
constexpr int32_t kBoxReachMax = 48 * 64;
/// Each coordinate of a pair's bodies differs by at most this much.
constexpr Fixed kPairOffsetMax = to_fixed(450);
/// Membership of State::unpaired_bodies, State::soft_bodies and State::uncorrected_bodies.
constexpr uint8_t kUnpairedFlag = 1;
constexpr uint8_t kSoftFlag = 2;
constexpr uint8_t kUncorrectedFlag = 4;

template <typename... Integers>
void write_fields(ByteWriter& writer, Integers... values) {
  std::array<char, (sizeof(Integers) + ...)> bytes;
  char* end = bytes.data();
  ((std::memcpy(end, &values, sizeof(values)), end += sizeof(values)), ...);
  writer.write_bytes({bytes.data(), bytes.size()});
}

template <typename... Integers>
void read_fields(ByteReader& reader, Integers&... values) {
  ((values = reader.read<Integers>()), ...);
}

Result<void> require(bool is_valid, std::string_view field_name, uint32_t index) {
  if (!is_valid) {
    return make_error(ErrorCode::kCorruptData, "{} is invalid at index={}", field_name, index);
  }
  return {};
}

bool is_within(int32_t value, int32_t minimum, int32_t maximum) {
  return minimum <= value && value <= maximum;
}

bool is_bounded(int32_t value, int32_t magnitude_max) {
  return is_within(value, -magnitude_max, magnitude_max);
}

template <typename Id, uint32_t kCapacity>
void write_id_table(ByteWriter& writer, const IdTable<Id, kCapacity>& table) {
  write_fields(writer, table.get_last_id().value, static_cast<uint16_t>(table.get_index_limit()),
               static_cast<uint16_t>(table.get_entries().size()));
  for (const auto& entry : table.get_entries()) {
    write_fields(writer, entry.id.value, static_cast<uint16_t>(entry.index));
  }
}

template <typename Id, uint32_t kCapacity>
Result<void> read_id_table(ByteReader& reader, IdTable<Id, kCapacity>& table) {
  const Id last_id{reader.read<uint32_t>()};
  const uint32_t index_limit = reader.read<uint16_t>();
  const uint32_t count = reader.read<uint16_t>();
  TICKARENA_RETURN_IF_ERROR(require(index_limit <= kCapacity, "index_limit", index_limit));
  table = IdTable<Id, kCapacity>(last_id, index_limit);
  for (uint32_t index = 0; index < count; ++index) {
    const bool is_restored =
        table.restore_entry({{reader.read<uint32_t>()}, reader.read<uint16_t>()});
    TICKARENA_RETURN_IF_ERROR(require(is_restored, "id", index));
  }
  return {};
}

void write_body_variables(ByteWriter& writer, const State& state, BodyIndex index) {
  const Activity& activity = state.bodies[index].activity;
  const Box& box = state.bounds[index].box;
  write_fields(
      writer, state.bodies[index].motion.spin, activity.velocity_change.x,
      activity.velocity_change.y, activity.spin_change,
      static_cast<uint8_t>(activity.rest_step_count), static_cast<int16_t>(box.min_x),
      static_cast<int16_t>(box.min_y), static_cast<int16_t>(box.max_x),
      static_cast<int16_t>(box.max_y), state.properties[index].next_in_island,
      static_cast<uint8_t>((state.unpaired_bodies.contains(index) ? kUnpairedFlag : 0) |
                           (state.soft_bodies.contains(index) ? kSoftFlag : 0) |
                           (state.uncorrected_bodies.contains(index) ? kUncorrectedFlag : 0)));
  write_fields(writer, activity.strict_rest_step_count, activity.negligible_speed);
  writer.write(state.properties[index].energy_surplus);
  writer.write(state.properties[index].energy_reserve);
}

bool is_interval_near(int32_t minimum, int32_t maximum, Fixed position) {
  const int32_t cell = position >> kBoxShift;
  return is_within(minimum, std::max(cell - kBoxReachMax, -kBoxCoordinateMax), maximum) &&
         maximum <= std::min(cell + kBoxReachMax, kBoxCoordinateMax);
}

/// Leaves the body awake, with its saved `next_in_island`.
Result<void> read_body_variables(ByteReader& reader, EngineVersion version, State& state,
                                 BodyIndex index) {
  Body& body = state.bodies[index];
  Activity& activity = body.activity;
  read_fields(reader, body.motion.spin, activity.velocity_change.x, activity.velocity_change.y,
              activity.spin_change);
  activity.rest_step_count = reader.read<uint8_t>();
  const Box box = state.bounds[index].box = {reader.read<int16_t>(), reader.read<int16_t>(),
                                             reader.read<int16_t>(), reader.read<int16_t>()};
  state.properties[index].next_in_island = reader.read<uint16_t>();
  const auto flags = reader.read<uint8_t>();
  if ((flags & kUnpairedFlag) != 0) {
    state.unpaired_bodies.insert(index);
  }
  if ((flags & kSoftFlag) != 0) {
    state.soft_bodies.insert(index);
  }
  if (version != 3 && (flags & kUncorrectedFlag) != 0) {
    state.uncorrected_bodies.insert(index);
  }
  read_fields(reader, activity.strict_rest_step_count, activity.negligible_speed);
  const int64_t surplus = state.properties[index].energy_surplus =
      version == 3 ? kInitialEnergySurplus : reader.read<int64_t>();
  TICKARENA_RETURN_IF_ERROR(require(surplus >= -kEnergySurplusMax && surplus <= kEnergySurplusMax,
                                    "energy_surplus", index));
  const int64_t reserve = state.properties[index].energy_reserve =
      version == 3 ? kUnsettledEnergyReserve : reader.read<int64_t>();
  TICKARENA_RETURN_IF_ERROR(require(
      reserve >= -kEnergySurplusMax && reserve <= kPoweredEnergyReserve, "energy_reserve", index));
  TICKARENA_RETURN_IF_ERROR(
      require(is_bounded(body.motion.spin, state.bounds[index].traits.spin_max) &&
                  is_bounded(activity.velocity_change.x, kSubstepVelocityChangeMax) &&
                  is_bounded(activity.velocity_change.y, kSubstepVelocityChangeMax) &&
                  is_bounded(activity.spin_change, kSubstepVelocityChangeMax) &&
                  activity.rest_step_count <= kRestStepCount,
              "body motion", index));
  return require(is_interval_near(box.min_x, box.max_x, body.transform.position.x) &&
                     is_interval_near(box.min_y, box.max_y, body.transform.position.y),
                 "body box", index);
}

Result<void> read_bodies(ByteReader& reader, EngineVersion version, State& state) {
  TICKARENA_RETURN_IF_ERROR(read_id_table(reader, state.body_ids));
  resize_body_arrays(state);
  for (const auto [id, index] : state.body_ids.get_entries()) {
    const BodyDefinition definition = read_body(reader);
    TICKARENA_RETURN_IF_ERROR(validate_body(definition));
    initialize_body(state, id, index, definition);
    if (definition.type == BodyType::kStatic) {
      state.bounds[index].box = compute_resting_box(state.bodies[index]);
    } else {
      TICKARENA_RETURN_IF_ERROR(read_body_variables(reader, version, state, index));
    }
    register_body(state, index);
  }
  return {};
}

Result<void> read_joints(ByteReader& reader, State& state) {
  TICKARENA_RETURN_IF_ERROR(read_id_table(reader, state.joint_ids));
  state.joints.resize(state.joint_ids.get_index_limit());
  for (const auto [id, index] : state.joint_ids.get_entries()) {
    Joint joint{
        .id = id, .definition = read_joint(reader), .reference_angle = reader.read<Angle>()};
    for (int32_t& impulse : joint.impulses) {
      impulse = reader.read<int32_t>();
      TICKARENA_RETURN_IF_ERROR(
          require(is_bounded(impulse, kJointImpulseMax), "joint impulse", index));
    }
    const auto body_indices = resolve_joint_bodies(state, joint.definition);
    TICKARENA_RETURN_IF_ERROR(body_indices);
    joint.body_indices = *body_indices;
    register_joint(state, index, joint);
  }
  return {};
}

/// Puts the bodies that have a `next_in_island` to sleep. The links must form cycles, and a joint
/// must not leave its island.
Result<void> restore_islands(State& state) {
  std::vector<uint16_t> island_by_body(state.bodies.size(), kNoIndex);
  for (BodyIndex first = 0; first < state.bodies.size(); ++first) {
    if (state.properties[first].next_in_island == kNoIndex || island_by_body[first] != kNoIndex) {
      continue;
    }
    BodyIndex index = first;
    do {
      const BodyIndex next_index = state.properties[index].next_in_island;
      TICKARENA_RETURN_IF_ERROR(
          require(next_index < state.bodies.size() && state.awake_bodies.contains(index),
                  "next_in_island", index));
      island_by_body[index] = static_cast<uint16_t>(first);
      put_body_to_sleep(state, index, next_index);
      index = next_index;
    } while (index != first);
  }
  for (const auto& entry : state.joint_ids.get_entries()) {
    const auto [index_a, index_b] = state.joints[entry.index].body_indices;
    TICKARENA_RETURN_IF_ERROR(require(island_by_body[index_a] == island_by_body[index_b] ||
                                          state.properties[index_a].type == BodyType::kStatic ||
                                          state.properties[index_b].type == BodyType::kStatic,
                                      "joint island", entry.index));
  }
  return {};
}

bool is_pair_valid(const State& state, PairKind kind, const Pair& pair) {
  if (std::max(pair.index_a, pair.index_b) >= state.bodies.size() || pair.index_a == pair.index_b ||
      state.pair_keys.get_size() == kPairCountMax ||
      state.pair_keys.contains(get_pair_key(pair.index_a, pair.index_b)) ||
      !is_bounded(pair.tangent_impulse, kContactImpulseMax) ||
      !is_within(pair.normal_impulses[0], 0, kContactImpulseMax) ||
      !is_within(pair.normal_impulses[1], 0, kContactImpulseMax)) {
    return false;
  }
  if (state.vacated_indices.contains(pair.index_a) ||
      state.vacated_indices.contains(pair.index_b)) {
    return state.has_obsolete_pairs;
  }
  const Vector2 offset =
      state.bodies[pair.index_a].transform.position - state.bodies[pair.index_b].transform.position;
  return state.properties[pair.index_a].id != BodyId{} &&
         state.properties[pair.index_b].id != BodyId{} &&
         is_pair_ordered(state, pair.index_a, pair.index_b) && get_pair_kind(state, pair) == kind &&
         is_bounded(offset.x, kPairOffsetMax) && is_bounded(offset.y, kPairOffsetMax);
}

Result<void> read_pairs(ByteReader& reader, State& state) {
  for (uint32_t count = reader.read<uint16_t>(); count > 0; --count) {
    const BodyIndex index = reader.read<uint16_t>();
    TICKARENA_RETURN_IF_ERROR(
        require(index < state.bodies.size() && state.has_obsolete_pairs, "vacated index", index));
    state.vacated_indices.insert(index);
  }
  for (uint32_t kind_index = 0; kind_index < kPairKindCount; ++kind_index) {
    const auto kind = static_cast<PairKind>(kind_index);
    const uint32_t count = reader.read<uint16_t>();
    for (uint32_t index = 0; index < count; ++index) {
      Pair pair;
      read_fields(reader, pair.index_a, pair.index_b, pair.tangent_impulse, pair.normal_impulses[0],
                  pair.normal_impulses[1]);
      TICKARENA_RETURN_IF_ERROR(require(is_pair_valid(state, kind, pair), "pair", index));
      append_pair(state, kind, pair);
    }
  }
  return {};
}

Result<void> read_state(ByteReader& reader, EngineVersion version, State& state) {
  state.settings = read_settings(reader);
  TICKARENA_RETURN_IF_ERROR(validate_settings(state.settings));
  read_fields(reader, state.step_count, state.contact_count);
  state.has_obsolete_pairs = reader.read<uint8_t>() != 0;
  TICKARENA_RETURN_IF_ERROR(read_bodies(reader, version, state));
  TICKARENA_RETURN_IF_ERROR(read_joints(reader, state));
  TICKARENA_RETURN_IF_ERROR(restore_islands(state));
  return read_pairs(reader, state);
}

Result<void> read_checkpoint(ByteView checkpoint, EngineVersion version_min,
                             EngineVersion version_max, State& state) {
  ByteReader reader(checkpoint);
  const auto version = reader.read<EngineVersion>();
  if (!reader.has_failed() && (version < version_min || version > version_max)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "physics checkpoint has engine_version={}, expected {} to {}", version,
                      version_min, version_max);
  }
  state.version = std::max(version, kOldestCurrentVersion);
  const Result<void> result = read_state(reader, version, state);
  if (reader.has_failed() || (result && !reader.is_complete())) {
    return make_error(ErrorCode::kCorruptData,
                      "physics checkpoint of size={} is truncated or malformed", checkpoint.size());
  }
  if (!result) {
    return make_error(ErrorCode::kCorruptData, "physics checkpoint: {}", result.error().message);
  }
  return {};
}

}  // namespace

void Engine::save(Bytes& output) const {
  const State& state = *state_;
  output.reserve(output.size() + 96 * (state.bodies.size() + state.joints.size() + 1) +
                 sizeof(Pair) * state.pair_keys.get_size());
  ByteWriter writer(output);
  writer.write(state.version);
  write_settings(writer, state.settings);
  write_fields(writer, state.step_count, state.contact_count,
               static_cast<uint8_t>(state.has_obsolete_pairs));
  write_id_table(writer, state.body_ids);
  for (const auto& entry : state.body_ids.get_entries()) {
    const BodyDefinition definition = get_body_definition(entry.index);
    write_body(writer, definition);
    if (definition.type != BodyType::kStatic) {
      write_body_variables(writer, state, entry.index);
    }
  }
  write_id_table(writer, state.joint_ids);
  for (const auto& entry : state.joint_ids.get_entries()) {
    const Joint& joint = state.joints[entry.index];
    write_joint(writer, joint.definition);
    writer.write(joint.reference_angle);
    for (const int32_t impulse : joint.impulses) {
      writer.write(impulse);
    }
  }
  writer.write(static_cast<uint16_t>(state.vacated_indices.count()));
  state.vacated_indices.for_each(
      [&](BodyIndex index) { writer.write(static_cast<uint16_t>(index)); });
  static_assert(kPairCountMax <= UINT16_MAX);
  for (const PairList& list : state.pair_lists) {
    writer.write(static_cast<uint16_t>(list.pairs.size()));
    for (const Pair& pair : list.pairs) {
      write_fields(writer, pair.index_a, pair.index_b, pair.tangent_impulse,
                   pair.normal_impulses[0], pair.normal_impulses[1]);
    }
  }
}

Result<Engine> Engine::load(ByteView checkpoint) {
  Engine engine{Settings{}};
  TICKARENA_RETURN_IF_ERROR(
      read_checkpoint(checkpoint, kOldestCurrentVersion, kNewestEngineVersion, *engine.state_));
  return engine;
}

Result<Engine> Engine::load_version_3(ByteView checkpoint) {
  Engine engine{Settings{}};
  TICKARENA_RETURN_IF_ERROR(
      read_checkpoint(checkpoint, /*version_min=*/3, /*version_max=*/3, *engine.state_));
  return engine;
}

}  // namespace tickarena::physics
