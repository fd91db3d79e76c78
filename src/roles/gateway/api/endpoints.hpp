#pragma once

#include <tuple>

#include "roles/gateway/api/access_endpoints.hpp"
#include "roles/gateway/api/arena_endpoints.hpp"
#include "roles/gateway/api/backup_endpoints.hpp"
#include "roles/gateway/api/experiment_endpoints.hpp"
#include "roles/gateway/api/import_endpoint.hpp"
#include "roles/gateway/api/join_endpoint.hpp"
#include "roles/gateway/api/match_endpoints.hpp"
#include "roles/gateway/api/node_endpoints.hpp"
#include "roles/gateway/api/program_endpoints.hpp"
#include "roles/gateway/api/scene_endpoint.hpp"
#include "roles/gateway/api/token_endpoints.hpp"

namespace tickarena {

/// The endpoint classes of one HttpApi, and the services that several of them use.
struct Endpoints {
  Endpoints(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
            const TokenAuthority& authority, OwnerQuotas quotas)
      : requester(environment, network, cluster),
        directory(cluster, requester),
        controller(environment, cluster),
        creator(environment, cluster, authority, directory, quotas),
        replays(environment, requester),
        verification_waiter(environment, requester),
        arenas(environment, cluster, requester, directory, controller, creator, quotas),
        access(environment, cluster, authority, requester, replays, verification_waiter),
        programs(environment, requester, replays),
        matches(environment, requester, replays, verification_waiter, programs),
        scenes(replays, verification_waiter),
        join(environment, network, cluster, authority),
        experiments(environment, requester, directory, creator, replays, verification_waiter),
        imports(environment, cluster, authority, requester, creator),
        backups(environment, cluster, requester, directory),
        tokens(environment, cluster, authority, access, controller),
        nodes(cluster, controller) {}

  template <typename Group>
  Group& get_group() {
    return std::get<Group&>(std::tie(arenas, access, matches, programs, scenes, join, experiments,
                                     imports, backups, tokens, nodes));
  }

  ArenaRequester requester;
  DirectoryClient directory;
  ControllerRequester controller;
  ArenaCreator creator;
  ReplayJobs replays;
  VerificationWaiter verification_waiter;

  ArenaEndpoints arenas;
  AccessEndpoints access;
  ProgramEndpoints programs;
  MatchEndpoints matches;
  SceneEndpoint scenes;
  JoinEndpoint join;
  ExperimentEndpoints experiments;
  ImportEndpoint imports;
  BackupEndpoints backups;
  TokenEndpoints tokens;
  NodeEndpoints nodes;
};

}  // namespace tickarena
