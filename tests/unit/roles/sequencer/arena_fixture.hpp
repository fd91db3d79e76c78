#pragma once

#include <array>

#include "sequencer_fixture.hpp"

namespace tickarena {

inline constexpr std::array<NodeId, 3> kSequencerIds{{{1}, {2}, {3}}};

class Arenas : public SequencerFixture {
 protected:
  Arenas() {
    options = {
        .segment_tick_count = 30, .checkpoint_interval_ticks = 60, .hibernation_delay_ticks = 30};
    log_options.snapshot_interval_bytes = 2048;
    log_options.retained_entry_bytes = 512;
  }

  /// Saves 60 commands, lets the arena hibernate, and returns the commands.
  std::vector<ExportedCommand> run_lesson() {
    for (const auto& [node_id, simulator] : simulators) {
      simulator->is_idle = true;
    }
    const auto& handle = open_session({});
    submit_commands(handle, 1, 60);
    get_gateway().close_session(handle);
    simulation.run_for(3s);
    EXPECT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
    return get_acknowledged_commands(handle);
  }

  pb::ArenaResponse delete_arena() {
    pb::ArenaRequest request;
    request.mutable_deletion()->set_arena_id(arena_id.value);
    return call_leader(request);
  }

  size_t count_arena_files(NodeId node_id) {
    return count_files(node_id, fmt::format("/{}.", arena_id));
  }
};

class Experiments : public Arenas {
 protected:
  pb::ArenaResponse save_experiment(const std::string& name, uint64_t first_tick,
                                    uint64_t last_tick) {
    pb::ArenaRequest request;
    request.mutable_save_experiment()->set_arena_id(arena_id.value);
    request.mutable_save_experiment()->set_start_frame("frame");
    pb::Experiment& experiment = *request.mutable_save_experiment()->mutable_experiment();
    experiment.set_name(name);
    experiment.set_first_tick(first_tick);
    experiment.set_last_tick(last_tick);
    return call_leader(request);
  }

  pb::ArenaResponse delete_experiment(uint64_t experiment_id) {
    pb::ArenaRequest request;
    request.mutable_delete_experiment()->set_arena_id(arena_id.value);
    request.mutable_delete_experiment()->set_experiment_id(experiment_id);
    return call_leader(request);
  }

  pb::ExperimentList list_experiments() {
    pb::ArenaRequest request;
    request.mutable_list_experiments()->set_arena_id(arena_id.value);
    return call_leader(request).experiment_list();
  }
};

}  // namespace tickarena
