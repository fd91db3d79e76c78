#pragma once

#include "cluster/cluster_client.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/placement.hpp"

namespace tickarena {

inline constexpr std::string_view kCommandPath = "/v1/commands";

/// Gives a client its identity, its gateways and its routers.
class JoinEndpoint {
 public:
  JoinEndpoint(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
               const TokenAuthority& authority)
      : environment_(environment), network_(network), cluster_(cluster), authority_(authority) {}

  Result<void> join_arena(const CallPointer& call);

 private:
  /// Tells the first routers of `router_urls` where the caller connects from.
  void announce_student(const ApiCall& call, std::span<const std::string> router_urls);
  [[nodiscard]] std::vector<std::string> select_command_urls(ArenaId arena_id);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  RouterSelector router_selector_{environment_.generate_random(),
                                  cluster_.get_description().instance_digest()};
};

}  // namespace tickarena
