#include "app/cli/status_command.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "app/cli/node_summary.hpp"
#include "app/cli/operator_link.hpp"
#include "app/cli/table.hpp"
#include "base/ids.hpp"

#include "base/limits.hpp"

namespace tickarena::cli {
namespace {

using Problems = std::vector<std::string>;

using limits::kReplicaCount;

/// A larger cluster is summarized, and only its impaired nodes are listed.
constexpr size_t kListedNodeCountMax = 40;
/// A live arena counts as paused after this long without a committed tick.
constexpr std::chrono::seconds kTickTimeout{2};
constexpr std::chrono::milliseconds kTickPollInterval{100};

/// Returns null if no element of `rows` has `value` under `key`.
Json find_row(const Json& rows, const char* key, const Json& value) {
  const auto row =
      std::ranges::find_if(rows, [&](const Json& row) { return row.at(key) == value; });
  return row == rows.end() ? Json() : *row;
}

bool has_flag(const Json& node, const char* key) {
  return !node.is_null() && node.value(key, false);
}

/// Adds `healthy_node_ids`, and `spare_member_count`: how many of those may still fail.
void add_redundancy(Json& partition, const Json& nodes) {
  Json healthy_ids = Json::array();
  for (const Json& node_id : partition.at("reachable_node_ids")) {
    if (!has_flag(find_row(nodes, "id", node_id), "is_degraded")) {
      healthy_ids.push_back(node_id);
    }
  }
  const size_t majority = partition.at("member_node_ids").size() / 2 + 1;
  partition["spare_member_count"] = std::max(healthy_ids.size(), majority) - majority;
  partition["healthy_node_ids"] = std::move(healthy_ids);
}

/// Returns the response of GET /v1/cluster with the cluster's `problems`.
Result<Json> fetch_over_operator_link(const ConnectionOptions& connection) {
  const auto link = load_selected_config(connection).and_then(OperatorLink::open);
  TICKARENA_RETURN_IF_ERROR(link);
  pb::OperatorRequest request;
  request.set_requests_status(true);
  return (*link)->send_request<pb::GatewayStatus>(request).map([](const pb::GatewayStatus& status) {
    Json cluster = Json::parse(status.cluster_json());
    cluster["problems"] = status.problems();
    return cluster;
  });
}

Result<Json> fetch_cluster(ApiClient& client, const ConnectionOptions& connection) {
  auto cluster = request_json(client, "GET", "/v1/cluster");
  if (!cluster && cluster.error().code == ErrorCode::kUnavailable && connection.url.empty()) {
    // A gateway that reaches no sequencer accepts no token, but its private key needs none.
    if (auto last_map = fetch_over_operator_link(connection);
        last_map && !last_map->at("nodes").empty()) {
      cluster = std::move(last_map);
    }
  }
  TICKARENA_RETURN_IF_ERROR(cluster);
  for (Json& partition : cluster->at("partitions")) {
    add_redundancy(partition, cluster->at("nodes"));
  }
  return cluster;
}

/// Waits out a change of a partition's leader, as requests do.
Result<Bytes> fetch_readiness(ApiClient& client) {
  constexpr int kAttemptCountMax = 15;
  constexpr auto kRetryDelay = std::chrono::milliseconds(100);
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Bytes> readiness = client.send_request("GET", "/readyz");
    if (readiness || readiness.error().code != ErrorCode::kNoQuorum ||
        attempt_count == kAttemptCountMax) {
      return readiness;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

/// Returns an empty string if the partition has a leader and all its members are healthy.
std::string describe_partition_problem(const Json& partition) {
  const Json& members = partition.at("member_node_ids");
  if (partition.at("leader_node_id").is_null()) {
    const Json& reachable_ids = partition.at("reachable_node_ids");
    const size_t majority = members.size() / 2 + 1;
    // Only a sequencer knows why a reachable majority elects no leader.
    return fmt::format("no leader: of members {} the gateway reaches {}{}", members.dump(),
                       reachable_ids.dump(),
                       reachable_ids.size() < majority
                           ? fmt::format(", and {} are needed", majority)
                           : "; a recovery can need every member; see `tickarena log status`");
  }
  if (partition.at("healthy_node_ids").size() < members.size()) {
    return fmt::format("reduced redundancy: of members {} only {} are healthy", members.dump(),
                       partition.at("healthy_node_ids").dump());
  }
  return {};
}

std::string describe_lost_blob(const Json& blob) {
  return fmt::format("arena {} ({}) has lost ticks {} to {}: no member has the blob {}",
                     blob.at("arena_id").dump(), blob.at("arena_name").dump(),
                     blob.at("first_tick").dump(), blob.at("last_tick").dump(),
                     format_value(blob.at("name")));
}

/// The conditions of /readyz, other than that the gateway is in service.
bool can_serve_arenas(const Json& cluster) {
  const auto count_live_nodes = [&](const char* role) {
    return std::ranges::count_if(cluster.at("nodes"), [&](const Json& node) {
      return node.at("role") == role && has_flag(node, "is_alive");
    });
  };
  const Json& partitions = cluster.at("partitions");
  const auto has_leader = [](const Json& partition) {
    return partition.at("id") == kControllerPartitionId.value ||
           !partition.at("leader_node_id").is_null();
  };
  return partitions.size() > 1 && std::ranges::all_of(partitions, has_leader) &&
         count_live_nodes("simulator") >= 2 && count_live_nodes("router") >= 1;
}

void print_problems(const Problems& problems) {
  for (const std::string& problem : problems) {
    fmt::print("Problem: {}\n", problem);
  }
}

void print_nodes(Json nodes) {
  if (nodes.size() > kListedNodeCountMax) {
    fmt::print("Nodes by zone and role\n");
    print_table(summarize_nodes(nodes),
                {"zone", "role", "node_count", "alive_count", "in_service_count", "busy_core_count",
                 "replica_count", "viewer_count"});
    nodes = select_impaired_nodes(nodes);
    if (nodes.empty()) {
      return;
    }
    fmt::print("\nImpaired nodes\n");
  } else {
    fmt::print("Nodes\n");
  }
  print_table(nodes, {"id", "role", "zone", "peer_address", "is_alive", "is_degraded",
                      "is_draining", "busy_core_count", "replica_count", "viewer_count"});
}

std::string describe_arena_state(const Json& arena) {
  const Json& state = arena.at("state");
  if (state == "waiting") {
    return "ticks are held until the cluster has capacity";
  }
  if (state == "starting") {
    return "ticks are held until two replicas run";
  }
  if (state == "overloaded") {
    return fmt::format("ticks are held, because no two replicas have verified a tick after {}",
                       arena.at("verified_tick").dump());
  }
  if (state != "suspended") {
    return {};
  }
  return fmt::format("ticks are stopped, because {}", arena.value("suspension_reason", ""));
}

/// Returns the leader's description. The leader also reports "live" while its log fails
/// to commit ticks, so that state becomes "paused" unless a tick follows.
Result<Json> fetch_arena(ApiClient& client, uint64_t arena_id) {
  const std::string path = fmt::format("/v1/arenas/{}", arena_id);
  auto arena = request_json(client, "GET", path);
  TICKARENA_RETURN_IF_ERROR(arena);
  const Json first_tick = arena->at("tick");
  for (int poll_count = 0; arena && arena->at("state") == "live" && arena->at("tick") == first_tick;
       ++poll_count) {
    if (poll_count * kTickPollInterval >= kTickTimeout) {
      arena->at("state") = "paused";
      break;
    }
    std::this_thread::sleep_for(kTickPollInterval);
    arena = request_json(client, "GET", path);
  }
  return arena;
}

void add_member_problems(const Json& partition, const Json& nodes, Problems& problems) {
  for (const Json& node_id : partition.at("member_node_ids")) {
    if (const Json node = find_row(nodes, "id", node_id);
        has_flag(node, "is_alive") && has_flag(node, "is_degraded")) {
      problems.push_back(
          fmt::format("sequencer {}: {}", node_id.dump(), format_value(node.at("problem"))));
    }
  }
}

/// Adds what the arena's leader knows to `status`.
void add_leader_view(const Json& arena, const Json& nodes, Json& status, Problems& problems) {
  for (const char* key : {"name", "state", "tick", "verified_tick", "fences"}) {
    status[key] = arena.at(key);
  }
  if (const std::string problem = describe_arena_state(arena); !problem.empty()) {
    problems.push_back(problem);
  }
  std::ranges::transform(arena.at("lost_blobs"), std::back_inserter(problems), describe_lost_blob);
  Json& simulator_ids = status["simulator_node_ids"] = Json::array();
  for (const Json& replica : arena.at("replicas")) {
    const Json& node_id = replica.at("node_id");
    simulator_ids.push_back(node_id);
    if (!has_flag(find_row(nodes, "id", node_id), "is_alive")) {
      problems.push_back(fmt::format("simulator {} is down", node_id.dump()));
    }
  }
  if (!simulator_ids.empty() && simulator_ids.size() < kReplicaCount) {
    problems.push_back(
        fmt::format("only {} of {} replicas are placed", simulator_ids.size(), kReplicaCount));
  }
}

void add_router_view(const Json& nodes, uint64_t arena_id, Json& status, Problems& problems) {
  Json& router_ids = status["router_node_ids"] = Json::array();
  for (const Json& node : nodes) {
    const Json audience = find_row(node.at("audiences"), "arena_id", arena_id);
    if (audience.is_null() || !has_flag(node, "is_alive")) {
      continue;
    }
    router_ids.push_back(node.at("id"));
    if (has_flag(audience, "is_stale")) {
      problems.push_back(fmt::format("router {} gets no timely frames, so {} viewers are stale",
                                     node.at("id").dump(), audience.at("viewer_count").dump()));
    }
  }
}

}  // namespace

Result<void> show_cluster_status(ApiClient& client, const ConnectionOptions& connection,
                                 bool prints_json) {
  auto readiness = fetch_readiness(client);
  auto cluster = fetch_cluster(client, connection);
  if (!cluster && cluster.error().code == ErrorCode::kUnavailable && !readiness) {
    // A gateway without a current map accepts no token, but /readyz needs none and names the cause.
    return make_error(readiness.error().code, "{}; {}", cluster.error().message,
                      readiness.error().message);
  }
  TICKARENA_RETURN_IF_ERROR(cluster);
  // A drain makes only the answering gateway unready.
  if (!readiness && readiness.error().message.ends_with("is draining") &&
      can_serve_arenas(*cluster)) {
    readiness = Bytes();
  }
  const Result<Json> redundancy = cluster->contains("problems")
                                      ? cluster
                                      : request_json(client, "GET", "/v1/cluster/redundancy");
  TICKARENA_RETURN_IF_ERROR(redundancy);
  Problems problems = redundancy->at("problems");
  // Lost data is no reason for `tickarena wait` to fail, so it is not in that list.
  std::string store_problem;
  for (const Json& partition : cluster->at("partitions")) {
    std::ranges::transform(partition.at("lost_blobs"), std::back_inserter(problems),
                           describe_lost_blob);
    store_problem = std::max(store_problem, partition.value("object_store_problem", ""));
  }
  // Neither is a failing object store, which every leader reports.
  for (const std::string& problem : {store_problem, cluster->value("bucket_problem", "")}) {
    if (!problem.empty()) {
      problems.push_back(problem);
    }
  }
  if (prints_json) {
    cluster->update({{"is_ready", readiness.has_value()},
                     {"problems", problems},
                     {"node_groups", summarize_nodes(cluster->at("nodes"))}});
    fmt::print("{}\n", cluster->dump());
  } else {
    print_nodes(cluster->at("nodes"));
    fmt::print("\nPartitions (0 is the controller)\n");
    print_table(cluster->at("partitions"),
                {"id", "leader_node_id", "member_node_ids", "spare_member_count", "arena_count",
                 "live_arena_count", "commands_per_s"});
    fmt::print("\n");
    print_problems(problems);
    fmt::print("The cluster is {}.\n", readiness ? "ready" : "not ready");
    for (const Json& warning : cluster->at("warnings")) {
      fmt::print("Warning: {}\n", format_value(warning));
    }
  }
  TICKARENA_RETURN_IF_ERROR(readiness);
  return {};
}

Result<void> show_arena_status(ApiClient& client, const ConnectionOptions& connection,
                               uint64_t arena_id, bool prints_json) {
  const auto cluster = fetch_cluster(client, connection);
  TICKARENA_RETURN_IF_ERROR(cluster);
  const PartitionId partition_id = get_partition_id(ArenaId{arena_id});
  const Json partition = find_row(cluster->at("partitions"), "id", partition_id.value);
  if (partition.is_null() || partition_id == kControllerPartitionId) {
    return make_error(ErrorCode::kNotFound, "the gateway knows no partition for arena_id={}",
                      arena_id);
  }
  Json status = {{"id", arena_id}, {"state", "paused"}, {"partition_id", partition_id.value}};
  for (const char* key : {"leader_node_id", "member_node_ids", "spare_member_count"}) {
    status[key] = partition.at(key);
  }
  Problems problems;
  if (const std::string problem = describe_partition_problem(partition); !problem.empty()) {
    problems.push_back(fmt::format("partition {} has {}", partition_id, problem));
  }
  if (!partition.at("leader_node_id").is_null()) {
    const auto arena = fetch_arena(client, arena_id);
    TICKARENA_RETURN_IF_ERROR(arena);
    if (arena->at("state") == "paused") {
      problems.push_back(fmt::format("partition {} commits no ticks", partition_id));
      add_member_problems(partition, cluster->at("nodes"), problems);
    }
    add_leader_view(*arena, cluster->at("nodes"), status, problems);
  }
  add_router_view(cluster->at("nodes"), arena_id, status, problems);
  if (prints_json) {
    status["problems"] = problems;
    fmt::print("{}\n", status.dump());
  } else {
    print_fields(status);
    print_problems(problems);
  }
  if (const Json& state = status.at("state");
      state == "paused" || !describe_arena_state(status).empty()) {
    return make_error(ErrorCode::kUnavailable, "arena_id={} is {}", arena_id, format_value(state));
  }
  return {};
}

}  // namespace tickarena::cli
