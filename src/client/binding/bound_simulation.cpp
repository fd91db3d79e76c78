#include "client/binding/bound_simulation.hpp"

#include <cmath>

#include "simulation/sensor/rover_measurement.hpp"

namespace tickarena::binding {
namespace {

/// Runs one tick with `command`, and returns its status.
world::CommandStatus run_command(FrameProducer& producer, const world::Command& command) {
  const Bytes data = world::encode_command(command);
  const world::TickCommand tick_command{BoundSimulation::kParticipantId,
                                        world::requires_teacher(command), data};
  Bytes frame;
  producer.run_tick({&tick_command, 1}, frame);
  const auto& results = producer.get_world().get_events().results;
  return results.empty() ? world::CommandStatus::kOk : results.front().status;
}

Result<void> start_playing(FrameProducer& producer) {
  const auto is_in_phase = [&](match::Phase phase) {
    const auto match = producer.get_world().find_match();
    return match && match->state.scoreboard.status.phase == phase;
  };
  const auto run_countdown = [&] {
    for (Bytes frame; is_in_phase(match::Phase::kCountdown);) {
      producer.run_tick({}, frame);
    }
  };
  // The scene of a fork may be paused, and within a round.
  if (producer.get_world().get_controls().is_paused) {
    run_command(producer, world::SetPausedCommand{false});
  }
  run_countdown();
  if (is_in_phase(match::Phase::kRunning)) {
    run_command(producer, world::EndRoundCommand{});
  }
  if (const auto status = run_command(producer, world::ClaimRoverCommand{});
      status != world::CommandStatus::kOk) {
    return make_error(ErrorCode::kInvalidArgument, "claim_rover failed with {} in this scene",
                      world::get_status_name(status));
  }
  if (producer.get_world().find_match()) {
    run_command(producer, world::StartRoundCommand{});
    run_countdown();
  }
  return {};
}

}  // namespace

Result<void> BoundSimulation::load_scene(ByteView scene, double delay_ticks, bool claims_rover) {
  if (delay_ticks < 1 || delay_ticks > kDelayTicksMax || delay_ticks != std::floor(delay_ticks)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "input_delay_ticks={} must be an integer from 1 to {}", delay_ticks,
                      kDelayTicksMax);
  }
  Result<FrameProducer> producer = FrameProducer::create(scene);
  TICKARENA_RETURN_IF_ERROR(producer);
  if (claims_rover) {
    TICKARENA_RETURN_IF_ERROR(start_playing(*producer));
  }
  delay_ticks_ = static_cast<uint64_t>(delay_ticks);
  initial_producer_ = std::make_unique<FrameProducer>(*producer);
  producer_ = std::make_unique<FrameProducer>(std::move(*producer));
  step_counter_.add_update(generation_, producer_->get_view().get_step_count());
  return {};
}

void BoundSimulation::reset_world() {
  end_motion("interrupted");
  end_repetition();
  for (const auto& [position, command] : std::exchange(commands_, {})) {
    report_refusal(command.id, {ErrorCode::kTickClosed, "the simulation was reset"});
  }
  producer_ = std::make_unique<FrameProducer>(*initial_producer_);
  reading_.reset();
  ++generation_.value;
  is_after_reset_ = true;
  step_counter_.add_update(generation_, producer_->get_view().get_step_count());
}

void BoundSimulation::run_tick() {
  const Tick tick = producer_->get_world().get_tick().next();
  const auto end = commands_.upper_bound({tick, true});
  std::vector<world::TickCommand> tick_commands;
  for (auto entry = commands_.begin(); entry != end; ++entry) {
    tick_commands.push_back({kParticipantId, entry->second.is_teacher, entry->second.data});
  }
  producer_->run_tick(tick_commands, frame_);
  reading_.reset();
  is_after_reset_ = false;
  step_counter_.add_update(generation_, producer_->get_view().get_step_count());

  const auto& results = producer_->get_world().get_events().results;
  auto result = results.begin();
  for (uint32_t index = 0; index < tick_commands.size(); ++index) {
    view::CommandResult outcome;
    if (result != results.end() && result->index == index) {
      outcome = {index, static_cast<uint8_t>(result->status), result->value};
      ++result;
    }
    report_applied(commands_.extract(commands_.begin()).mapped().id, tick, outcome);
  }
  update_motion({});
}

Bytes BoundSimulation::format_tick_event() const {
  const view::FrameHeader& header = producer_->get_view().get_header();
  return fmt::format(
      R"({{"type":"tick"{}}})",
      format_tick_fields(header, is_after_reset_, generation_, step_counter_.get_step_count()));
}

BodyId BoundSimulation::find_rover(const view::View& /*view*/) {
  return producer_->get_world().get_ownership().rovers.get_value(kParticipantId);
}

Result<void> BoundSimulation::send_command(Instant /*now*/, uint64_t id,
                                           const world::Command& command, Tick target_tick) {
  const Tick tick = producer_->get_world().get_tick();
  const Tick earliest_tick{tick.value + delay_ticks_};
  if (target_tick != Tick{} && target_tick < earliest_tick) {
    return make_error(ErrorCode::kTickClosed, "tick={} precedes the earliest possible tick, {}",
                      target_tick, earliest_tick);
  }
  if (target_tick.value > tick.value + kDelayTicksMax) {
    return make_error(ErrorCode::kInvalidArgument, "tick={} is more than {} ticks after tick {}",
                      target_tick, kDelayTicksMax, tick);
  }
  if (commands_.size() == kQueuedCommandCountMax) {
    return make_error(ErrorCode::kLimitExceeded, "{} commands are waiting for step()",
                      kQueuedCommandCountMax);
  }
  commands_.emplace(
      std::pair(std::max(target_tick, earliest_tick), target_tick == Tick{}),
      QueuedCommand{id, world::requires_teacher(command), world::encode_command(command)});
  return {};
}

void BoundSimulation::apply_sensor(std::optional<protocol::SensorSettings> settings) {
  sensor_ = std::move(settings);
  reading_.reset();
}

const protocol::RoverState* BoundSimulation::find_rover_state() {
  if (sensor_ && !reading_) {
    reading_ = measure_rover(producer_->get_world(), kParticipantId, *sensor_);
  }
  return reading_ && reading_->rover_id != BodyId{} ? &*reading_ : nullptr;
}

}  // namespace tickarena::binding
