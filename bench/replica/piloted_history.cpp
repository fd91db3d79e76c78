#include "replica_bench/piloted_history.hpp"

#include <vector>

#include "bench/rover_pilot.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::bench {

pb::HistoryPage generate_piloted_history(const Bytes& scene, uint32_t rover_count,
                                         uint32_t tick_count, uint64_t seed) {
  constexpr uint32_t kCommandIntervalTicks = 6;
  const ArenaGroup group{.command_mix = {98, 0.8, 0.4, 0.8}};
  std::vector<RoverPilot> pilots;
  pilots.reserve(rover_count);
  for (uint32_t index = 0; index < rover_count; ++index) {
    pilots.emplace_back(group, kTicksPerSecond / kCommandIntervalTicks, seed << 32 | index);
  }
  pb::HistoryPage history;
  history.set_scene(scene);
  history.set_first_tick(1);
  history.set_tick_count(tick_count);
  FrameProducer producer = FrameProducer::create(scene).value();
  std::vector<world::TickCommand> commands;
  Bytes frame;
  for (uint32_t tick = 1; tick <= tick_count; ++tick) {
    pb::LoggedTick& logged_tick = *history.add_ticks();
    logged_tick.set_tick(tick);
    for (uint32_t index = 0; index < rover_count; ++index) {
      if (tick == 1 || (tick + index + seed) % kCommandIntervalTicks == 0) {
        pb::LoggedCommand& command = *logged_tick.add_commands();
        command.set_participant_id(index + 1);
        command.set_data(
            world::encode_command(tick == 1 ? world::ClaimRoverCommand{}
                                            : pilots[index].make_command(&producer.get_view())));
      }
    }
    convert_commands(logged_tick.commands(), commands);
    producer.run_tick(commands, frame);
    history.add_state_hashes(producer.get_world().get_hash());
    for (const world::CommandResult& result : producer.get_world().get_events().results) {
      const world::TickCommand& command = commands[result.index];
      pilots[command.sender.value - 1].add_result(
          static_cast<uint8_t>(command.data.front()),
          {result.index, static_cast<uint8_t>(result.status), result.value});
    }
  }
  return history;
}

}  // namespace tickarena::bench
