#include "client/binding/bound_client.hpp"

#include "simulation/world/match_sections.hpp"

namespace tickarena::binding {

BoundClient::BoundClient(client::ArenaClientOptions options)
    : core_({&sockets_.front(), &sockets_.back()}, std::move(options), *this) {}

Instant BoundClient::poll(Instant now) {
  update_motion(now);
  return_to_round(now);
  const Instant deadline = core_.poll(now);
  if (core_.take_rejoin_request()) {
    add_event("rejoin", "");
  }
  if (const std::optional<Tick> tick = std::exchange(arrived_tick_, {})) {
    input_scheduler_.record_frame(now, *tick);
  }
  if (input_scheduler_.take_due_deadline(now)) {
    add_event("deadline", "");
  }
  return std::min(deadline, input_scheduler_.get_deadline());
}

Result<void> BoundClient::send_command(Instant now, uint64_t id, const world::Command& command,
                                       Tick target_tick) {
  return core_.get_command_session()
      ->submit_command(now, world::encode_command(command), target_tick)
      .map([&](client::CommandId core_id) {
        host_ids_[core_id] = id;
        if (target_tick == Tick{}) {
          input_scheduler_.record_command(now, id);
        }
      });
}

void BoundClient::return_to_round(Instant now) {
  const view::View* view = find_view();
  if (view == nullptr || claim_id_ ||
      std::exchange(handled_extension_hash_, view->get_extension_hash()) ==
          view->get_extension_hash() ||
      view->get_extension(view::ExtensionId{match::kDefinitionSectionId}).empty()) {
    return;
  }
  const BodyId rover_id = find_rover(*view);
  if (rover_id == BodyId{} || rover_id == handled_rover_id_) {
    return;
  }
  client::CommandSession& commands = *core_.get_command_session();
  const std::optional<match::ViewedMatch> match = world::decode_match(*view);
  const match::Player* player =
      match ? match->scoreboard.find_player(commands.get_participant_id()) : nullptr;
  if (player == nullptr || player->status != match::PlayerStatus::kWaiting) {
    handled_rover_id_ = rover_id;
  } else if (const match::Phase phase = match->scoreboard.status.phase;
             phase == match::Phase::kRunning || match->definition.get_permissions(phase).can_join) {
    if (const auto id =
            commands.submit_command(now, world::encode_command(world::ClaimRoverCommand{}), {})) {
      claim_id_ = *id;
      handled_rover_id_ = rover_id;
    }
  }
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

void BoundClient::on_epoch_opened(const protocol::EpochOpened& opened) {
  handled_extension_hash_ = 0;
  add_event("participant", fmt::format(R"(,"participantId":{})", opened.participant_id));
}

void BoundClient::on_command_pending(client::CommandId id) {
  if (id != claim_id_) {
    report_pending(host_ids_[id]);
  }
}

void BoundClient::on_command_acknowledged(client::CommandId id,
                                          const protocol::Acknowledgement& acknowledgement) {
  if (id == claim_id_) {
    return;
  }
  input_scheduler_.record_acknowledgement(host_ids_[id], acknowledgement.command.tick);
  report_acknowledged(host_ids_[id], acknowledgement.command.tick);
}

void BoundClient::on_command_refused(client::CommandId id, const Error& error) {
  if (id == claim_id_) {
    claim_id_.reset();
    handled_rover_id_ = {};
    return;
  }
  report_refusal(take_host_id(id), error);
}

void BoundClient::on_command_applied(const client::AppliedCommand& command) {
  if (command.may_be_abandoned) {
    on_command_refused(command.id, {ErrorCode::kOutcomeUnknown, ""});
  } else if (command.id == claim_id_) {
    claim_id_.reset();
  } else {
    report_applied(take_host_id(command.id), command.tick, command.result);
  }
}

void BoundClient::add_failure(const Error& error) {
  add_event("failed", fmt::format(R"(,"code":"{}")", get_error_name(error.code)), error.message);
}

void BoundClient::on_view_update(const client::ViewUpdate& update) {
  const view::View& view = *get_view_session().get_view();
  arrived_tick_ = update.header.tick;
  step_counter_.add_update(update.generation, view.get_step_count());
  add_event("tick", format_tick_fields(update.header, update.snapshot_reason.has_value(),
                                       update.generation, step_counter_.get_step_count()));
  // A new generation may have taken the world back.
  if (std::exchange(generation_, update.generation) != update.generation) {
    end_motion("interrupted");
  }
  add_motion_view();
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

}  // namespace tickarena::binding
