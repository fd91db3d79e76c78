#include "dst/participant.hpp"

#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/world/match_sections.hpp"

namespace tickarena::dst {
namespace {

world::Command draw_referee_command(Random& random) {
  const auto team = static_cast<uint8_t>(1 + random.draw_below(2));
  const uint64_t choice = random.draw_below(10);
  if (choice < 6) {
    return world::StartRoundCommand{};
  }
  if (choice < 9) {
    return world::AdjustScoreCommand{.team = team, .amount = 1};
  }
  return world::EndRoundCommand{};
}

}  // namespace

Participant::Participant(Simulation& simulation, ArenaRecord& record, ParticipantOptions options)
    : simulation_(simulation),
      record_(record),
      options_(std::move(options)),
      machine_(simulation.add_machine(options_.name)) {}

void Participant::start() {
  if (client_ != nullptr) {
    return;
  }
  has_sent_command_ = false;
  viewer_index_ = record_.viewers.size();
  record_.viewers.push_back({.name = options_.name});
  auto client_options = make_client_options(options_.join, simulation_.get_random().draw());
  if (client_options.commands) {
    client_options.commands->checkpoint = checkpoint_;
  }
  Environment& environment = machine_.start_process();
  if (options_.uses_gateways) {
    gateway_client_ = &machine_.emplace<GatewayClient>(
        environment,
        client::SessionOptions{.urls = options_.join.gateway_urls,
                               .token = options_.join.token,
                               .seed = simulation_.get_random().draw()},
        std::exchange(client_options.commands, std::nullopt).value(),
        static_cast<client::CommandObserver&>(*this));
    result_matcher_.emplace();
  }
  auto& host = machine_.emplace<ClientHost>(environment);
  client_ = &machine_.emplace<NativeClient>(host, std::move(client_options),
                                            static_cast<client::ArenaObserver&>(*this));
}

void Participant::stop() {
  if (client_ == nullptr) {
    return;
  }
  if (const client::CommandSession* session = get_command_session()) {
    checkpoint_ = session->save_checkpoint();
  }
  // A command that is not in the checkpoint is known not to be saved, and ends with its client.
  for (const auto& [id, index] : command_indexes_) {
    CommandRecord& command = record_.commands[index];
    const bool is_in_checkpoint =
        command.session_id != checkpoint_->session_id ||
        (!command.copies.empty() &&
         checkpoint_->unresolved_commands.contains(command.copies.back().sequence));
    if (command.acknowledgements.empty() && command.refusals.empty() && !is_in_checkpoint) {
      command.refusals.push_back(ErrorCode::kUnavailable);
      command.outcome_time = simulation_.get_time();
    }
  }
  machine_.kill_process();
  client_ = nullptr;
  gateway_client_ = nullptr;
}

const client::CommandSession* Participant::get_command_session() const {
  return options_.uses_gateways ? gateway_client_->get_command_session()
                                : client_->get_command_session();
}

void Participant::open_sessions(int session_count) {
  if (options_.join.role != Role::kSpectator && inactive_sessions_.empty()) {
    new_session_count_ = session_count;
  }
}

void Participant::switch_session() {
  const bool is_resolved = get_command_session()->get_unresolved_count() == 0;
  if (new_session_count_ > 0 && has_sent_command_) {
    --new_session_count_;
    stop();
    if (!checkpoint_->unresolved_commands.empty()) {
      inactive_sessions_.push_back(*checkpoint_);
    }
    checkpoint_.reset();
    start();
  } else if (new_session_count_ > 0 && is_resolved) {
    send_command();
  } else if (new_session_count_ == 0 && is_resolved) {
    stop();
    checkpoint_ = inactive_sessions_.back();
    inactive_sessions_.pop_back();
    start();
  }
}

void Participant::set_view_reading(bool is_reading) {
  if (client_ != nullptr) {
    client_->set_view_reading(is_reading);
  }
}

void Participant::advance() {
  if (client_ == nullptr || machine_.is_paused()) {
    return;
  }
  const Instant now = simulation_.get_time();
  if (client_->get_view_status() == client::ViewStatus::kLive) {
    const view::FrameHeader& header = *client_->get_view_session().get_header();
    get_viewer_record().live_samples.push_back({now, header});
    record_.live_tick = header.tick;
  }
  if (new_session_count_ > 0 || !inactive_sessions_.empty()) {
    switch_session();
  } else if (is_sending_ && get_command_session() != nullptr && now >= next_command_time_) {
    const Duration interval(static_cast<int64_t>(1e9 / options_.commands_per_s));
    next_command_time_ = std::max(next_command_time_, now - interval) + interval;
    send_command();
  }
}

void Participant::send_command() {
  Random& random = simulation_.get_random();
  Tick target_tick;
  if (const auto& header = client_->get_view_session().get_header();
      header && random.draw_below(10) == 0) {
    target_tick = {header->tick.value + 1 + random.draw_below(limits::kScheduleAheadTicksMax)};
  }
  record_.commands.push_back({.session_id = get_command_session()->get_session_id(),
                              .payload = draw_payload(),
                              .target_tick = target_tick,
                              .is_within_rate_limit = options_.is_within_rate_limit,
                              .submission_time = simulation_.get_time()});
  const Bytes& payload = record_.commands.back().payload;
  const auto id = options_.uses_gateways ? gateway_client_->submit_command(payload, target_tick)
                                         : client_->submit_command(payload, target_tick);
  if (id) {
    command_indexes_[{record_.commands.back().session_id, *id}] = record_.commands.size() - 1;
  } else {
    record_.commands.back().refusals.push_back(id.error().code);
  }
  machine_.request_poll();
}

Bytes Participant::draw_payload() {
  Random& random = simulation_.get_random();
  const auto draw_value = [&](double limit) { return (2 * random.draw_fraction() - 1) * limit; };
  const auto draw_body_id = [&] {
    return BodyId{created_ids_[random.draw_below(created_ids_.size())]};
  };
  if (options_.join.role == Role::kTeacher) {
    return world::encode_command(draw_referee_command(random));
  }
  const uint64_t choice = random.draw_below(100);
  if (created_ids_.empty() || choice < 3) {
    return world::encode_command(world::ClaimRoverCommand{});
  }
  if (choice < 9) {
    return world::encode_command(world::SpawnCommand{
        {.shape = physics::make_box(physics::to_fixed(0.3), physics::to_fixed(0.2)),
         .position = {physics::to_fixed(draw_value(2)), physics::to_fixed(2 + draw_value(1))}}});
  }
  if (choice < 13) {
    return world::encode_command(world::JointCommand{
        {.body_a = draw_body_id(), .body_b = draw_body_id(), .length = physics::to_fixed(1)}});
  }
  if (choice < 19) {
    return world::encode_command(world::RemoveBodyCommand{draw_body_id()});
  }
  if (record_.has_match && choice >= 90) {
    return world::encode_command(world::SetGripperCommand{choice < 97});
  }
  if (choice < 21) {
    return "not a command";
  }
  return world::encode_command(world::ForceCommand{
      .force = {physics::to_force(draw_value(200)), physics::to_force(draw_value(200))},
      .duration_ticks = static_cast<uint8_t>(1 + random.draw_below(10))});
}

std::optional<std::string> Participant::find_progress_obstacle(Instant start_time) const {
  if (client_->get_view_status() != client::ViewStatus::kLive) {
    return fmt::format("the view of {} is {}", options_.name,
                       get_status_name(client_->get_view_status()));
  }
  if (get_command_session() != nullptr && newest_acknowledged_send_time_ < start_time) {
    return fmt::format("{} got no acknowledgement", options_.name);
  }
  return std::nullopt;
}

bool Participant::has_unresolved_commands() const {
  const client::CommandSession* session = get_command_session();
  return session != nullptr && (session->get_unresolved_count() > 0 || new_session_count_ > 0 ||
                                !inactive_sessions_.empty());
}

CommandRecord& Participant::get_command_record(client::CommandId id) {
  // submit_command() reports the first copy before it returns the id.
  const std::pair key(get_command_session()->get_session_id(), id);
  return record_
      .commands[command_indexes_.try_emplace(key, record_.commands.size() - 1).first->second];
}

void Participant::on_command_sent(client::CommandId id, const protocol::SubmitCommand& message) {
  get_command_record(id).copies.push_back({message.sequence, simulation_.get_time(),
                                           message.expiry_tick,
                                           get_command_session()->get_epoch()});
  has_sent_command_ = true;
}

void Participant::on_command_acknowledged(client::CommandId id,
                                          const protocol::Acknowledgement& acknowledgement) {
  CommandRecord& command = get_command_record(id);
  command.acknowledgements.push_back(acknowledgement.command);
  command.outcome_time = simulation_.get_time();
  for (Instant* time : {&newest_acknowledged_send_time_, &record_.newest_acknowledged_send_time}) {
    *time = std::max(*time, command.copies.back().time);
  }
  if (command.target_tick == Tick{}) {
    record_.commit_times.try_emplace(acknowledgement.command.tick, simulation_.get_time());
  }
  if (result_matcher_) {
    report_applied_commands(result_matcher_->add_acknowledgement(
        id, acknowledgement.command, get_command_session()->get_generation()));
  }
}

void Participant::on_command_refused(client::CommandId id, const Error& error) {
  spdlog::debug("command {} was refused: {}", id, error.message);
  CommandRecord& command = get_command_record(id);
  command.refusals.push_back(error.code);
  command.outcome_time = simulation_.get_time();
}

void Participant::on_command_applied(const client::AppliedCommand& command) {
  if (command.result && command.result->value != 0) {
    created_ids_.push_back(command.result->value);
  }
}

void Participant::report_applied_commands(const std::vector<client::AppliedCommand>& commands) {
  for (const client::AppliedCommand& command : commands) {
    on_command_applied(command);
  }
}

void Participant::on_view_update(const client::ViewUpdate& update) {
  get_viewer_record().updates.push_back({simulation_.get_time(), update.header,
                                         update.snapshot_reason.has_value(),
                                         hash_bytes(update.payload), update.generation});
  if (!update.snapshot_reason) {
    get_viewer_record().updates.back().command_count =
        view::parse_frame_commands(update.payload).value().command_count;
  }
  if (record_.has_match) {
    const auto match = world::decode_match(*client_->get_view_session().get_view());
    get_viewer_record().updates.back().scoreboard_hash =
        match ? match->scoreboard.compute_hash() : 0;
  }
  record_.commit_times.try_emplace(update.header.tick, simulation_.get_time());
  if (result_matcher_) {
    report_applied_commands(
        result_matcher_->add_update(update, get_command_session()->get_unresolved_count() > 0));
  }
}

void Participant::on_view_error(const Error& error) {
  get_viewer_record().errors.push_back(error);
}

}  // namespace tickarena::dst
