#include "simulation/world/zone_tracking.hpp"

#include <bit>

#include "simulation/formats/fixed_math.hpp"

namespace tickarena::world {
namespace {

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

/// Updates the zones of a `body` that has moved from `start` to its position.
ZoneCrossing follow_path(const match::Definition& definition, physics::Vector2 start,
                         BodyId body_id, TrackedBody& body) {
  ZoneCrossing crossing{body_id};
  for (uint32_t zones = body.watched_zones; zones != 0; zones &= zones - 1) {
    const int index = std::countr_zero(zones);
    const uint32_t bit = 1U << index;
    const match::Zone& zone = definition.zones[index];
    const bool was_inside = (body.occupied_zones & bit) != 0;
    if (!was_inside && !intersects_path(zone, start, body.position)) {
      continue;
    }
    const bool is_inside = contains_point(zone, body.position, body.segment_hint);
    if (was_inside != is_inside) {
      body.occupied_zones ^= bit;
      (is_inside ? crossing.entered_zones : crossing.left_zones) |= bit;
    }
    if ((!is_inside && !was_inside) ||
        reenters_zone(zone, is_inside ? body.position : start, is_inside ? start : body.position,
                      body.segment_hint)) {
      crossing.entered_zones |= bit;
      crossing.left_zones |= bit;
    }
  }
  return crossing;
}

/// The same for engine version 4, which can skip a zone that is thinner than `kSampleSpacing`.
ZoneCrossing sample_path(const match::Definition& definition, physics::Vector2 start,
                         BodyId body_id, TrackedBody& body) {
  constexpr physics::Fixed kSampleSpacing = physics::kFixedOne / 16;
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
  return {body_id, visited_zones & ~previous_zones, visited_zones & ~body.occupied_zones};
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
    const ZoneCrossing crossing = state.engine.get_version() >= 5
                                      ? follow_path(definition, start, body_id, body)
                                      : sample_path(definition, start, body_id, body);
    if (const uint32_t changed_zones = crossing.entered_zones | crossing.left_zones) {
      update_entry_clocks(body_id, body, changed_zones, state);
      crossings.push_back(crossing);
    }
  }
  return crossings;
}

}  // namespace tickarena::world
