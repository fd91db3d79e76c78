#include "simulation/world/zone_tracking.hpp"

#include <bit>

#include "simulation/formats/fixed_math.hpp"

namespace tickarena::world {
namespace {

/// A body's path is sampled at this distance on each axis, so that it skips no zone of 0.1 m.
constexpr physics::Fixed kSampleSpacing = physics::kFixedOne / 16;

physics::Vector2 get_tracked_position(const physics::Engine& engine, physics::BodyIndex index) {
  const auto [x, y] = engine.get_pose(index).position;
  return {physics::clamp_magnitude(x, physics::kCoordinateMax),
          physics::clamp_magnitude(y, physics::kCoordinateMax)};
}

uint32_t find_zones(const match::Definition& definition, uint32_t candidates,
                    physics::Vector2 position, uint32_t& segment_hint) {
  uint32_t zones = 0;
  for (; candidates != 0; candidates &= candidates - 1) {
    const int index = std::countr_zero(candidates);
    zones |= uint32_t{contains_point(definition.zones[index], position, segment_hint)} << index;
  }
  return zones;
}

void update_entry_clocks(BodyId body_id, const TrackedBody& body, uint32_t changed_zones,
                         WorldState& state) {
  const uint32_t clock = state.match->scoreboard.get_clock(state.engine.get_step_count());
  for (const match::Rule& rule : state.scene->match->rules) {
    if (rule.trigger != match::Trigger::kStay || (rule.selector & body.selector) == 0 ||
        (changed_zones >> rule.zone_index & 1) == 0) {
      continue;
    }
    if ((body.occupied_zones >> rule.zone_index & 1) != 0) {
      state.match->entry_clocks.assign({body_id, rule.zone_index}, clock);
    } else {
      state.match->entry_clocks.erase({body_id, rule.zone_index});
    }
  }
}

}  // namespace

void track_body(BodyId body_id, match::BodySelector selector, WorldState& state) {
  TrackedBody body{.index = *state.engine.find_body(body_id),
                   .selector = selector,
                   .participant_id = state.ownership.body_owners.get_value(body_id)};
  for (const match::Rule& rule : state.scene->match->rules) {
    if (is_zone_trigger(rule.trigger) && (rule.selector & selector) != 0) {
      body.watched_zones |= 1U << rule.zone_index;
    }
  }
  state.match->bodies.assign(body_id, body);
  reset_zones(body_id, state);
}

void untrack_body(BodyId body_id, MatchState& state) {
  state.bodies.erase(body_id);
  state.entry_clocks.erase_if([&](const auto& entry) { return entry.key.body_id == body_id; });
}

void reset_zones(BodyId body_id, WorldState& state) {
  if (!state.match->bodies.contains(body_id)) {
    return;
  }
  TrackedBody body = state.match->bodies.get_value(body_id);
  body.position = get_tracked_position(state.engine, body.index);
  body.occupied_zones =
      find_zones(*state.scene->match, body.watched_zones, body.position, body.segment_hint);
  state.match->bodies.assign(body_id, body);
  update_entry_clocks(body_id, body, body.watched_zones, state);
}

std::vector<ZoneCrossing> update_zones(WorldState& state) {
  const match::Definition& definition = *state.scene->match;
  std::vector<ZoneCrossing> crossings;
  for (auto& [body_id, body] : state.match->bodies.get_mutable_entries()) {
    if (body.watched_zones == 0) {
      continue;
    }
    const physics::Vector2 start = body.position;
    body.position = get_tracked_position(state.engine, body.index);
    if (body.position == start) {
      continue;
    }
    const uint32_t previous_zones = body.occupied_zones;
    body.occupied_zones =
        find_zones(definition, body.watched_zones, body.position, body.segment_hint);
    uint32_t visited_zones = previous_zones | body.occupied_zones;
    const physics::Vector2 path = body.position - start;
    const int64_t sample_count = std::max(std::abs(path.x), std::abs(path.y)) / kSampleSpacing + 1;
    for (int64_t index = 1; index < sample_count; ++index) {
      const physics::Vector2 offset{physics::narrow(path.x * index / sample_count),
                                    physics::narrow(path.y * index / sample_count)};
      visited_zones |= find_zones(definition, body.watched_zones & ~visited_zones, start + offset,
                                  body.segment_hint);
    }
    const ZoneCrossing crossing{body_id, visited_zones & ~previous_zones,
                                visited_zones & ~body.occupied_zones};
    if (const uint32_t changed_zones = crossing.entered_zones | crossing.left_zones) {
      update_entry_clocks(body_id, body, changed_zones, state);
      crossings.push_back(crossing);
    }
  }
  return crossings;
}

}  // namespace tickarena::world
