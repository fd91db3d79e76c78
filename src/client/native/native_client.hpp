#pragma once

#include <memory>

#include "client/core/arena_client.hpp"
#include "client/native/client_host.hpp"
#include "client/native/gateway_api.hpp"

namespace tickarena {

/// Returns the default options for `join`. Every role but spectator gets a command session.
[[nodiscard]] client::ArenaClientOptions make_client_options(const JoinResponse& join,
                                                             uint64_t seed);

/// One participant on an Environment. It connects in the next iteration of the event loop and
/// disconnects when destroyed, which must not happen inside a call to its observer.
///
///     api.join_arena(link_token, [&](Result<JoinResponse> join) {
///       client = std::make_unique<NativeClient>(
///           host, make_client_options(*join, environment.generate_random()), observer);
///     });
class NativeClient {
 public:
  NativeClient(ClientHost& host, client::ArenaClientOptions options,
               client::ArenaObserver& observer, const StreamOptions& stream_options = {});

  /// See client::CommandSession::submit_command(). Returns kPermissionDenied for a spectator.
  Result<client::CommandId> submit_command(ByteView payload, Tick target_tick = {});
  /// Applies a new join response, for example after the token expired.
  void set_credentials(const JoinResponse& join);
  /// Joins again through `api`, which must outlive the client, whenever all routers
  /// of the last join are unreachable.
  void enable_rejoin(GatewayApi& api);
  /// See client::ViewSession::request_snapshot().
  void request_snapshot();
  /// See client::ViewSession::set_decoding().
  void set_decoding(bool decodes_frames) { core_.get_view_session().set_decoding(decodes_frames); }
  /// Stops or resumes reading from the current router connections, as a slow network would.
  void set_view_reading(bool is_reading) { driver_.set_reading(is_reading); }

  [[nodiscard]] client::ViewStatus get_view_status() const;
  [[nodiscard]] const client::ViewSession& get_view_session() const {
    return core_.get_view_session();
  }
  /// Returns null for a spectator.
  [[nodiscard]] const client::CommandSession* get_command_session() const {
    return core_.get_command_session();
  }

 private:
  void rejoin(GatewayApi& api);

  Environment& environment_;
  ClientDriver driver_;
  client::ArenaClient core_;
  /// Set during a join, whose callback holds it weakly because the client may be destroyed first.
  std::shared_ptr<NativeClient*> pending_join_;
};

}  // namespace tickarena
