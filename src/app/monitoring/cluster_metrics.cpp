#include "app/monitoring/cluster_metrics.hpp"

#include "base/node_config.hpp"
#include "cluster/eviction.hpp"
#include "cluster/partition_members.hpp"

namespace tickarena {
namespace {

void write_partition_metrics(const ClusterClient& cluster, MetricWriter& writer) {
  const auto& partitions = cluster.get_map().partitions();
  writer.add_gauge({"partitions", "Partitions in this node's map, without the controller's."},
                   partitions.size());
  writer.add_gauge(
      {"partitions_without_leader", "Partitions of which this node reaches no leader."},
      std::ranges::count_if(partitions, [&](const pb::PartitionEntry& partition) {
        return !cluster.find_known_leader({partition.partition_id()});
      }));
  writer.add_gauge(
      {"partitions_with_unreachable_member", "Partitions with a member that has no link here."},
      std::ranges::count_if(partitions, [&](const pb::PartitionEntry& partition) {
        return !std::ranges::all_of(get_member_ids(cluster, partition), [&](uint32_t node_id) {
          return cluster.is_reachable({node_id});
        });
      }));
  writer.add_gauge({"controller_has_leader", "1 if this node reaches the controller's leader."},
                   cluster.find_leader(kControllerPartitionId) ? 1 : 0);
}

void write_leader_metrics(const pb::NodeReport& report, MetricWriter& writer) {
  const auto add_sum = [&](const Series& series, uint32_t (pb::PartitionLoad::*get_count)() const) {
    uint64_t sum = 0;
    for (const pb::PartitionLoad& load : report.partition_loads()) {
      sum += (load.*get_count)();
    }
    writer.add_gauge(series, sum);
  };
  writer.add_gauge({"led_partitions", "Partitions that this node leads."},
                   report.partition_loads_size());
  using Load = pb::PartitionLoad;
  add_sum({"arenas", "Arenas of the led partitions."}, &Load::arena_count);
  add_sum({"live_arenas", "Led arenas that are awake or in use."}, &Load::live_arena_count);
  const auto make_series = [](std::string_view reason) {
    return Series{"impaired_arenas",
                  "Led arenas that are suspended, or in use and impaired.",
                  {"reason", reason}};
  };
  add_sum(make_series("starting"), &Load::starting_arena_count);
  add_sum(make_series("overloaded"), &Load::overloaded_arena_count);
  add_sum(make_series("waiting"), &Load::waiting_arena_count);
  add_sum(make_series("suspended"), &Load::suspended_arena_count);
  add_sum(make_series("under_replicated"), &Load::under_replicated_arena_count);
}

void write_recovery_metrics(const ClusterClient& cluster, const pb::NodeReport& report,
                            MetricWriter& writer) {
  std::set<NodeId> node_ids = cluster.get_sequencer_ids();
  for (const uint32_t node_id : report.missing_member_ids()) {
    node_ids.insert({node_id});
  }
  for (const NodeId node_id : node_ids) {
    writer.add_gauge({"recovery_blocked",
                      "1 if a leaderless partition's recovery waits for the unreachable sequencer.",
                      {"missing_node_id", std::to_string(node_id.value)}},
                     std::ranges::count(report.missing_member_ids(), node_id.value));
  }
}

void write_eviction_metrics(const ClusterClient& cluster, MetricWriter& writer) {
  const pb::NodeEntry* node = cluster.find_node({cluster.get_description().node_id()});
  for (int reason = pb::EVICTION_REASON_NONE + 1; reason < pb::EvictionReason_ARRAYSIZE; ++reason) {
    writer.add_gauge({"evicted",
                      "1 while the node's work moves to healthier peers.",
                      {"reason", get_reason_name(static_cast<pb::EvictionReason>(reason))}},
                     node != nullptr && node->eviction().reason() == reason);
  }
  writer.add_gauge({"noisy", "1 for 10 minutes after the node stalled more than its peers."},
                   node != nullptr && node->eviction().is_noisy());
}

void write_router_metrics(const pb::NodeLoad& load, MetricWriter& writer) {
  writer.add_gauge({"viewers", "Connected viewers."}, load.viewer_count());
  writer.add_gauge({"viewers_limit", "Viewers that the router accepts."}, load.viewer_capacity());
  writer.add_gauge({"paused_arenas", "Arenas whose viewers are told that no tick commits."},
                   load.paused_arena_count());
  writer.add_gauge({"stale_arenas", "Arenas whose viewers are told that the stream is late."},
                   load.stale_arena_count());
}

}  // namespace

void write_cluster_metrics(const ClusterClient& cluster, const pb::NodeReport& report,
                           MetricWriter& writer) {
  const auto role = static_cast<NodeRole>(cluster.get_description().role());
  writer.add_gauge({"node_id", "The node's id.", {"role", get_role_name(role)}},
                   cluster.get_description().node_id());
  writer.add_gauge({"draining", "1 while the node is drained or stopping."}, cluster.is_draining());
  writer.add_gauge({"main_loop_utilization_ratio",
                    "Share of a core that the main event loop uses, over about 10 s."},
                   report.load().main_loop_utilization());
  write_eviction_metrics(cluster, writer);
  write_partition_metrics(cluster, writer);
  if (role == NodeRole::kSequencer) {
    write_leader_metrics(report, writer);
    write_recovery_metrics(cluster, report, writer);
  } else if (role == NodeRole::kSimulator) {
    writer.add_gauge({"replicas", "Hosted replicas."}, report.load().replica_count());
  } else if (role == NodeRole::kRouter) {
    write_router_metrics(report.load(), writer);
  }
}

}  // namespace tickarena
