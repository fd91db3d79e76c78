#include "team_event.hpp"

#include "base/random.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::bench {
namespace {

using physics::to_fixed;

constexpr uint32_t kTeamSize = 150;
constexpr uint32_t kCommandIntervalTicks = 6;

world::Scene make_team_event_scene() {
  world::Scene scene =
      scene::compile_scene(R"({"kind": "team_event", "match": {"countdown_s": 0}})")
          .and_then(world::decode_scene)
          .value();
  match::Definition& definition = scene.match.value();
  scene.rovers.start_poses.clear();
  for (uint32_t team_index = 0; team_index < 2; ++team_index) {
    definition.teams[team_index].first_start_index = team_index * kTeamSize;
    definition.teams[team_index].start_count = kTeamSize;
    const double direction = team_index == 0 ? -1 : 1;
    for (uint32_t index = 0; index < kTeamSize; ++index) {
      const uint32_t column = index / 15;
      scene.rovers.start_poses.push_back(
          {to_fixed(direction * (7 + 2.5 * column), 2.5 * (index % 15) - 17.5), team_index << 31});
    }
    match::Rule& rule = definition.rules[team_index];
    rule.actions.resize(1);
    for (physics::Vector2& point : definition.zones[rule.zone_index].points) {
      point.x -= to_fixed(direction * 32);
    }
  }
  return scene;
}

}  // namespace

pb::HistoryPage generate_team_event(bool has_match, uint32_t tick_count) {
  world::Scene scene = make_team_event_scene();
  if (!has_match) {
    scene.match.reset();
  }
  pb::HistoryPage history;
  history.set_scene(world::encode_scene(scene));
  Random random(1);
  for (uint32_t tick = 1; tick <= tick_count; ++tick) {
    pb::LoggedTick& logged_tick = *history.add_ticks();
    logged_tick.set_tick(tick);
    const auto add_command = [&](uint32_t sender, const world::Command& command) {
      pb::LoggedCommand& logged_command = *logged_tick.add_commands();
      logged_command.set_participant_id(sender);
      logged_command.set_is_teacher(world::requires_teacher(command));
      logged_command.set_data(world::encode_command(command));
    };
    for (uint32_t index = 0; index < 2 * kTeamSize; ++index) {
      if (tick == 1) {
        const auto team = static_cast<uint8_t>(1 + index / kTeamSize);
        add_command(index + 1, has_match ? world::Command(world::ClaimTeamRoverCommand{team})
                                         : world::ClaimRoverCommand{});
      } else if ((tick + index) % kCommandIntervalTicks == 0) {
        const double turn = 2 * random.draw_fraction() - 1;
        add_command(index + 1, world::DriveCommand{world::kOwnRover, to_fixed(2 - turn),
                                                   to_fixed(2 + turn), kCommandIntervalTicks});
      }
    }
    if (tick == 1) {
      add_command(2 * kTeamSize + 1,
                  has_match ? world::Command(world::StartRoundCommand{}) : world::ResetCommand{});
    }
  }
  return history;
}

}  // namespace tickarena::bench
