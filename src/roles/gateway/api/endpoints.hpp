#pragma once

#include <tuple>

#include "roles/gateway/api/access_endpoints.hpp"
#include "roles/gateway/api/arena_endpoints.hpp"
#include "roles/gateway/api/backup_endpoints.hpp"
#include "roles/gateway/api/experiment_endpoints.hpp"
#include "roles/gateway/api/join_endpoint.hpp"
#include "roles/gateway/api/node_endpoints.hpp"
#include "roles/gateway/api/token_endpoints.hpp"

namespace tickarena {

/// The endpoint classes of one HttpApi, and the services that several of them use.
struct Endpoints {
  Endpoints(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
            const TokenAuthority& authority)
      : requester(environment, network, cluster),
        creator(environment, cluster, requester),
        jobs(environment, requester),
        verification_waiter(environment, requester),
        arenas(environment, cluster, requester, creator),
        access(environment, cluster, authority, requester, jobs, verification_waiter),
        join(environment, cluster, authority),
        experiments(environment, requester, creator, jobs),
        backups(environment, cluster, requester),
        tokens(environment, cluster, authority),
        nodes(cluster) {}

  template <typename Group>
  Group& get_group() {
    return std::get<Group&>(std::tie(arenas, access, join, experiments, backups, tokens, nodes));
  }

  ArenaRequester requester;
  ArenaCreator creator;
  ExperimentJobs jobs;
  VerificationWaiter verification_waiter;

  ArenaEndpoints arenas;
  AccessEndpoints access;
  JoinEndpoint join;
  ExperimentEndpoints experiments;
  BackupEndpoints backups;
  TokenEndpoints tokens;
  NodeEndpoints nodes;
};

}  // namespace tickarena
