#pragma once

#include <map>

#include "client/binding/bound_participant.hpp"
#include "client/core/step_counter.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::binding {

/// The world and the view of a replica, with one participant and without a cluster. The participant
/// is a student who may also send the teacher's commands.
class BoundSimulation final : public BoundParticipant {
 public:
  static constexpr ParticipantId kParticipantId{1};
  /// A further command is refused with kLimitExceeded.
  static constexpr size_t kQueuedCommandCountMax = 4096;
  /// The maximum of a command's delay, as in a live arena.
  static constexpr uint32_t kDelayTicksMax = 2 * kTicksPerSecond;

  /// Precedes all other calls. A command is applied `delay_ticks` after the view's tick.
  /// `claims_rover` makes each reset run until there is a rover and a match's round has started.
  Result<void> load_scene(ByteView scene, double delay_ticks, bool claims_rover);
  /// Returns to the state after load_scene(), as a new generation. Queued commands are refused.
  void reset_world();
  void run_tick();
  [[nodiscard]] const world::World& get_world() const { return producer_->get_world(); }
  /// Returns the JSON of the event `tick` of binding.hpp, which a simulation does not queue.
  [[nodiscard]] Bytes format_tick_event() const;

  const view::View* find_view() override { return producer_ ? &producer_->get_view() : nullptr; }
  BodyId find_rover(const view::View& view) override;
  bool can_send_commands() override { return true; }

 private:
  struct QueuedCommand {
    uint64_t id = 0;
    bool is_teacher = false;
    Bytes data;
  };

  Result<void> send_command(Instant now, uint64_t id, const world::Command& command,
                            Tick target_tick) override;
  void apply_sensor(std::optional<protocol::SensorSettings> settings) override;
  const protocol::RoverState* find_rover_state() override;

  std::unique_ptr<FrameProducer> initial_producer_;
  std::unique_ptr<FrameProducer> producer_;
  uint64_t delay_ticks_ = 1;
  LogGeneration generation_;
  bool is_after_reset_ = true;
  client::StepCounter step_counter_;
  /// By tick, and by whether they are unscheduled: as in a live arena, a tick's scheduled commands
  /// come first. Equal ones are in the order of their submission.
  std::multimap<std::pair<Tick, bool>, QueuedCommand> commands_;
  Bytes frame_;
  std::optional<protocol::SensorSettings> sensor_;
  /// Computed on demand, once per tick.
  std::optional<protocol::RoverState> reading_;
};

}  // namespace tickarena::binding
