#include "native_client/native_client.hpp"

namespace tickarena {

client::ArenaClientOptions make_client_options(const JoinResponse& join, uint64_t seed) {
  return client::make_client_options(
      join.token, join.role == Role::kSpectator ? std::vector<std::string>{} : join.gateway_urls,
      join.router_urls, seed);
}

NativeClient::NativeClient(ClientHost& host, client::ArenaClientOptions options,
                           client::ArenaObserver& observer, StreamOptions view_stream_options)
    : environment_(host.get_environment()),
      command_driver_(host, {}),
      view_driver_(host, view_stream_options),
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

client::ViewStatus NativeClient::get_view_status() const {
  return core_.get_view_session().get_status(environment_.get_time());
}

}  // namespace tickarena
