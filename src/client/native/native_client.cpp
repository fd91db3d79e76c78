#include "client/native/native_client.hpp"

namespace tickarena {

client::ArenaClientOptions make_client_options(const JoinResponse& join, uint64_t seed) {
  return client::make_client_options(
      join.token, join.role == Role::kSpectator ? std::vector<std::string>{} : join.gateway_urls,
      join.router_urls, seed);
}

NativeClient::NativeClient(ClientHost& host, client::ArenaClientOptions options,
                           client::ArenaObserver& observer, const StreamOptions& stream_options)
    : environment_(host.get_environment()),
      command_driver_(host, stream_options),
      view_driver_(host, stream_options),
      core_(command_driver_, view_driver_, std::move(options), observer) {
  view_driver_.start(core_.get_view_session(), &core_.get_view_session());
  if (client::CommandSession* commands = core_.get_command_session()) {
    command_driver_.start(*commands, nullptr);
  }
}

Result<client::CommandId> NativeClient::submit_command(ByteView payload, Tick target_tick) {
  client::CommandSession* commands = core_.get_command_session();
  if (commands == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "role=spectator cannot send commands");
  }
  command_driver_.request_poll();
  return commands->submit_command(environment_.get_time(), payload, target_tick);
}

void NativeClient::set_credentials(const JoinResponse& join) {
  core_.get_view_session().set_credentials(join.token, join.router_urls);
  view_driver_.request_poll();
  if (client::CommandSession* commands = core_.get_command_session()) {
    commands->set_credentials(join.token, join.gateway_urls);
    command_driver_.request_poll();
  }
}

void NativeClient::enable_rejoin(GatewayApi& api) {
  for (SessionDriver* driver : {&command_driver_, &view_driver_}) {
    driver->set_rejoin_task([this, &api] { rejoin(api); });
  }
}

void NativeClient::rejoin(GatewayApi& api) {
  if (pending_join_) {
    return;
  }
  pending_join_ = std::make_shared<NativeClient*>(this);
  api.join_arena(core_.get_view_session().get_token(),
                 [weak_client = std::weak_ptr(pending_join_)](const Result<JoinResponse>& join) {
                   if (const std::shared_ptr<NativeClient*> client = weak_client.lock()) {
                     (*client)->pending_join_.reset();
                     // After a failure, the session repeats its request.
                     if (join) {
                       (*client)->set_credentials(*join);
                     }
                   }
                 });
}

void NativeClient::request_snapshot() {
  core_.get_view_session().request_snapshot(environment_.get_time());
  view_driver_.request_poll();
}

client::ViewStatus NativeClient::get_view_status() const {
  return core_.get_view_session().get_status(environment_.get_time());
}

}  // namespace tickarena
