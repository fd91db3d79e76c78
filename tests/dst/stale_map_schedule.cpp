#include "dst/stale_map_schedule.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/coverage.hpp"
#include "dst/admin_client.hpp"

namespace tickarena::dst {
namespace {

constexpr const char* kRevokedSubject = "former-admin";

void set_sequencer_links_blocked(Harness& harness, const SimulatedNode& node, bool is_blocked) {
  const std::string& host = node.machine->get_host();
  spdlog::info("FAULT {} {} and the sequencers", is_blocked ? "disconnect" : "reconnect", host);
  for (const SimulatedNode* sequencer : harness.cluster.select_nodes(NodeRole::kSequencer)) {
    harness.simulation.get_network().set_blocked(host, sequencer->machine->get_host(), is_blocked);
    harness.simulation.get_network().set_blocked(sequencer->machine->get_host(), host, is_blocked);
  }
}

/// Revokes kRevokedSubject, and returns the ids of new arenas.
Result<std::set<ArenaId>> change_cluster_state(AdminClient& admin) {
  constexpr size_t kArenaCount = 8;
  std::set<ArenaId> arena_ids;
  while (arena_ids.size() < kArenaCount) {
    const Result<ArenaId> arena_id = admin.create_arena("{}");
    TICKARENA_RETURN_IF_ERROR(arena_id);
    arena_ids.insert(*arena_id);
  }
  TICKARENA_RETURN_IF_ERROR(admin.call_api("POST", "/v1/revocations",
                                           fmt::format(R"({{"subject": "{}"}})", kRevokedSubject)));
  return arena_ids;
}

/// Sends requests that may fail, but must not deny any of `arena_ids`.
void check_arenas_exist(Harness& harness, AdminClient& admin, const std::set<ArenaId>& arena_ids) {
  admin.send_request(
      "GET", "/v1/arenas?limit=1000", {},
      [&harness, missing_ids = arena_ids](const Result<Bytes>& response) mutable {
        if (!response) {
          return;
        }
        record_coverage("dst.arena_list_checked");
        const auto page = nlohmann::json::parse(*response);
        for (const nlohmann::json& arena : page.at("arenas")) {
          missing_ids.erase(ArenaId{arena.at("id")});
        }
        if (!missing_ids.empty()) {
          harness.violations.push_back(
              {"map", fmt::format("a list omits arena_ids=[{}]", fmt::join(missing_ids, ", "))});
        }
      });
  const ArenaId arena_id = std::ranges::max(arena_ids, {}, get_partition_id);
  admin.send_request("GET", fmt::format("/v1/arenas/{}", arena_id), {},
                     [&harness](const Result<Bytes>& response) {
                       if (!response && response.error().code == ErrorCode::kNotFound) {
                         harness.violations.push_back({"map", response.error().message});
                       }
                     });
}

/// A gateway that may lack the revocation need not name it, but must issue no token.
void check_token_is_refused(Harness& harness, AdminClient& revoked_admin, bool has_revocation) {
  revoked_admin.send_request(
      "POST", "/v1/tokens", R"({"role": "admin", "subject": "other"})",
      [&harness, has_revocation](const Result<Bytes>& response) {
        if (response) {
          harness.violations.push_back({"map", "a revoked admin got a token"});
        } else if (has_revocation && response.error().code != ErrorCode::kTokenRevoked) {
          harness.violations.push_back(
              {"map", "a gateway lost a revocation: " + response.error().message});
        }
      });
}

/// Revokes the owner of a new arena while `stale_gateway` is cut off. The owner's requests wait
/// there when its links return.
void revoke_owner_during_cut(Harness& harness, AdminClient& admin, AdminClient& owner,
                             const std::string& subject, const SimulatedNode& stale_gateway) {
  const Result<ArenaId> arena_id = owner.create_arena("{}");
  set_sequencer_links_blocked(harness, stale_gateway, true);
  const Result<Bytes> revoked = arena_id.and_then([&](ArenaId /*id*/) {
    return admin.call_api("POST", "/v1/revocations",
                          fmt::format(R"({{"subject": "{}"}})", subject));
  });
  if (!revoked) {
    harness.violations.push_back({"progress", revoked.error().message});
  } else {
    const std::string path = fmt::format("/v1/arenas/{}", *arena_id);
    for (const auto& [method, target, body] : std::to_array<std::array<std::string, 3>>(
             {{"POST", path + "/join", ""},
              {"GET", "/v1/arenas", ""},
              {"POST", "/v1/arenas", R"({"name": "arena", "scene": {}})"},
              {"DELETE", path, ""}})) {
      owner.send_request(
          method, target, body,
          [&harness, request = fmt::format("{} {}", method, target)](const auto& response) {
            if (response) {
              harness.violations.push_back({"map", "a revoked teacher was served " + request});
            } else if (response.error().code == ErrorCode::kTokenRevoked) {
              record_coverage("dst.revoked_owner_refused");
            }
          });
    }
  }
  harness.run_for(harness.random.draw_duration(10ms, 3s));
  set_sequencer_links_blocked(harness, stale_gateway, false);
  harness.run_for(2s);
}

}  // namespace

void resize_across_dense_limit(Harness& harness) {
  SimulatedCluster& cluster = harness.cluster;
  const auto gateways = draw_permutation(harness.random, cluster.select_nodes(NodeRole::kGateway));
  AdminClient admin(harness, "resizing-admin", {get_client_url(gateways[0]->config)}, "admin");
  SimulatedNode& added_node = cluster.add_node(NodeRole::kSimulator);
  const std::string path = fmt::format("/v1/nodes/{}", added_node.config.node_id);
  const int64_t step_count = harness.random.draw_between(2, 3);
  for (int step = 0; step < step_count && harness.violations.empty(); ++step) {
    const bool is_sparse = step % 2 == 0;
    is_sparse ? cluster.start_node(added_node) : Harness::kill_node(added_node);
    const auto find_obstacle = [&]() -> Obstacle {
      if (gateways[0]->node->get_cluster().get_map().is_sparse() == is_sparse) {
        return std::nullopt;
      }
      // The removal conflicts until the controller has noticed the node's exit.
      if (!is_sparse) {
        std::ignore = admin.call_api("POST", path + "/drain").and_then([&](const Bytes& /*body*/) {
          return admin.call_api("DELETE", path);
        });
      }
      return fmt::format("the map does not have is_sparse={}", is_sparse);
    };
    if (!harness.wait_until(find_obstacle)) {
      break;
    }
    // Unused links close after 5 s.
    harness.run_for(harness.random.draw_duration(0s, 7s));
    const std::string subject = fmt::format("former-teacher-{}", step);
    AdminClient owner(harness, subject, {get_client_url(gateways[1]->config)}, subject,
                      Role::kTeacher);
    revoke_owner_during_cut(harness, admin, owner, subject, *gateways[1]);
    Harness::kill_node(
        *draw_permutation(harness.random, cluster.select_nodes(NodeRole::kSequencer)).front());
    for (SimulatedNode* sequencer : cluster.select_nodes(NodeRole::kSequencer)) {
      cluster.start_node(*sequencer);
    }
    harness.wait_for_recovery(fmt::format("with is_sparse={}", is_sparse));
  }
  cluster.start_all_nodes();
}

void serve_with_stale_maps(Harness& harness) {
  Random& random = harness.random;
  SimulatedCluster& cluster = harness.cluster;
  const auto gateways = draw_permutation(random, cluster.select_nodes(NodeRole::kGateway));
  const SimulatedNode& current_gateway = *gateways[0];
  const SimulatedNode& stale_gateway = *gateways[1];
  const std::vector current_urls = {get_client_url(current_gateway.config)};
  const std::vector stale_urls = {get_client_url(stale_gateway.config)};
  AdminClient current_admin(harness, "current-admin", current_urls, "admin");
  AdminClient stale_admin(harness, "stale-admin", stale_urls, "admin");
  AdminClient current_revoked_admin(harness, "current-revoked", current_urls, kRevokedSubject);
  AdminClient stale_revoked_admin(harness, "stale-revoked", stale_urls, kRevokedSubject);

  const SimulatedNode* paused_leader =
      random.draw_below(2) == 0 ? cluster.find_leader(kControllerPartitionId) : nullptr;
  if (paused_leader != nullptr) {
    spdlog::info("FAULT pause {}", paused_leader->machine->get_host());
    paused_leader->machine->set_paused(true);
  }
  cluster.add_node(NodeRole::kSequencer);
  set_sequencer_links_blocked(harness, stale_gateway, true);
  const auto lacks_partition = [&] {
    return stale_gateway.node->get_cluster().get_map().partitions_size() <
           current_gateway.node->get_cluster().get_map().partitions_size();
  };
  if (harness.run_until(lacks_partition, 5s)) {
    record_coverage("dst.map_lacks_partition");
  }
  const Result<std::set<ArenaId>> arena_ids = change_cluster_state(current_admin);
  if (!arena_ids) {
    harness.violations.push_back({"progress", arena_ids.error().message});
  }

  if (paused_leader != nullptr) {
    for (const SimulatedNode* node : cluster.select_nodes(NodeRole::kSequencer)) {
      if (node != paused_leader) {
        harness.crash_node(*node);
      }
    }
    harness.run_for(random.draw_duration(0s, 1s));
    spdlog::info("FAULT resume {}", paused_leader->machine->get_host());
    paused_leader->machine->set_paused(false);
  }
  // The first requests wait at the stale gateway when its links return.
  for (int round = 0; round < 8 && arena_ids; ++round) {
    check_arenas_exist(harness, current_admin, *arena_ids);
    check_arenas_exist(harness, stale_admin, *arena_ids);
    check_token_is_refused(harness, current_revoked_admin, /*has_revocation=*/true);
    check_token_is_refused(harness, stale_revoked_admin, /*has_revocation=*/false);
    harness.run_for(random.draw_duration(10ms, 200ms));
    if (round == 0) {
      set_sequencer_links_blocked(harness, stale_gateway, false);
    }
  }
  cluster.start_all_nodes();
}

}  // namespace tickarena::dst
