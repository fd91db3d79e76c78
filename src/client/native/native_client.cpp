#include "client/native/native_client.hpp"

namespace tickarena {

client::ArenaClientOptions make_client_options(const JoinResponse& join, uint64_t seed) {
  return client::make_client_options(join.token, join.role != Role::kSpectator, join.router_urls,
                                     seed);
}

NativeClient::NativeClient(ClientHost& host, client::ArenaClientOptions options,
                           client::ArenaObserver& observer, const StreamOptions& stream_options)
    : environment_(host.get_environment()),
      driver_(host, stream_options),
      core_(driver_.get_sockets(), std::move(options), observer) {
  driver_.start(core_, observer);
}

Result<client::CommandId> NativeClient::submit_command(ByteView payload, Tick target_tick) {
  client::CommandSession* commands = core_.get_command_session();
  if (commands == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "role=spectator cannot send commands");
  }
  driver_.request_poll();
  return commands->submit_command(environment_.get_time(), payload, target_tick);
}

void NativeClient::set_credentials(const JoinResponse& join) {
  core_.set_credentials(join.token, join.router_urls);
  driver_.request_poll();
}

void NativeClient::enable_rejoin(GatewayApi& api) {
  driver_.set_rejoin_task([this, &api] { rejoin(api); });
}

void NativeClient::rejoin(GatewayApi& api) {
  if (pending_join_) {
    return;
  }
  pending_join_ = std::make_shared<NativeClient*>(this);
  api.join_arena(core_.get_view_session().get_identity_token(),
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
  driver_.request_poll();
}

client::ViewStatus NativeClient::get_view_status() const {
  return core_.get_view_session().get_status(environment_.get_time());
}

}  // namespace tickarena
