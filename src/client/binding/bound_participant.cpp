#include "client/binding/bound_participant.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "client/binding/command_parser.hpp"
#include "client/protocol/common_messages.hpp"

namespace tickarena::binding {
namespace {

constexpr uint64_t kRenewalIntervalStepCount = 15;
/// A later renewal could follow a scheduled drive. The last one of a Robot still lasts until then.
constexpr uint64_t kRenewalMarginTicks = 24;

/// A motion needs only the pose and the velocity.
protocol::SensorSettings make_motion_sensor() {
  return {.range_max = protocol::kSensorUnitsPerMeter};
}

}  // namespace

uint64_t BoundParticipant::submit_command(Instant now, std::string_view text, double target_tick) {
  ++last_host_id_;
  if (const Result<void> result = start_command(now, text, target_tick); !result) {
    report_refusal(last_host_id_, result.error());
  }
  return last_host_id_;
}

Result<void> BoundParticipant::start_command(Instant now, std::string_view text,
                                             double target_tick) {
  if (!can_send_commands()) {
    return make_error(ErrorCode::kPermissionDenied, "role=spectator cannot send commands");
  }
  if (target_tick < 0 || target_tick > 0x1p53 || target_tick != std::floor(target_tick)) {
    return make_error(ErrorCode::kInvalidArgument, "tick={} must be a non-negative integer",
                      target_tick);
  }
  if (text == "end_repetition") {
    end_repetition();
    report_applied(last_host_id_, {}, view::CommandResult{});
    return {};
  }
  if (const std::optional<Result<MotionRequest>> request = parse_motion(text)) {
    TICKARENA_RETURN_IF_ERROR(*request);
    if (target_tick != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a move starts at once, and cannot be scheduled for tick={}", target_tick);
    }
    end_motion("interrupted");
    end_repetition();
    motion_.emplace(**request);
    motion_host_id_ = last_host_id_;
    ++last_drive_id_;
    has_motion_sensor_ = true;
    if (!has_host_sensor_) {
      apply_sensor(make_motion_sensor());
    }
    update_motion(now);
    return {};
  }
  const Result<world::Command> command = parse_command(text);
  TICKARENA_RETURN_IF_ERROR(command);
  if (const auto* drive = std::get_if<world::DriveCommand>(&*command)) {
    const view::View* view = find_view();
    if (drive->body_id == world::kOwnRover ||
        (view != nullptr && drive->body_id == find_rover(*view))) {
      end_motion("interrupted");
      if (target_tick != 0) {
        scheduled_drive_ticks_[last_host_id_] = static_cast<uint64_t>(target_tick);
      } else {
        repeated_drive_ = is_repeated_drive(text) ? std::optional(*drive) : std::nullopt;
        repeated_step_count_ = view != nullptr ? view->get_step_count() : 0;
        pending_repetition_id_ = last_host_id_;
      }
    }
  }
  return send_command(now, last_host_id_, *command, Tick{static_cast<uint64_t>(target_tick)});
}

size_t BoundParticipant::take_event() {
  if (events_.empty()) {
    return 0;
  }
  const size_t size = output_text(std::move(events_.front()));
  events_.pop_front();
  return size;
}

void BoundParticipant::set_sensor(std::optional<protocol::SensorSettings> settings) {
  has_host_sensor_ = settings.has_value();
  apply_sensor(!settings && motion_ ? make_motion_sensor() : std::move(settings));
}

std::optional<view::Pose> BoundParticipant::find_sensed_pose() {
  const protocol::RoverState* state = find_reading();
  return state != nullptr ? std::optional(view::Pose{state->x, state->y, state->angle})
                          : std::nullopt;
}

void BoundParticipant::add_motion_view() {
  const view::View* view = motion_ ? find_view() : nullptr;
  if (motion_ && view != nullptr) {
    const std::optional<view::Pose> pose = view->find_pose(find_rover(*view));
    motion_tick_ = view->get_header().tick;
    motion_->add_view(motion_tick_, view->get_step_count(),
                      pose ? std::optional(pose->angle) : std::nullopt);
  }
}

void BoundParticipant::renew_drive(Instant now) {
  const view::View* view = repeated_drive_ ? find_view() : nullptr;
  const auto is_imminent = [&](const auto& entry) {
    return view->get_header().tick.value + kRenewalMarginTicks >= entry.second;
  };
  // A count that a new log generation has taken back is due as well.
  if (repeated_drive_ && view != nullptr &&
      std::ranges::none_of(scheduled_drive_ticks_, is_imminent) &&
      view->get_step_count() - repeated_step_count_ >= kRenewalIntervalStepCount) {
    repeated_step_count_ = view->get_step_count();
    // The next renewal replaces a refused one.
    std::ignore = send_command(now, ++last_drive_id_, *repeated_drive_, {});
  }
}

void BoundParticipant::update_repetition(uint64_t id, bool may_be_applied) {
  if (id == pending_repetition_id_) {
    pending_repetition_id_ = 0;
  }
  if (scheduled_drive_ticks_.erase(id) > 0 && may_be_applied && pending_repetition_id_ == 0) {
    end_repetition();
  }
}

void BoundParticipant::update_motion(Instant now) {
  renew_drive(now);
  add_motion_view();
  if (motion_ && find_view() != nullptr) {
    if (const auto drive = motion_->update_motion(find_rover_state())) {
      if (const Result<void> result = send_command(now, ++last_drive_id_, *drive, {}); !result) {
        report_refusal(last_drive_id_, result.error());
      }
    } else if (const auto status = motion_->get_end_status()) {
      end_motion(*status);
    }
  }
  if (!motion_ && std::exchange(has_motion_sensor_, false) && !has_host_sensor_) {
    apply_sensor(std::nullopt);
  }
}

void BoundParticipant::end_motion(std::string_view status) {
  if (motion_) {
    motion_.reset();
    add_event("applied", fmt::format(R"(,"id":{},"tick":{},"status":"{}","value":0)",
                                     motion_host_id_, motion_tick_, status));
  }
}

void BoundParticipant::report_pending(uint64_t id) {
  if (id < kFirstDriveId || is_motion_drive(id)) {
    add_event("pending", fmt::format(R"(,"id":{})", id < kFirstDriveId ? id : motion_host_id_));
  }
}

void BoundParticipant::report_acknowledged(uint64_t id, Tick tick) {
  if (id < kFirstDriveId) {
    add_event("acknowledged", fmt::format(R"(,"id":{},"tick":{})", id, tick));
  } else if (is_motion_drive(id)) {
    // A host that closes waits only until each command is acknowledged, so it abandons a motion.
    add_event("acknowledged", fmt::format(R"(,"id":{},"tick":0)", motion_host_id_));
  }
}

void BoundParticipant::report_applied(uint64_t id, Tick tick,
                                      const std::optional<view::CommandResult>& result) {
  const auto status =
      result ? static_cast<world::CommandStatus>(result->status) : world::CommandStatus::kOk;
  update_repetition(id, /*may_be_applied=*/true);
  if (id < kFirstDriveId) {
    std::string fields = fmt::format(R"(,"id":{},"tick":{})", id, tick);
    if (result) {
      fields += fmt::format(R"(,"status":"{}","value":{})", world::get_status_name(status),
                            result->value);
    }
    add_event("applied", fields);
  } else if (motion_ && id == last_drive_id_) {
    motion_tick_ = tick;
    status == world::CommandStatus::kOk ? motion_->on_drive_applied(tick)
                                        : end_motion(world::get_status_name(status));
  }
}

void BoundParticipant::report_refusal(uint64_t id, const Error& error) {
  update_repetition(id, /*may_be_applied=*/error.code == ErrorCode::kOutcomeUnknown);
  if (id >= kFirstDriveId) {
    if (!motion_ || id != last_drive_id_) {
      return;
    }
    if (protocol::is_retryable(error.code) || error.code == ErrorCode::kTickClosed ||
        error.code == ErrorCode::kSuspended) {
      motion_->on_drive_refused();
      return;
    }
    motion_.reset();
    id = motion_host_id_;
  }
  if (error.code == ErrorCode::kOutcomeUnknown) {
    add_event("unresolved", fmt::format(R"(,"id":{})", id));
  } else {
    add_event("refused", fmt::format(R"(,"id":{},"code":"{}")", id, get_error_name(error.code)),
              error.message);
  }
}

std::string BoundParticipant::format_tick_fields(const view::FrameHeader& header, bool is_snapshot,
                                                 LogGeneration generation, uint64_t step_count) {
  return fmt::format(R"(,"tick":{},"stateHash":"{:016x}","viewHash":"{:016x}","isSnapshot":{},)"
                     R"("generation":{},"stepCount":{})",
                     header.tick, header.state_hash, header.view_hash, is_snapshot, generation,
                     step_count);
}

void BoundParticipant::add_event(std::string_view type, std::string_view fields, ByteView payload) {
  events_.push_back(fmt::format("{{\"type\":\"{}\"{}}}\n", type, fields).append(payload));
}

}  // namespace tickarena::binding
