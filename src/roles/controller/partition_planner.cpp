#include "roles/controller/partition_planner.hpp"

#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <tuple>

namespace tickarena {
namespace {

/// A pending partition without a leader is created again after the first time if a member is not
/// healthy, and otherwise after the second.
constexpr Duration kFailedCreationTimeout = 2s;
constexpr Duration kCreationTimeout = 20s;
/// A round of balancing makes one move per this many sequencers.
constexpr size_t kSequencersPerMove = 4;
/// A chain of handovers gains little, so it leaves out partitions with many students.
constexpr double kChainedCostMax = 2;
/// A move for balance must gain the partition's cost, plus this share of the measured part of its
/// source's cost, so that changes of load move nothing and idle nodes end even.
constexpr double kMoveMarginShare = 0.25;
/// A noisy sequencer counts as leading this multiple of the mean leader cost in addition, which
/// bounds what its peers take over.
constexpr double kNoisePenaltyFactor = 2;

class Planner {
 public:
  explicit Planner(PlannerInput input) : input_(std::move(input)) {
    for (const PlannedSequencer& sequencer : input_.sequencers) {
      nodes_[sequencer.node_id] = {sequencer.zone, sequencer.state, sequencer.is_noisy,
                                   sequencer.is_evicted, sequencer.is_busy};
    }
    for (const PlannedPartition& partition : input_.partitions) {
      count_partition(partition, 1);
    }
    reserve_nodes();
    for (const auto& [node_id, node] : nodes_) {
      noise_penalty_ += kNoisePenaltyFactor * node.leader_cost;
    }
    noise_penalty_ /= static_cast<double>(std::max<size_t>(count_live_nodes(), 1));
  }

  std::vector<PlannedPartition> plan() {
    replace_lost_members();
    repeat_creations();
    create_partitions();
    const bool is_settled =
        std::ranges::none_of(input_.partitions, &PlannedPartition::is_pending) &&
        std::ranges::none_of(nodes_, [](const auto& entry) {
          return entry.second.state == SequencerState::kDegraded ||
                 entry.second.state == SequencerState::kDown;
        });
    if (changes_.empty() && is_settled && input_.allows_rebalancing) {
      adopt_successors();
      const size_t move_count_max = std::max<size_t>(1, count_live_nodes() / kSequencersPerMove);
      while (changes_.size() < move_count_max &&
             (move_member() || move_leader() || move_leader_chain())) {
      }
    }
    return std::move(changes_);
  }

 private:
  struct Node {
    std::string zone;
    SequencerState state = SequencerState::kLost;
    bool is_noisy = false;
    bool is_evicted = false;
    bool is_busy = false;
    double member_cost = 0;
    double leader_cost = 0;
    /// See kMoveMarginShare.
    double member_margin = 0;
    double leader_margin = 0;

    [[nodiscard]] bool is_alive() const {
      return state == SequencerState::kHealthy || state == SequencerState::kDegraded;
    }
  };

  using LedPartitions = std::map<NodeId, std::vector<const PlannedPartition*>>;

  void reserve_nodes() {
    std::set<std::string_view> zones;
    std::set<std::string_view> other_zones;
    size_t other_count = 0;
    for (const auto& [node_id, node] : nodes_) {
      if (node.state == SequencerState::kLost) {
        continue;
      }
      zones.insert(node.zone);
      if (std::ranges::count(input_.reserved_node_ids, node_id) == 0) {
        other_zones.insert(node.zone);
        ++other_count;
      }
    }
    if (other_count >= 2 * input_.replication_factor &&
        other_zones.size() >= std::min(zones.size(), input_.replication_factor)) {
      for (const NodeId node_id : input_.reserved_node_ids) {
        nodes_[node_id].state = SequencerState::kLost;
      }
    }
  }

  void count_partition(const PlannedPartition& partition, int increment) {
    const double margin = increment * kMoveMarginShare * (partition.cost - 1);
    for (const NodeId node_id : partition.node_ids) {
      nodes_[node_id].member_cost += increment * partition.cost;
      nodes_[node_id].member_margin += margin;
    }
    nodes_[partition.node_ids.front()].leader_margin += margin;
    nodes_[partition.node_ids.front()].leader_cost += increment * partition.cost;
  }

  void change_partition(const PlannedPartition& partition, std::vector<NodeId> node_ids) {
    count_partition(partition, -1);
    count_partition(changes_.emplace_back(PlannedPartition{partition.partition_id,
                                                           std::move(node_ids), partition.cost}),
                    1);
  }

  [[nodiscard]] bool is_changed(const PlannedPartition& partition) const {
    return std::ranges::count(changes_, partition.partition_id, &PlannedPartition::partition_id) !=
           0;
  }

  bool is_healthy(NodeId node_id) { return nodes_[node_id].state == SequencerState::kHealthy; }

  /// Returns how many of `node_ids` share the zone of `node_id`.
  auto count_zone_peers(NodeId node_id, const std::vector<NodeId>& node_ids) {
    return std::ranges::count_if(
        node_ids, [&](NodeId other_id) { return nodes_[other_id].zone == nodes_[node_id].zone; });
  }

  /// Returns the best live node to join `node_ids`. With `prefers_healthy`, health outranks zones.
  std::optional<NodeId> select_member(const std::vector<NodeId>& node_ids,
                                      bool prefers_healthy = false) {
    const auto get_cost = [&](NodeId node_id) {
      return std::tuple(prefers_healthy && !is_healthy(node_id),
                        count_zone_peers(node_id, node_ids), nodes_[node_id].member_cost);
    };
    std::optional<NodeId> best_id;
    for (const auto& [node_id, node] : nodes_) {
      if (node.is_alive() && std::ranges::count(node_ids, node_id) == 0 &&
          (!best_id || get_cost(node_id) < get_cost(*best_id))) {
        best_id = node_id;
      }
    }
    return best_id;
  }

  double get_penalized_cost(NodeId node_id) {
    return nodes_[node_id].leader_cost + (nodes_[node_id].is_noisy ? noise_penalty_ : 0);
  }

  /// Moves the live member with the lowest get_penalized_cost() to the front.
  void select_leader(std::vector<NodeId>& node_ids) {
    std::iter_swap(node_ids.begin(), std::ranges::min_element(node_ids, {}, [&](NodeId node_id) {
                     return std::tuple(!nodes_[node_id].is_alive(), nodes_[node_id].is_evicted,
                                       get_penalized_cost(node_id));
                   }));
  }

  void replace_lost_members() {
    for (const PlannedPartition& partition : input_.partitions) {
      std::vector<NodeId> node_ids = partition.node_ids;
      const auto lost_id = std::ranges::find(node_ids, SequencerState::kLost,
                                             [&](NodeId node_id) { return nodes_[node_id].state; });
      if (lost_id == node_ids.end() || partition.is_pending) {
        continue;
      }
      node_ids.erase(lost_id);
      if (const std::optional<NodeId> spare_id =
              select_member(node_ids, /*prefers_healthy=*/true)) {
        node_ids.push_back(*spare_id);
        change_partition(partition, std::move(node_ids));
      }
    }
  }

  [[nodiscard]] size_t count_live_nodes() const {
    return std::ranges::count_if(nodes_, [](const auto& entry) { return entry.second.is_alive(); });
  }

  /// Requires as many live nodes as the replication factor.
  std::vector<NodeId> select_initial_members(bool prefers_healthy) {
    std::vector<NodeId> node_ids;
    while (node_ids.size() < input_.replication_factor) {
      node_ids.push_back(*select_member(node_ids, prefers_healthy));
    }
    select_leader(node_ids);
    return node_ids;
  }

  void repeat_creations() {
    for (const PlannedPartition& partition : input_.partitions) {
      if (partition.leaderless_duration < kFailedCreationTimeout ||
          count_live_nodes() < input_.replication_factor) {
        continue;
      }
      std::vector<NodeId> node_ids = select_initial_members(/*prefers_healthy=*/true);
      const bool omits_failed_node = std::ranges::any_of(partition.node_ids, [&](NodeId node_id) {
        return !is_healthy(node_id) && std::ranges::count(node_ids, node_id) == 0;
      });
      if (omits_failed_node || partition.leaderless_duration >= kCreationTimeout) {
        change_partition(partition, std::move(node_ids));
      }
    }
  }

  /// Their members are provisional, until a sequencer reports their logs.
  void add_existing_partitions() {
    if (input_.partitions.empty()) {
      return;
    }
    for (size_t id = input_.partitions.size() + 1; id <= input_.existing_partition_count; ++id) {
      changes_.push_back({{static_cast<uint32_t>(id)}, input_.partitions.front().node_ids});
    }
  }

  void create_partitions() {
    const size_t alive_count = count_live_nodes();
    if (alive_count < input_.replication_factor) {
      add_existing_partitions();
      return;
    }
    const size_t partition_count = std::min<size_t>(
        std::max(alive_count * input_.partitions_per_sequencer, input_.partition_count_min),
        kPartitionIdLimit - 1);
    for (size_t id = input_.partitions.size() + 1; id <= partition_count; ++id) {
      std::vector<NodeId> node_ids = select_initial_members(/*prefers_healthy=*/false);
      const PartitionId partition_id{static_cast<uint32_t>(id)};
      count_partition(changes_.emplace_back(PlannedPartition{partition_id, std::move(node_ids)}),
                      1);
    }
  }

  /// Makes one move that improves a partition's zone spread, or keeps it and evens member costs.
  bool move_member() {
    double lowest_cost = std::numeric_limits<double>::max();
    std::set<std::string_view> zones;
    for (const auto& [node_id, node] : nodes_) {
      if (node.is_alive()) {
        lowest_cost = std::min(lowest_cost, node.member_cost);
        zones.insert(node.zone);
      }
    }
    for (const PlannedPartition& partition : input_.partitions) {
      if (is_changed(partition)) {
        continue;
      }
      for (const NodeId old_id : partition.node_ids) {
        std::vector<NodeId> node_ids = partition.node_ids;
        std::erase(node_ids, old_id);
        const std::pair old_rank(count_zone_peers(old_id, node_ids), nodes_[old_id].member_cost);
        const double threshold = partition.cost + nodes_[old_id].member_margin;
        // Spares a balanced cluster the search over all nodes.
        if ((old_rank.first == 0 || zones.size() == 1) &&
            lowest_cost + threshold >= old_rank.second) {
          continue;
        }
        const std::optional<NodeId> new_id = select_member(node_ids);
        if (new_id && std::pair(count_zone_peers(*new_id, node_ids),
                                nodes_[*new_id].member_cost + threshold) < old_rank) {
          node_ids.push_back(*new_id);
          change_partition(partition, std::move(node_ids));
          return true;
        }
      }
    }
    return false;
  }

  /// Keeps the members that lead in place of evicted ones, so that no leadership returns when an
  /// eviction ends.
  void adopt_successors() {
    for (const PlannedPartition& partition : input_.partitions) {
      std::vector<NodeId> node_ids = partition.node_ids;
      const auto leader_id = std::ranges::find(node_ids, partition.leader_id);
      if (nodes_[node_ids.front()].is_evicted && leader_id != node_ids.end() &&
          !nodes_[*leader_id].is_evicted) {
        std::iter_swap(node_ids.begin(), leader_id);
        change_partition(partition, std::move(node_ids));
      }
    }
  }

  bool move_leader() {
    for (const PlannedPartition& partition : input_.partitions) {
      std::vector<NodeId> node_ids = partition.node_ids;
      select_leader(node_ids);
      const Node& source = nodes_[partition.node_ids.front()];
      const Node& target = nodes_[node_ids.front()];
      const double source_cost =
          target.is_busy ? source.leader_cost : get_penalized_cost(partition.node_ids.front());
      if (get_penalized_cost(node_ids.front()) + partition.cost + source.leader_margin <
              source_cost &&
          !source.is_evicted && !is_changed(partition)) {
        change_partition(partition, std::move(node_ids));
        return true;
      }
    }
    return false;
  }

  /// Passes load from a leader to a node with which it shares no partition. Each node in between
  /// takes one light partition and hands over another.
  bool move_leader_chain() {
    LedPartitions led_partitions;
    for (const PlannedPartition& partition : input_.partitions) {
      if (partition.cost <= kChainedCostMax && !nodes_[partition.node_ids.front()].is_noisy &&
          !is_changed(partition)) {
        led_partitions[partition.node_ids.front()].push_back(&partition);
      }
    }
    return std::ranges::any_of(nodes_, [&](const auto& entry) {
      return move_leader_chain_from(entry.first, led_partitions);
    });
  }

  /// Searches breadth first for a chain whose nodes all end below the present cost of `source_id`.
  bool move_leader_chain_from(NodeId source_id, LedPartitions& led_partitions) {
    const double cost_limit = nodes_[source_id].leader_cost;
    std::map<NodeId, const PlannedPartition*> taken_partitions{{source_id, nullptr}};
    for (std::deque queue{source_id}; !queue.empty(); queue.pop_front()) {
      NodeId node_id = queue.front();
      const PlannedPartition* taken = taken_partitions[node_id];
      const double cost = taken == nullptr ? cost_limit
                                           : nodes_[node_id].leader_cost + taken->cost +
                                                 nodes_[source_id].leader_margin;
      if (cost < cost_limit) {
        for (; taken != nullptr; taken = taken_partitions[node_id]) {
          std::vector<NodeId> node_ids = taken->node_ids;
          std::iter_swap(node_ids.begin(), std::ranges::find(node_ids, node_id));
          node_id = taken->node_ids.front();
          change_partition(*taken, std::move(node_ids));
        }
        return true;
      }
      for (const PlannedPartition* partition : led_partitions[node_id]) {
        for (const NodeId member_id : partition->node_ids) {
          if (cost - partition->cost < cost_limit && nodes_[member_id].is_alive() &&
              !nodes_[member_id].is_noisy &&
              taken_partitions.emplace(member_id, partition).second) {
            queue.push_back(member_id);
          }
        }
      }
    }
    return false;
  }

  PlannerInput input_;
  std::map<NodeId, Node> nodes_;
  double noise_penalty_ = 0;
  std::vector<PlannedPartition> changes_;
};

}  // namespace

double get_partition_cost(uint32_t live_arena_count, double commands_per_s) {
  // The entry of each tick costs as much as this many arenas or commands in it.
  constexpr double kLiveArenasPerUnit = 25;
  constexpr double kCommandsPerSecondPerUnit = 2'500;
  return 1 + live_arena_count / kLiveArenasPerUnit + commands_per_s / kCommandsPerSecondPerUnit;
}

std::vector<PlannedPartition> plan_partitions(PlannerInput input) {
  return Planner(std::move(input)).plan();
}

}  // namespace tickarena
