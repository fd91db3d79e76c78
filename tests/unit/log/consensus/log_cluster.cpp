#include "log_cluster.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "base/assert.hpp"
#include "log/consensus/recovery_plan.hpp"
#include "support/simulated_environment.hpp"

namespace tickarena {
namespace {

constexpr size_t kSnapshotPaddingBytes = 3000;

}  // namespace

Bytes encode_state(LogIndex applied_index) {
  Bytes state;
  for (ByteWriter writer(state); state.size() < kSnapshotPaddingBytes;) {
    writer.write(applied_index.value + state.size());
  }
  return state;
}

/// Its state is the index of the last applied entry; the checker knows what precedes that.
class LogCluster::CheckedStateMachine final : public StateMachine {
 public:
  CheckedStateMachine(Environment& environment, NodeId node_id, const NodeBehavior& behavior,
                      LogChecker& checker)
      : environment_(static_cast<SimulatedEnvironment&>(environment)),
        node_id_(node_id),
        behavior_(behavior),
        checker_(checker) {}

  void apply_entry(const CommittedEntry& entry) override {
    checker_.check_entry(node_id_, std::exchange(applied_index_, entry.index), entry);
    if (leader_term_ && entry.term != *leader_term_) {
      checker_.add_violation(fmt::format("leader {} applied term {}", node_id_, entry.term));
    }
  }

  void on_leadership_gained(Term term) override {
    TICKARENA_ASSERT(!leader_term_);
    leader_term_ = term;
    checker_.check_leader(node_id_, term, applied_index_);
  }

  void on_leadership_lost() override {
    TICKARENA_ASSERT(leader_term_);
    leader_term_.reset();
  }

  void save_snapshot(SnapshotCallback callback) override {
    const Result<Bytes> state = behavior_.fails_saves
                                    ? make_error(ErrorCode::kIoError, "injected failure")
                                    : Result<Bytes>(encode_state(applied_index_));
    if (behavior_.save_delay == 0ms) {
      callback(state);
    } else {
      environment_.post_after(behavior_.save_delay, [callback, state] { callback(state); });
    }
  }

  Result<void> load_snapshot(ByteView snapshot) override {
    if (behavior_.fails_loads) {
      return make_error(ErrorCode::kUnsupportedVersion, "injected failure");
    }
    applied_index_ = LogIndex{ByteReader(snapshot).read<uint64_t>()};
    TICKARENA_ASSERT(!leader_term_ && snapshot == encode_state(applied_index_));
    return {};
  }

  [[nodiscard]] bool is_backfilled() const override { return behavior_.is_backfilled; }
  [[nodiscard]] bool is_leader() const { return leader_term_.has_value(); }
  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }

 private:
  SimulatedEnvironment& environment_;
  NodeId node_id_;
  const NodeBehavior& behavior_;
  LogChecker& checker_;
  LogIndex applied_index_;
  std::optional<Term> leader_term_;
};

class LogCluster::Process final : public StateMachineProvider {
 public:
  Process(LogCluster& cluster, Environment& environment, NodeId node_id)
      : cluster_(cluster), environment_(environment), network_(environment, node_id, "test") {}

  Result<void> start() {
    const NodeId node_id = network_.get_node_id();
    auto log = LogHost::open(environment_, network_, cluster_.options_.log);
    TICKARENA_RETURN_IF_ERROR(log);
    log_ = std::move(*log);
    log_->add_provider(PartitionId{0}, PartitionId{kPartitionIdLimit - 1}, *this);
    for (const NodeId peer_id : cluster_.node_ids_) {
      if (peer_id < node_id) {
        network_.connect(peer_id, get_host(peer_id) + ":1");
      }
    }
    return network_.listen(get_host(node_id) + ":1");
  }

  StateMachine& create_state_machine(PartitionId partition_id) override {
    const NodeId node_id = network_.get_node_id();
    const auto [entry, is_new] = state_machines_.try_emplace(partition_id, environment_, node_id,
                                                             cluster_.get_behavior(node_id),
                                                             cluster_.get_checker(partition_id));
    TICKARENA_ASSERT(is_new);
    return entry->second;
  }

  void remove_state_machine(PartitionId partition_id) override {
    TICKARENA_ASSERT(!state_machines_.at(partition_id).is_leader());
    state_machines_.erase(partition_id);
  }

  CheckedStateMachine* find_state_machine(PartitionId partition_id) {
    const auto entry = state_machines_.find(partition_id);
    return entry == state_machines_.end() ? nullptr : &entry->second;
  }

  LogHost& get_log() { return *log_; }

 private:
  LogCluster& cluster_;
  Environment& environment_;
  PeerNetwork network_;
  std::unique_ptr<LogHost> log_;
  std::map<PartitionId, CheckedStateMachine> state_machines_;
};

LogCluster::LogCluster(const LogClusterOptions& options)
    : options_(options), simulation_(options.simulation) {
  spdlog::set_level(std::getenv("TICKARENA_TEST_LOG") ? spdlog::level::info : spdlog::level::off);
  for (NodeId node_id{1}; node_id.value <= options.node_count; node_id = node_id.next()) {
    node_ids_.push_back(node_id);
    nodes_[node_id].machine = &simulation_.add_machine(get_host(node_id));
  }
  for (const NodeId node_id : node_ids_) {
    TICKARENA_ASSERT(start_node(node_id));
  }
  exchange_plans();
}

LogCluster::~LogCluster() = default;

void LogCluster::create_partition(const NodeList& node_ids, PartitionId partition_id) {
  partitions_[partition_id].initial_ids = node_ids;
  set_desired_voters(node_ids, partition_id);
}

void LogCluster::set_desired_voters(const NodeList& node_ids, PartitionId partition_id) {
  partitions_.at(partition_id).desired_ids = node_ids;
  for (const NodeId node_id : node_ids_) {
    if (get_machine(node_id).is_running()) {
      publish_partitions(node_id);
    }
  }
}

void LogCluster::publish_partitions(NodeId node_id) {
  for (const auto& [partition_id, partition] : partitions_) {
    get_log(node_id).create_partition(partition_id, partition.initial_ids);
    get_log(node_id).set_desired_voters(partition_id, partition.desired_ids);
  }
  get_machine(node_id).request_poll();
}

void LogCluster::exchange_plans() {
  for (const auto& [node_id, node] : nodes_) {
    if (!node.machine->is_running() || node.machine->is_paused() ||
        get_network().is_blocked(get_host(node_id), "controller")) {
      continue;
    }
    for (const auto& [partition_id, partition] : partitions_) {
      if (partition.plan.generation() != 0) {
        get_log(node_id).add_plan(partition.plan);
        node.machine->request_poll();
      }
    }
    for (const pb::RecoveryPlan& request : get_log(node_id).get_plan_requests()) {
      pb::RecoveryPlan& plan = partitions_.at({request.partition_id()}).plan;
      // With a constant clock, only the plans order the generations.
      plan = make_recovery_plan(request, plan.generation(), {}).value_or(plan);
    }
  }
  simulation_.schedule(100ms, [this] { exchange_plans(); });
}

Result<void> LogCluster::start_node(NodeId node_id) {
  Node& node = nodes_.at(node_id);
  Environment& environment = node.machine->start_process();
  node.process = &node.machine->emplace<Process>(*this, environment, node_id);
  Result<void> result = node.process->start();
  if (result) {
    publish_partitions(node_id);
  } else {
    kill_node(node_id);
  }
  return result;
}

void LogCluster::restart_node(NodeId node_id, const std::optional<DiskImage>& image) {
  get_machine(node_id).cut_power();
  if (image) {
    get_machine(node_id).get_disk().restore_image(*image);
  }
  TICKARENA_ASSERT(start_node(node_id));
}

void LogCluster::set_blocked(NodeId source_id, NodeId target_id, bool is_blocked) {
  get_network().set_blocked(get_host(source_id), get_host(target_id), is_blocked);
}

void LogCluster::cut_link(NodeId first_id, NodeId second_id) {
  set_blocked(first_id, second_id, true);
  set_blocked(second_id, first_id, true);
}

bool LogCluster::wait_for_leader(NodeId node_id, PartitionId partition_id) {
  return simulation_.run_until([&] { return find_leaders(partition_id) == NodeList{node_id}; },
                               30s);
}

bool LogCluster::is_settled(PartitionId partition_id, const Partition& partition) {
  NodeList voter_ids = partition.desired_ids;
  std::ranges::sort(voter_ids);
  return find_leaders(partition_id) == NodeList{partition.desired_ids.front()} &&
         std::ranges::all_of(node_ids_, [&](NodeId node_id) {
           const auto status = get_status(node_id, partition_id);
           if (!std::ranges::binary_search(voter_ids, node_id)) {
             return !status;
           }
           return status && status->is_healthy && status->voter_ids == voter_ids &&
                  status->learner_ids.empty() && status->applied_index == status->last_index &&
                  find_state_machine(node_id, partition_id)->get_applied_index() ==
                      partition.checker.get_last_index();
         });
}

bool LogCluster::wait_until_settled(Duration timeout) {
  return simulation_.run_until(
      [&] {
        return std::ranges::all_of(
            partitions_, [&](const auto& pair) { return is_settled(pair.first, pair.second); });
      },
      timeout);
}

Result<LogIndex> LogCluster::propose(NodeId node_id, PartitionId partition_id, size_t size) {
  get_machine(node_id).request_poll();
  return get_log(node_id).propose(partition_id, fmt::format("{:<{}}", ++proposal_count_, size));
}

std::shared_ptr<std::optional<bool>> LogCluster::start_read(NodeId node_id,
                                                            PartitionId partition_id) {
  auto outcome = std::make_shared<std::optional<bool>>();
  LogChecker& checker = get_checker(partition_id);
  get_log(node_id).request_read_index(
      partition_id,
      [=, this, &checker, required_index = checker.get_last_index()](const Result<void>& result) {
        *outcome = result.has_value();
        if (result) {
          checker.check_read(node_id,
                             find_state_machine(node_id, partition_id)->get_applied_index(),
                             required_index);
        }
      });
  get_machine(node_id).request_poll();
  return outcome;
}

bool LogCluster::commit_entries(int count, PartitionId partition_id, Duration timeout) {
  for (int number = 0; number < count; ++number) {
    const LogIndex last_index = get_checker(partition_id).get_last_index();
    std::map<NodeId, Term> proposal_terms;
    const auto is_committed = [&] {
      if (get_checker(partition_id).get_last_index() > last_index) {
        return true;
      }
      for (const NodeId node_id : find_leaders(partition_id)) {
        const Term term = get_status(node_id, partition_id)->term;
        if (proposal_terms[node_id] != term && propose(node_id, partition_id)) {
          proposal_terms[node_id] = term;
        }
      }
      return false;
    };
    if (!simulation_.run_until(is_committed, timeout)) {
      return false;
    }
  }
  return true;
}

LogCluster::CheckedStateMachine* LogCluster::find_state_machine(NodeId node_id,
                                                                PartitionId partition_id) {
  return get_machine(node_id).is_running()
             ? nodes_.at(node_id).process->find_state_machine(partition_id)
             : nullptr;
}

NodeList LogCluster::find_leaders(PartitionId partition_id) {
  NodeList leader_ids;
  for (const NodeId node_id : node_ids_) {
    const CheckedStateMachine* state_machine = find_state_machine(node_id, partition_id);
    if (state_machine != nullptr && state_machine->is_leader()) {
      leader_ids.push_back(node_id);
    }
  }
  return leader_ids;
}

std::optional<PartitionStatus> LogCluster::get_status(NodeId node_id, PartitionId partition_id) {
  return get_machine(node_id).is_running() ? get_log(node_id).get_status(partition_id)
                                           : std::nullopt;
}

std::string LogCluster::get_violations() const {
  std::string text;
  for (const auto& [partition_id, partition] : partitions_) {
    for (const std::string& violation : partition.checker.get_violations()) {
      text += fmt::format("partition {}: {}\n", partition_id, violation);
    }
  }
  // One violation causes many more.
  return text.substr(0, 500);
}

std::string LogCluster::describe_members() {
  std::string text;
  for (const auto& [partition_id, partition] : partitions_) {
    text += fmt::format("partition {}, desired [{}], acknowledged index {}\n", partition_id,
                        fmt::join(partition.desired_ids, " "), partition.checker.get_last_index());
    for (const NodeId node_id : node_ids_) {
      if (const auto status = get_status(node_id, partition_id)) {
        text += fmt::format(
            "  node {}: {} of {} in term {}, voters [{}], learners [{}], last {}, commit {}, "
            "applied {}, snapshot {} {}\n",
            node_id, get_role_name(status->role), status->leader_id.value_or(NodeId{}),
            status->term, fmt::join(status->voter_ids, " "), fmt::join(status->learner_ids, " "),
            status->last_index, status->commit_index, status->applied_index, status->snapshot_index,
            status->problem);
      }
    }
  }
  return text;
}

LogChecker& LogCluster::get_checker(PartitionId partition_id) {
  return partitions_.at(partition_id).checker;
}

LogHost& LogCluster::get_log(NodeId node_id) {
  TICKARENA_ASSERT(get_machine(node_id).is_running());
  return nodes_.at(node_id).process->get_log();
}

}  // namespace tickarena
