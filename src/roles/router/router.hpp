#pragma once

#include <memory>
#include <vector>

#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"
#include "roles/router/router_options.hpp"

namespace tickarena {

/// The router role: verifies the frames of the arenas that its viewers watch, and delivers them
/// over WebSockets. See docs/routers.md.
class Router {
 public:
  /// `environment` runs the peer links and the verification. `extra_event_loops` own the viewers'
  /// sockets; if there are none, `environment` does that too. No loop may be running yet.
  Router(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
         TokenAuthority token_authority, RouterOptions options,
         const std::vector<Environment*>& extra_event_loops = {});
  ~Router();

  /// Starts accepting viewers. Call it once, before the loops run.
  Result<void> listen();

  /// While draining, the router redirects new viewers and moves its viewers to other routers within
  /// 3 s, students first; each resumes at its next tick. It keeps serving while no other router has
  /// room. Call it on the loop of `environment`.
  void set_draining(bool is_draining);

  /// Fault injection: corrupts the router's decoded view of `arena_id`, if it has one.
  void corrupt_view(ArenaId arena_id);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
