#include "client/binding/replay_binding.hpp"

#include <cstring>

#include "client/binding/bound_replay.hpp"
#include "simulation/world/measurement.hpp"

using namespace tickarena;
using namespace tickarena::binding;

namespace {

BoundReplay& get_replay(TickarenaHandle* handle) {
  return static_cast<BoundReplay&>(*handle);
}

}  // namespace

TickarenaHandle* tickarena_create_replay() {
  return new BoundReplay();
}

uint32_t tickarena_get_engine_version_max(TickarenaHandle* /*replay*/) {
  return physics::kNewestEngineVersion;
}

size_t tickarena_add_page(TickarenaHandle* replay, const char* data, size_t size) {
  const auto result = get_replay(replay).add_page({data, size});
  return result ? 0 : replay->output_error(result.error());
}

size_t tickarena_get_tick_range(TickarenaHandle* replay) {
  return replay->output_numbers([&](Numbers& output) {
    output = {static_cast<double>(get_replay(replay).get_first_tick().value),
              static_cast<double>(get_replay(replay).get_last_tick().value)};
  });
}

double tickarena_advance_cursor(TickarenaHandle* replay, uint32_t cursor, double tick) {
  return static_cast<double>(
      get_replay(replay).advance_cursor(cursor, Tick{static_cast<uint64_t>(tick)}).value);
}

double tickarena_get_differing_tick(TickarenaHandle* replay) {
  return static_cast<double>(get_replay(replay).get_differing_tick().value_or(Tick{}).value);
}

size_t tickarena_get_state_hash(TickarenaHandle* replay, uint32_t cursor) {
  return replay->output_text(
      fmt::format("{:016x}", get_replay(replay).get_world(cursor).get_hash()));
}

double tickarena_get_simulated_time(TickarenaHandle* replay, uint32_t cursor) {
  return world::get_simulated_time(get_replay(replay).get_world(cursor));
}

size_t tickarena_measure_body(TickarenaHandle* replay, uint32_t cursor, double body_id) {
  const world::World& world = get_replay(replay).get_world(cursor);
  return replay->output_numbers([&](Numbers& output) {
    if (const auto index = world.get_engine().find_body(to_body_id(body_id).value_or(BodyId{}))) {
      const world::Measurement measurement = world::measure_body(world, *index);
      output.assign(measurement.begin(), measurement.end());
    }
  });
}

size_t tickarena_get_body_name(TickarenaHandle* replay, uint32_t cursor, double body_id) {
  const std::optional<BodyId> id = to_body_id(body_id);
  return id ? replay->output_text(Bytes(get_replay(replay).get_world(cursor).get_body_name(*id)))
            : 0;
}

size_t tickarena_get_scene_bodies(TickarenaHandle* replay, uint32_t cursor) {
  return replay->output_numbers([&](Numbers& output) {
    if (const auto range = get_replay(replay).get_world(cursor).find_scene_bodies()) {
      output = {static_cast<double>(range->first_id.value), static_cast<double>(range->count)};
    }
  });
}

size_t tickarena_get_match_events(TickarenaHandle* replay) {
  return replay->output_json(get_replay(replay).format_match_events());
}

size_t tickarena_format_csv_header(TickarenaHandle* handle) {
  return handle->output_text(world::format_csv_header());
}

size_t tickarena_format_csv_row(TickarenaHandle* handle, const char* values, size_t size,
                                const char* body_name, size_t body_name_size,
                                const char* experiment_name, size_t experiment_name_size,
                                const char* owner_name, size_t owner_name_size) {
  world::Measurement measurement{};
  std::memcpy(measurement.data(), values, std::min(size, sizeof(measurement)));
  return handle->output_text(world::format_csv_row(measurement, {body_name, body_name_size},
                                                   {experiment_name, experiment_name_size},
                                                   {owner_name, owner_name_size}));
}
