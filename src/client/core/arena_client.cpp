#include "client/core/arena_client.hpp"

#include <utility>

namespace tickarena::client {
namespace {

/// Spectators outnumber students a hundred to one and return after them.
constexpr Duration kSpectatorReconnectDelay = 100ms;
constexpr Duration kSpectatorReconnectSpread = 900ms;
/// A spectator that leaves a router's backlog in a surge only queues again at the end of another.
constexpr Duration kSpectatorConnectTimeout = 4s;
/// A mass departure from a router that is merely overloaded would overload the next one too.
constexpr Duration kSpectatorProbeTimeout = 750ms;

}  // namespace

ArenaClientOptions make_client_options(const std::string& token, bool sends_commands,
                                       std::vector<std::string> router_urls, uint64_t seed) {
  ArenaClientOptions options;
  options.view.session = {.urls = std::move(router_urls), .token = token, .seed = mix_bits(seed)};
  options.view.session.confirms_token_errors = true;
  if (!sends_commands) {
    options.view.session.connect_timeout = kSpectatorConnectTimeout;
    options.view.session.reconnect_delay = kSpectatorReconnectDelay;
    options.view.session.reconnect_spread = kSpectatorReconnectSpread;
    options.view.session.probe_timeout = kSpectatorProbeTimeout;
  } else {
    options.view.has_standby = true;
    options.commands = CommandSessionOptions{.seed = seed};
  }
  return options;
}

ArenaClient::ArenaClient(const std::array<Socket*, kPathCount>& sockets, ArenaClientOptions options,
                         ArenaObserver& observer)
    : observer_(observer), view_(sockets, std::move(options.view), *this) {
  if (options.commands) {
    view_.set_path_observer(
        commands_.emplace(view_, *options.commands, static_cast<CommandObserver&>(*this)));
    result_matcher_.emplace();
  }
}

Instant ArenaClient::poll(Instant now) {
  if (!commands_) {
    return view_.poll(now);
  }
  // Either session can end a connection, which changes the deadline of the other.
  view_.poll(now);
  const Instant deadline = commands_->poll(now);
  return std::min(deadline, view_.poll(now));
}

void ArenaClient::set_credentials(const std::string& token,
                                  const std::vector<std::string>& router_urls) {
  view_.set_credentials(token, router_urls);
  if (commands_) {
    commands_->clear_failure();
  }
}

void ArenaClient::on_epoch_opened(const protocol::EpochOpened& opened) {
  observer_.on_epoch_opened(opened);
}

void ArenaClient::on_command_sent(CommandId id, const protocol::SubmitCommand& message) {
  observer_.on_command_sent(id, message);
}

void ArenaClient::on_command_pending(CommandId id) {
  observer_.on_command_pending(id);
}

void ArenaClient::on_command_acknowledged(CommandId id,
                                          const protocol::Acknowledgement& acknowledgement) {
  observer_.on_command_acknowledged(id, acknowledgement);
  report_applied_commands(result_matcher_->add_acknowledgement(id, acknowledgement.command,
                                                               commands_->get_generation()));
}

void ArenaClient::on_command_refused(CommandId id, const Error& error) {
  observer_.on_command_refused(id, error);
}

void ArenaClient::on_outcome_repeated(uint64_t sequence, std::optional<Tick> tick) {
  observer_.on_outcome_repeated(sequence, tick);
}

void ArenaClient::on_command_session_failed(const Error& error) {
  observer_.on_command_session_failed(error);
}

void ArenaClient::on_view_update(const ViewUpdate& update) {
  observer_.on_view_update(update);
  if (commands_) {
    report_applied_commands(
        result_matcher_->add_update(update, commands_->get_unresolved_count() > 0));
  }
}

void ArenaClient::on_view_status(ViewStatus status) {
  observer_.on_view_status(status);
  if (commands_) {
    report_applied_commands(result_matcher_->set_suspended(status == ViewStatus::kSuspended));
  }
}

void ArenaClient::on_view_error(const Error& error) {
  observer_.on_view_error(error);
}

void ArenaClient::report_applied_commands(const std::vector<AppliedCommand>& commands) {
  for (const AppliedCommand& command : commands) {
    observer_.on_command_applied(command);
  }
}

}  // namespace tickarena::client
