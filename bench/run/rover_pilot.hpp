#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/random.hpp"
#include "bench/workload.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/view/view.hpp"

namespace tickarena::bench {

/// Chooses one student's commands from the group's mix, and steers its rover by what a view shows.
class RoverPilot {
 public:
  RoverPilot(const ArenaGroup& group, double commands_per_s, uint64_t seed);

  /// `view` may be null.
  [[nodiscard]] world::Command make_command(const view::View* view);
  /// Learns the ids of the rover and of spawned bodies. `command_type` is the command's `kType`.
  void add_result(uint8_t command_type, const view::CommandResult& result);

  [[nodiscard]] bool has_rover() const { return rover_id_.value != 0; }

 private:
  /// In SI units.
  struct Motion {
    double x = 0;
    double y = 0;
    double angle = 0;
  };

  void observe_rover(const view::View& view);
  double choose_heading();
  world::ForceCommand make_force_command();
  world::SpawnCommand make_spawn_command();
  CommandKind draw_command_kind();
  /// Swaps a `joint` or `remove` that has no body to act on with a later `spawn`.
  CommandKind make_feasible(CommandKind kind);

  const ArenaGroup& group_;
  double commands_per_s_;
  Random random_;
  double speed_;
  /// kWander: the direction of travel. kConverge: its offset from the direction of the center.
  double heading_;
  BodyId rover_id_;
  /// Oldest first.
  std::deque<BodyId> owned_bodies_;
  std::vector<CommandKind> deferred_kinds_;
  std::optional<Tick> observed_tick_;
  Motion pose_;
  Motion velocity_;
  Motion bounds_min_;
  Motion bounds_max_;
};

}  // namespace tickarena::bench
