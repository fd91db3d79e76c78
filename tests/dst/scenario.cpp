#include "dst/scenario.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/coverage.hpp"
#include "dst/checkers.hpp"
#include "dst/fault_injector.hpp"
#include "dst/simulation_log.hpp"

namespace tickarena::dst {
namespace {

constexpr Duration kStepInterval = 10ms;
/// Time that a healed cluster gets to serve every client and restore its redundancy.
constexpr Duration kProgressTimeout = 30s;

/// Names what is awaited, or is empty once nothing is.
using Obstacle = std::optional<std::string>;

SimulationOptions draw_simulation_options(uint64_t seed) {
  Random random(mix_bits(seed));
  return {.seed = seed,
          .network_latency = {50us, random.draw_duration(100us, 4ms)},
          .disk_task_latency = {100us, random.draw_duration(1ms, 15ms)},
          .compute_task_latency = {20us, random.draw_duration(100us, 3ms)},
          .send_buffer_bytes_max = size_t{1} << random.draw_between(9, 16)};
}

class Scenario {
 public:
  explicit Scenario(uint64_t seed)
      : simulation_(draw_simulation_options(seed)),
        log_(simulation_),
        random_(simulation_.get_random()),
        cluster_(simulation_, draw_cluster_shape(random_)),
        admin_machine_(simulation_.add_machine("admin")),
        api_(admin_machine_.emplace<GatewayApi>(admin_machine_.start_process(),
                                                cluster_.get_client_urls(NodeRole::kGateway), 2s)),
        admin_token_(cluster_.sign_token(Role::kAdmin, std::nullopt, "admin")) {}

  ~Scenario() {
    for (Participant& participant : participants_) {
      participant.stop();
    }
  }

  void run(ScenarioResult& result) {
    if (create_arenas()) {
      run_faults();
    }
    for (const ArenaRecord& record : records_) {
      if (const std::optional<History> history = export_history(record.arena_id)) {
        std::ranges::copy(check_promises(record, *history), std::back_inserter(violations_));
      }
      for (const CommandRecord& command : record.commands) {
        result.acknowledged_count += command.acknowledgements.size();
      }
      for (const ViewerRecord& viewer : record.viewers) {
        result.frame_count += viewer.updates.size();
      }
    }
    // A lost arena cannot be exported, which export_history() reports.
    for (const ArenaId arena_id : std::set(spare_arena_ids_)) {
      if (violations_.empty()) {
        export_history(arena_id);
      }
    }
    result.violations = violations_;
    result.trace_hash = simulation_.get_network().get_trace_hash();
  }

 private:
  bool create_arenas() {
    if (!wait_until([&] { return find_cluster_obstacle(); })) {
      return false;
    }
    constexpr std::array kSceneKinds = {"field", "field", "pile", "chains"};
    for (int64_t count = random_.draw_between(1, 2); count > 0; --count) {
      const std::string scene =
          fmt::format(R"({{"kind": "{}", "bodies": 12, "rovers": 2, "seed": 1}})",
                      kSceneKinds[random_.draw_below(kSceneKinds.size())]);
      const auto arena_id = call_api<ArenaId>(
          [&](const auto& callback) { api_.create_arena(admin_token_, "arena", scene, callback); });
      if (!arena_id) {
        return false;
      }
      ArenaRecord& record = records_.emplace_back(ArenaRecord{.arena_id = *arena_id});
      constexpr std::array kCommandRates = {2.0, 10.0, 30.0, 30.0, 90.0};
      if (!add_participant(record, Role::kStudent, 10) ||
          !add_participant(record, Role::kStudent,
                           kCommandRates[random_.draw_below(kCommandRates.size())]) ||
          !add_participant(record, Role::kSpectator, 0)) {
        return false;
      }
    }
    return true;
  }

  bool add_participant(ArenaRecord& record, Role role, double commands_per_s) {
    const std::string name = fmt::format("{}-{}", get_role_name(role), participants_.size() + 1);
    const std::string token = cluster_.sign_token(role, record.arena_id, name);
    auto join =
        call_api<JoinResponse>([&](const auto& callback) { api_.join_arena(token, callback); });
    if (!join) {
      return false;
    }
    // Viewers of one arena use different routers, as a large audience does.
    std::vector<std::string>& urls = join->router_urls;
    if (role == Role::kSpectator) {
      urls.clear();
      for (const std::string& url : cluster_.get_client_urls(NodeRole::kRouter)) {
        urls.push_back(url + "/v1/view");
      }
    }
    std::swap(urls.front(), urls[random_.draw_below(urls.size())]);
    participants_.emplace_back(simulation_, record, ParticipantOptions{name, *join, commands_per_s})
        .start();
    return true;
  }

  void run_faults() {
    FaultInjector injector(simulation_, cluster_, participants_);
    const Instant end_time = simulation_.get_time() + injector.draw_run_duration();
    while (simulation_.get_time() < end_time) {
      injector.advance();
      if (random_.draw_below(100) == 0) {
        create_spare_arena();
      }
      step();
    }
    injector.heal();
    if (!wait_for_progress()) {
      return;
    }
    // What was acknowledged must be on disk, not only in memory.
    if (random_.draw_below(2) == 0) {
      injector.cycle_cluster_power();
      if (!wait_for_progress()) {
        return;
      }
    }
    for (Participant& participant : participants_) {
      participant.set_sending(false);
    }
    wait_until([&] { return find_unresolved_command(); });
  }

  /// Creates an arena that no client joins, without waiting for the response.
  void create_spare_arena() {
    api_.create_arena(admin_token_, "spare", "{}", [this](const Result<ArenaId>& arena_id) {
      if (arena_id && !spare_arena_ids_.insert(*arena_id).second) {
        violations_.push_back({"saved", fmt::format("arena {} was created twice", *arena_id)});
      }
    });
  }

  bool wait_for_progress() {
    const Instant start_time = simulation_.get_time() + 100ms;
    return wait_until([&]() -> Obstacle {
      for (const Participant& participant : participants_) {
        if (Obstacle obstacle = participant.find_progress_obstacle(start_time)) {
          return find_cluster_obstacle().value_or(*obstacle);
        }
      }
      return find_cluster_obstacle();
    });
  }

  Obstacle find_cluster_obstacle() {
    for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
      if (const Obstacle obstacle = cluster_.find_recovery_obstacle(*node)) {
        return fmt::format("{} has not recovered: {}", node->machine->get_host(), *obstacle);
      }
    }
    return std::nullopt;
  }

  /// Also waits for the tick of each scheduled command, so that the log can be checked for it.
  Obstacle find_unresolved_command() const {
    if (std::ranges::any_of(participants_, &Participant::has_unresolved_commands)) {
      return "a command has no outcome";
    }
    for (const ArenaRecord& record : records_) {
      const Tick newest_tick = record.commit_times.rbegin()->first;
      for (const CommandRecord& command : record.commands) {
        if (!command.sequences.empty() && command.target_tick > newest_tick) {
          return fmt::format("arena {} does not reach tick {}", record.arena_id,
                             command.target_tick);
        }
      }
    }
    return std::nullopt;
  }

  /// Stops the arena's clients first, so that the log covers everything that they saw.
  std::optional<History> export_history(ArenaId arena_id) {
    for (Participant& participant : participants_) {
      if (participant.get_arena_id() == arena_id) {
        participant.stop();
      }
    }
    History history;
    Tick next_tick{1};
    while (history.empty() || next_tick.value <= history.front().committed_tick()) {
      auto page = call_api<pb::HistoryPage>([&](const auto& callback) {
        api_.get_history_page(admin_token_, arena_id, next_tick, callback);
      });
      if (!page) {
        return std::nullopt;
      }
      next_tick.value += page->tick_count();
      history.push_back(std::move(*page));
    }
    return history;
  }

  /// Repeats the request that `send_request` makes until it succeeds.
  template <typename Value, typename SendRequest>
  std::optional<Value> call_api(SendRequest send_request) {
    struct Call {
      bool is_in_flight = false;
      Result<Value> result = make_error(ErrorCode::kTimeout, "no response");
    };
    const auto call = std::make_shared<Call>();
    const bool has_succeeded = wait_until([&]() -> Obstacle {
      if (call->result) {
        return std::nullopt;
      }
      if (!std::exchange(call->is_in_flight, true)) {
        send_request([call](Result<Value> result) { *call = {false, std::move(result)}; });
      }
      return "a request failed: " + call->result.error().message;
    });
    return has_succeeded ? std::optional(std::move(*call->result)) : std::nullopt;
  }

  /// Returns false, after recording a violation, if an obstacle outlasts kProgressTimeout.
  template <typename FindObstacle>
  bool wait_until(FindObstacle find_obstacle) {
    const Instant deadline = simulation_.get_time() + kProgressTimeout;
    while (const Obstacle obstacle = find_obstacle()) {
      if (simulation_.get_time() >= deadline) {
        violations_.push_back({"progress", *obstacle});
        return false;
      }
      for (int count = 0; count < 5; ++count) {
        step();
      }
    }
    return true;
  }

  void step() {
    for (Participant& participant : participants_) {
      participant.advance();
    }
    admin_machine_.request_poll();
    simulation_.advance_to(simulation_.get_time() + kStepInterval);
    check_single_leader();
  }

  void check_single_leader() {
    for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
      if (!node->is_running()) {
        continue;
      }
      for (const ArenaRecord& record : records_) {
        const PartitionId partition_id = get_partition_id(record.arena_id);
        const auto status = node->node->find_log_host()->get_status(partition_id);
        if (!status || status->role != MemberRole::kLeader) {
          continue;
        }
        const NodeId node_id = node->config.node_id;
        NodeId& leader_id =
            leaders_.try_emplace({partition_id, status->term}, node_id).first->second;
        if (leader_id != node_id && violations_.empty()) {
          violations_.push_back(
              {"fork", fmt::format("nodes {} and {} lead partition {} in term {}", leader_id,
                                   node_id, partition_id, status->term)});
        }
      }
    }
  }

  Simulation simulation_;
  SimulationLog log_;
  Random& random_;
  SimulatedCluster cluster_;
  SimulatedMachine& admin_machine_;
  GatewayApi& api_;
  std::string admin_token_;
  std::deque<ArenaRecord> records_;
  std::set<ArenaId> spare_arena_ids_;
  std::deque<Participant> participants_;
  std::map<std::pair<PartitionId, Term>, NodeId> leaders_;
  std::vector<Violation> violations_;
};

}  // namespace

ScenarioResult run_scenario(uint64_t seed) {
  ScenarioResult result;
  set_coverage_observer([&](std::string_view name) {
    spdlog::debug("branch {}", name);
    if (!result.branches.contains(name)) {
      result.branches.emplace(name);
    }
  });
  Scenario(seed).run(result);
  set_coverage_observer({});
  return result;
}

}  // namespace tickarena::dst
