#pragma once

#include "cluster/cluster_client.hpp"
#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/api/placement.hpp"

namespace tickarena {

inline constexpr std::string_view kCommandPath = "/v1/commands";

/// Gives a client its identity, its gateways and its routers.
class JoinEndpoint {
 public:
  JoinEndpoint(Environment& environment, ClusterClient& cluster, const TokenAuthority& authority)
      : environment_(environment), cluster_(cluster), authority_(authority) {}

  Result<void> join_arena(const CallPointer& call);

 private:
  [[nodiscard]] std::vector<std::string> select_command_urls(ArenaId arena_id);

  Environment& environment_;
  ClusterClient& cluster_;
  const TokenAuthority& authority_;
  RouterSelector router_selector_{environment_.generate_random()};
};

}  // namespace tickarena
