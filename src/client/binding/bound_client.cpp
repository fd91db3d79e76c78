#include "client/binding/bound_client.hpp"

#include <algorithm>
#include <cmath>

#include "client/binding/command_parser.hpp"

namespace tickarena::binding {

BoundClient::BoundClient(client::ArenaClientOptions options)
    : core_({&sockets_.front(), &sockets_.back()}, std::move(options), *this) {}

Instant BoundClient::poll(Instant now) {
  const Instant deadline = core_.poll(now);
  if (core_.take_rejoin_request()) {
    add_event("rejoin", "");
  }
  return deadline;
}

uint64_t BoundClient::submit_command(Instant now, std::string_view text, double target_tick) {
  const uint64_t host_id = ++last_host_id_;
  if (const auto id = submit_to_core(now, text, target_tick)) {
    host_ids_[*id] = host_id;
  } else {
    add_refusal(host_id, id.error());
  }
  return host_id;
}

Result<client::CommandId> BoundClient::submit_to_core(Instant now, std::string_view text,
                                                      double target_tick) {
  client::CommandSession* commands = core_.get_command_session();
  if (commands == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "role=spectator cannot send commands");
  }
  if (target_tick < 0 || target_tick > 0x1p53 || target_tick != std::floor(target_tick)) {
    return make_error(ErrorCode::kInvalidArgument, "tick={} must be a non-negative integer",
                      target_tick);
  }
  const auto command = parse_command(text);
  TICKARENA_RETURN_IF_ERROR(command);
  return commands->submit_command(now, world::encode_command(*command),
                                  Tick{static_cast<uint64_t>(target_tick)});
}

BodyId BoundClient::find_rover(const view::View& view) {
  const client::CommandSession* commands = core_.get_command_session();
  // Each log generation numbers its participants and bodies independently.
  if (commands == nullptr || commands->get_participant_id() == ParticipantId{} ||
      commands->get_generation() != get_view_session().get_generation()) {
    return {};
  }
  const auto is_own_rover = [&](const view::Body& body) {
    return body.kind == view::BodyKind::kRover && body.owner == commands->get_participant_id();
  };
  if (const view::Body* rover = view.find_body(rover_id_);
      rover == nullptr || !is_own_rover(*rover)) {
    rover_id_ = {};
    view.visit_bodies([&](const view::Body& body, const view::Pose& /*pose*/) {
      if (is_own_rover(body)) {
        rover_id_ = body.id;
      }
    });
  }
  return rover_id_;
}

size_t BoundClient::take_event() {
  if (events_.empty()) {
    return 0;
  }
  const size_t size = output_text(std::move(events_.front()));
  events_.pop_front();
  return size;
}

void BoundClient::on_epoch_opened(const protocol::EpochOpened& opened) {
  add_event("participant", fmt::format(R"(,"participantId":{})", opened.participant_id));
}

void BoundClient::on_command_pending(client::CommandId id) {
  add_event("pending", fmt::format(R"(,"id":{})", host_ids_[id]));
}

void BoundClient::on_command_acknowledged(client::CommandId id,
                                          const protocol::Acknowledgement& acknowledgement) {
  add_event("acknowledged",
            fmt::format(R"(,"id":{},"tick":{})", host_ids_[id], acknowledgement.command.tick));
}

void BoundClient::on_command_refused(client::CommandId id, const Error& error) {
  if (error.code == ErrorCode::kOutcomeUnknown) {
    add_event("unresolved", fmt::format(R"(,"id":{})", take_host_id(id)));
  } else {
    add_refusal(take_host_id(id), error);
  }
}

void BoundClient::on_command_applied(const client::AppliedCommand& command) {
  if (command.may_be_abandoned) {
    on_command_refused(command.id, {ErrorCode::kOutcomeUnknown, ""});
    return;
  }
  std::string fields = fmt::format(R"(,"id":{},"tick":{})", take_host_id(command.id), command.tick);
  if (command.result) {
    const auto status = static_cast<world::CommandStatus>(command.result->status);
    fields += fmt::format(R"(,"status":"{}","value":{})", world::get_status_name(status),
                          command.result->value);
  }
  add_event("applied", fields);
}

void BoundClient::add_failure(const Error& error) {
  add_event("failed", fmt::format(R"(,"code":"{}")", get_error_name(error.code)), error.message);
}

void BoundClient::on_view_update(const client::ViewUpdate& update) {
  const view::View& view = *get_view_session().get_view();
  step_counter_.add_update(update.generation, view.get_step_count());
  add_event("tick",
            fmt::format(R"(,"tick":{},"stateHash":"{:016x}","viewHash":"{:016x}","isSnapshot":{},)"
                        R"("generation":{},"stepCount":{})",
                        update.header.tick, update.header.state_hash, update.header.view_hash,
                        update.snapshot_reason.has_value(), update.generation,
                        step_counter_.get_step_count()));
}

void BoundClient::on_view_status(client::ViewStatus /*status*/) {
  add_event("status", "");
  if (const auto& failure = get_view_session().get_failure()) {
    add_failure(*failure);
  }
}

uint64_t BoundClient::take_host_id(client::CommandId id) {
  const uint64_t host_id = host_ids_[id];
  host_ids_.erase(id);
  return host_id;
}

void BoundClient::add_refusal(uint64_t host_id, const Error& error) {
  add_event("refused", fmt::format(R"(,"id":{},"code":"{}")", host_id, get_error_name(error.code)),
            error.message);
}

void BoundClient::add_event(std::string_view type, std::string_view fields, ByteView payload) {
  events_.push_back(fmt::format("{{\"type\":\"{}\"{}}}\n", type, fields).append(payload));
}

}  // namespace tickarena::binding
