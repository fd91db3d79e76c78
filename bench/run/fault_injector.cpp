#include "bench/fault_injector.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/address.hpp"

namespace tickarena::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLoadPollInterval = 100ms;
constexpr Duration kExitPollInterval = 20ms;
constexpr Duration kThrottlePeriod = 50ms;

fs::path get_copy_directory(const LocalNode& node, size_t fault_index) {
  return fmt::format("{}.stale-{}", node.config.data_directory, fault_index);
}

/// Copies a directory that is in use, as a backup tool would. Skips files that vanish meanwhile.
void copy_directory(const fs::path& source, const fs::path& destination) {
  std::error_code error;
  fs::create_directories(destination, error);
  for (fs::directory_iterator entry(source, error), end; entry != end; entry.increment(error)) {
    if (entry->is_directory(error)) {
      copy_directory(*entry, destination / entry->path().filename());
    } else {
      fs::copy_file(*entry, destination / entry->path().filename(), error);
    }
  }
}

std::string get_ip_address(const LocalNode& node) {
  return parse_host_and_port(node.config.peer_address)->host;
}

}  // namespace

FaultInjector::FaultInjector(const Plan& plan, LocalCluster& cluster, fs::path work_directory,
                             const ResourceMonitor& monitor, GatewayApi& api, RunClock& clock)
    : plan_(plan),
      cluster_(cluster),
      work_directory_(std::move(work_directory)),
      monitor_(monitor),
      api_(api),
      clock_(clock),
      admin_token_(cluster.issue_admin_token()),
      random_(plan.workload.seed) {
  const std::vector<Fault>& faults = plan.workload.faults;
  if (faults.empty()) {
    return;
  }
  poll_cluster_load();
  // Late in warm-up, the copies hold sessions and ticks, and making them disturbs no measurement.
  const Duration first_fault_at = std::ranges::min(faults, {}, &Fault::at).at;
  clock.schedule_task(std::min(plan.workload.warmup, first_fault_at) * 2 / 3,
                      [this] { copy_disks(); });
  for (size_t index = 0; index < faults.size(); ++index) {
    clock.schedule_task(faults[index].at, [this, index] { start_fault(index); });
  }
}

void FaultInjector::add_observations(ClusterObservations& observations) const {
  for (const auto& [index, fault] : faults_) {
    observations.faults.push_back(fault);
  }
  std::ranges::copy(failures_, std::back_inserter(observations.failures));
}

void FaultInjector::poll_cluster_load() {
  const Duration now = clock_.get_elapsed();
  size_t busiest_index = 0;
  for (size_t index = 0; index < plan_.workload.arenas.size(); ++index) {
    if (get_command_rate(plan_.workload, index, now) >
        get_command_rate(plan_.workload, busiest_index, now)) {
      busiest_index = index;
    }
  }
  // During a fault a request may fail; the last answer then stands.
  api_.get_cluster(admin_token_, [this](Result<ClusterStatus> status) {
    if (status) {
      load_.status = std::move(*status);
    }
  });
  api_.get_arena(admin_token_, plan_.get_arena_id(busiest_index),
                 [this](Result<ArenaDetails> arena) {
                   if (arena) {
                     load_.busiest_replica_node_ids = std::move(arena->replica_node_ids);
                   }
                 });
  if (faults_.size() < plan_.workload.faults.size()) {
    clock_.schedule_task(now + kLoadPollInterval, [this] { poll_cluster_load(); });
  }
}

void FaultInjector::copy_disks() {
  disk_copy_ = std::async(std::launch::async, [this] {
    for (size_t index = 0; index < plan_.workload.faults.size(); ++index) {
      const Fault& fault = plan_.workload.faults[index];
      for (const LocalNode& node : cluster_.get_nodes()) {
        if (fault.action == FaultAction::kStaleDisk && fault.can_hit_role(node.config.role)) {
          copy_directory(node.config.data_directory, get_copy_directory(node, index));
        }
      }
    }
  });
}

void FaultInjector::start_fault(size_t fault_index) {
  const Fault& fault = plan_.workload.faults[fault_index];
  std::vector<TargetCandidate> candidates;
  for (const LocalNode& node : cluster_.get_nodes()) {
    const NodeId id = node.config.node_id;
    if (!faulty_node_ids_.contains(id) && cluster_.get_process_id(id)) {
      candidates.push_back(
          {id, node.config.role, node.config.zone, monitor_.get_recent_cpu_cores(id)});
    }
  }
  const std::vector<NodeId> targets = select_targets(plan_, fault, candidates, load_, random_);
  InjectedFault& injected =
      faults_[fault_index] = {.fault = fault, .started_at = clock_.get_elapsed()};
  for (const NodeId target : targets) {
    injected.node_names.push_back(cluster_.get_node(target).name);
    faulty_node_ids_.insert(target);
  }
  spdlog::info("time_s={:.3f}: {} {}", to_seconds(injected.started_at),
               kFaultActionNames[static_cast<size_t>(fault.action)],
               fmt::join(injected.node_names, " "));
  record_result(fault_index,
                targets.empty() ? make_error(ErrorCode::kNotFound, "no node of the role is healthy")
                                : start_action(fault_index, targets));
  const Duration load_end = plan_.workload.duration;
  clock_.schedule_task(std::min(fault.at + fault.duration.value_or(load_end), load_end),
                       [this, fault_index, targets] { end_fault(fault_index, targets); });
}

void FaultInjector::end_fault(size_t fault_index, const std::vector<NodeId>& targets) {
  InjectedFault& injected = faults_.at(fault_index);
  if (injected.fault.action == FaultAction::kRestart &&
      clock_.get_elapsed() < plan_.workload.duration &&
      !std::ranges::all_of(targets, [&](NodeId target) { return cluster_.has_exited(target); })) {
    clock_.schedule_task(clock_.get_elapsed() + kExitPollInterval,
                         [this, fault_index, targets] { end_fault(fault_index, targets); });
    return;
  }
  record_result(fault_index, end_action(injected.fault.action, targets));
  injected.ended_at = clock_.get_elapsed();
  for (const NodeId target : targets) {
    faulty_node_ids_.erase(target);
  }
}

Result<void> FaultInjector::start_action(size_t fault_index, const std::vector<NodeId>& targets) {
  const FaultAction action = plan_.workload.faults[fault_index].action;
  if (action == FaultAction::kSlow) {
    throttle_nodes(fault_index, targets, clock_.get_elapsed());
    return {};
  }
  if (action == FaultAction::kRestart) {
    for (const NodeId target : targets) {
      cluster_.terminate_node(target);
    }
    return {};
  }
  for (const NodeId target : targets) {
    const LocalNode& node = cluster_.get_node(target);
    if (action == FaultAction::kPartition) {
      isolated_addresses_.insert(get_ip_address(node));
    } else if (action != FaultAction::kDiverge) {
      // Killing a process takes a while, so all targets are stopped at the same instant first.
      cluster_.pause_node(target);
    } else if (const auto process_id = cluster_.get_process_id(target);
               process_id && node.config.role == NodeRole::kSimulator) {
      kill(*process_id, SIGUSR1);
      faults_.at(fault_index).corrupted_node_ids.push_back(target);
    }
  }
  if (action == FaultAction::kPartition) {
    return set_isolated_addresses(isolated_addresses_, work_directory_);
  }
  if (action != FaultAction::kPause && action != FaultAction::kDiverge) {
    for (const NodeId target : targets) {
      cluster_.kill_node(target);
    }
  }
  if (action == FaultAction::kWipeDisk || action == FaultAction::kStaleDisk) {
    for (const NodeId target : targets) {
      TICKARENA_RETURN_IF_ERROR(replace_disk(cluster_.get_node(target), fault_index));
    }
  }
  return {};
}

Result<void> FaultInjector::end_action(FaultAction action, const std::vector<NodeId>& targets) {
  for (const NodeId target : targets) {
    if (action == FaultAction::kPartition) {
      isolated_addresses_.erase(get_ip_address(cluster_.get_node(target)));
    } else if (action == FaultAction::kPause || action == FaultAction::kSlow) {
      cluster_.resume_node(target);
    } else if (action != FaultAction::kDiverge) {
      TICKARENA_RETURN_IF_ERROR(cluster_.restart_node(target));
    }
  }
  return action == FaultAction::kPartition
             ? set_isolated_addresses(isolated_addresses_, work_directory_)
             : Result<void>();
}

void FaultInjector::throttle_nodes(size_t fault_index, const std::vector<NodeId>& targets,
                                   Duration start) {
  const InjectedFault& injected = faults_.at(fault_index);
  if (injected.ended_at != Duration::zero()) {
    return;
  }
  std::ranges::for_each(targets, std::bind_front(&LocalCluster::pause_node, &cluster_));
  const Duration pause = to_duration(to_seconds(kThrottlePeriod) * (1 - injected.fault.cpu_share));
  clock_.schedule_task(start + pause, [this, targets] {
    std::ranges::for_each(targets, std::bind_front(&LocalCluster::resume_node, &cluster_));
  });
  const Duration end = start + kThrottlePeriod;
  clock_.schedule_task(end, [=, this] { throttle_nodes(fault_index, targets, end); });
}

Result<void> FaultInjector::replace_disk(const LocalNode& node, size_t fault_index) {
  const fs::path directory = node.config.data_directory;
  try {
    // Deleting or copying files now would stall the syncs of the other nodes, which share the disk.
    fs::rename(directory, fmt::format("{}.replaced-{}", directory.string(), fault_index));
    if (plan_.workload.faults[fault_index].action == FaultAction::kStaleDisk) {
      disk_copy_.wait();
      fs::rename(get_copy_directory(node, fault_index), directory);
    } else {
      fs::create_directory(directory);
    }
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
  return {};
}

void FaultInjector::record_result(size_t fault_index, const Result<void>& result) {
  if (!result) {
    failures_.push_back(
        fmt::format("faults[{}] was not carried out: {}", fault_index, result.error().message));
  }
}

}  // namespace tickarena::bench
