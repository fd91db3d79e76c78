#include "dst/scenario.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "client/protocol/common_messages.hpp"
#include "dst/account.hpp"
#include "dst/availability_schedules.hpp"
#include "dst/checkers.hpp"
#include "dst/controller_schedules.hpp"
#include "dst/durability_schedules.hpp"
#include "dst/fault_injector.hpp"
#include "dst/forced_recovery.hpp"
#include "dst/growth_schedule.hpp"
#include "dst/identity_schedules.hpp"
#include "dst/program_writer.hpp"
#include "dst/stale_map_schedule.hpp"
#include "dst/teacher.hpp"
#include "world_support/match_scene.hpp"

namespace tickarena::dst {
namespace {

enum class ScheduleKind : uint8_t { kDurability, kAvailability, kDataLoss };

struct Schedule {
  std::string_view name;
  void (*run)(Harness&);
  ScheduleKind kind;
  /// The share of the runs that begin with it. The remaining runs have only random faults.
  int percentage;
  bool needs_small_segments = false;
  bool starts_at_dense_limit = false;
};

constexpr auto kSchedules = std::to_array<Schedule>({
    {"last_members", lose_last_running_members, ScheduleKind::kDurability, 4},
    {"catch_up", lose_leader_during_catch_up, ScheduleKind::kDurability, 7, true},
    {"outdated_majority", restart_outdated_majority, ScheduleKind::kDurability, 7},
    {"damage_in_turn", damage_members_in_turn, ScheduleKind::kDurability, 5},
    {"link_cuts", cut_links_between_roles, ScheduleKind::kAvailability, 8},
    {"process_restart", restart_processes_without_minority, ScheduleKind::kAvailability, 5},
    {"declared_loss", declare_minority_lost, ScheduleKind::kAvailability, 5},
    {"suspension", crash_simulators_until_suspension, ScheduleKind::kAvailability, 3},
    {"forced_recovery", force_recovery_of_lagging_survivor, ScheduleKind::kDataLoss, 6},
    {"interrupted_recovery", restart_during_forced_recovery, ScheduleKind::kDataLoss, 5},
    {"foreign_disk", start_on_foreign_disk, ScheduleKind::kAvailability, 3},
    {"former_members", erase_former_members, ScheduleKind::kAvailability, 1},
    {"failed_addition", add_failing_sequencer, ScheduleKind::kAvailability, 2},
    {"stale_map", serve_with_stale_maps, ScheduleKind::kAvailability, 3},
    {"client_outage", isolate_clients_beyond_expiry, ScheduleKind::kAvailability, 2},
    {"growth", add_sequencers_with_slow_links, ScheduleKind::kAvailability, 3},
    {"rival_survivors", force_survivors_in_turn, ScheduleKind::kDataLoss, 3},
    {"controller_replacement", replace_controller_hosts, ScheduleKind::kAvailability, 2},
    {"overlapping_replacements", request_controller_replacements, ScheduleKind::kDurability, 1},
    {"recovery_after_replacement", force_recovery_after_replacement, ScheduleKind::kDataLoss, 1},
    {"resize", resize_across_dense_limit, ScheduleKind::kAvailability, 3, false, true},
    {"attendance", stop_students_and_router, ScheduleKind::kAvailability, 1},
});

/// Returns null for a run with only random faults.
const Schedule* find_schedule(uint64_t seed, std::string_view name) {
  auto percentile = static_cast<int>(mix_bits(~seed) % 100);
  for (const Schedule& schedule : kSchedules) {
    percentile -= schedule.percentage;
    if (name.empty() ? percentile < 0 : name == schedule.name) {
      return &schedule;
    }
  }
  return nullptr;
}

class Scenario {
 public:
  Scenario(uint64_t seed, const Schedule* schedule)
      : schedule_(schedule),
        has_gateway_students_(mix_bits(mix_bits(~seed)) % 3 == 0),
        has_match_(mix_bits(mix_bits(~seed)) % 7 == 0 ||
                   (schedule != nullptr && schedule->name == "attendance")),
        harness_(seed, schedule != nullptr && schedule->needs_small_segments,
                 schedule != nullptr && schedule->kind == ScheduleKind::kDataLoss,
                 schedule != nullptr && schedule->starts_at_dense_limit) {}

  ScenarioResult run(std::function<void()> on_time_advanced) {
    harness_.on_time_advanced = std::move(on_time_advanced);
    if (harness_.wait_for_recovery("at the first start") && create_arenas()) {
      run_faults();
    }
    check_histories();
    ScenarioResult result{.violations = harness_.violations,
                          .branches = harness_.branches,
                          .trace_hash = harness_.simulation.get_network().get_trace_hash()};
    for (const ArenaRecord& arena : harness_.arenas) {
      for (const CommandRecord& command : arena.commands) {
        result.acknowledged_count += command.acknowledgements.size();
      }
      for (const ViewerRecord& viewer : arena.viewers) {
        result.frame_count += viewer.updates.size();
      }
    }
    return result;
  }

 private:
  /// Records the error of `result`, if any, as a violation.
  template <typename Value>
  bool check_result(const Result<Value>& result) {
    if (!result) {
      harness_.violations.push_back(
          {protocol::is_retryable(result.error().code) ? "progress" : "saved",
           result.error().message});
    }
    return result.has_value();
  }

  bool create_arenas() {
    for (int64_t count = random_.draw_between(1, 2); count > 0; --count) {
      const std::string scene =
          fmt::format(R"({{"kind": "{}", "bodies": 12, "rovers": 2, "seed": 1}})",
                      draw_choice(random_, {"field", "field", "pile", "chains"}));
      const bool has_old_engine = random_.draw_below(4) == 0;
      const bool has_match = has_match_ && !has_old_engine;
      const Result<ArenaId> arena_id =
          has_old_engine ? admin_.create_old_engine_arena(scene)
                         : admin_.create_arena(has_match ? Bytes(kMatchSceneDocument) : scene);
      if (!check_result(arena_id)) {
        return false;
      }
      ArenaRecord& arena = harness_.arenas.emplace_back(ArenaRecord{
          .arena_id = *arena_id, .starts_with_old_engine = has_old_engine, .has_match = has_match});
      const std::array rates = {10.0, draw_choice(random_, {2.0, 10.0, 30.0, 30.0, 90.0})};
      // Two clients of one identity share its rate limit and its table of sessions.
      const bool shares_identity = random_.draw_below(5) == 0;
      const size_t gateway_student_index =
          has_gateway_students_ ? random_.draw_below(rates.size()) : rates.size();
      for (size_t index = 0; index < rates.size(); ++index) {
        const double identity_rate = shares_identity ? rates[0] + rates[1] : rates[index];
        if (!add_participant(
                arena, Role::kStudent, fmt::format("student-{}", shares_identity ? 0 : index),
                {.commands_per_s = rates[index],
                 .is_within_rate_limit = identity_rate <= limits::kCommandsPerSecondMax,
                 .uses_gateways = index == gateway_student_index})) {
          return false;
        }
      }
      if (!add_participant(arena, Role::kSpectator, "spectator", {}) ||
          (has_match &&
           !add_participant(arena, Role::kTeacher, "referee", {.commands_per_s = 2}))) {
        return false;
      }
    }
    return true;
  }

  bool add_participant(ArenaRecord& arena, Role role, const std::string& subject,
                       ParticipantOptions options) {
    Result<JoinResponse> join =
        admin_.join_arena(harness_.cluster.sign_token(role, arena.arena_id, subject));
    if (!check_result(join)) {
      return false;
    }
    // Viewers of one arena use different routers, as a large audience does.
    std::vector<std::string>& urls = join->router_urls;
    if (role == Role::kSpectator) {
      urls.clear();
      for (const std::string& url : harness_.cluster.get_client_urls(NodeRole::kRouter)) {
        urls.push_back(url + "/v1/view");
      }
    }
    std::swap(urls.front(), draw_element(random_, urls));
    options.name = fmt::format("{}-{}", get_role_name(role), harness_.participants.size() + 1);
    options.join = std::move(*join);
    harness_.participants.emplace_back(harness_.simulation, arena, std::move(options));
    return true;
  }

  void add_account() {
    // The name selects the home partition.
    accounts_.emplace_back(harness_, admin_, fmt::format("owner-{:x}", random_.draw()));
  }

  void run_faults() {
    FaultInjector injector(harness_);
    add_account();
    program_writer_ =
        std::make_unique<ProgramWriter>(harness_, harness_.arenas.front().arena_id, "student-0");
    const Duration wake_delay = random_.draw_duration(0s, 3s);
    for (Participant& participant : harness_.participants) {
      // The change of engine version then happens during faults.
      if (schedule_ == nullptr &&
          std::ranges::find(harness_.arenas, participant.get_arena_id(), &ArenaRecord::arena_id)
              ->starts_with_old_engine) {
        injector.schedule_client_start(participant, wake_delay);
      } else {
        participant.start();
      }
    }
    harness_.on_step = [&] {
      if (injects_faults_) {
        injector.advance();
      }
      teacher_.advance();
      program_writer_->advance();
      std::ranges::for_each(accounts_, &Account::advance);
    };
    if ((schedule_ == nullptr || run_schedule()) && run_random_faults(injector)) {
      for (Participant& participant : harness_.participants) {
        participant.set_sending(false);
      }
      const bool is_complete = harness_.wait_until([&] { return find_unresolved_command(); });
      for (ArenaRecord& arena : harness_.arenas) {
        arena.is_complete = is_complete;
      }
    }
    harness_.on_step = nullptr;
  }

  bool run_schedule() {
    harness_.run_for(random_.draw_duration(0s, 2s));
    if (schedule_->kind == ScheduleKind::kDataLoss) {
      accounts_.front().expect_data_loss();
      program_writer_->expect_data_loss();
      // All that the teacher has stored then reaches every member, and must survive.
      teacher_.set_sending(false);
      harness_.run_until([&] { return !teacher_.has_pending_requests(); }, kProgressTimeout);
    }
    if (!harness_.wait_for_recovery("before any fault")) {
      return false;
    }
    for (const SimulatedNode* node : harness_.cluster.select_nodes(NodeRole::kSequencer)) {
      harness_.disk_damage.save_image(*node);
    }
    spdlog::info("FAULT schedule {}", schedule_->name);
    record_coverage(fmt::format("dst.{}", schedule_->name));
    injects_faults_ = schedule_->kind == ScheduleKind::kDurability && random_.draw_below(3) == 0;
    schedule_->run(harness_);
    if (!harness_.violations.empty() ||
        (!injects_faults_ &&
         !harness_.wait_for_recovery(fmt::format("after {}", schedule_->name)))) {
      return false;
    }
    teacher_.set_sending(true);
    if (schedule_->kind == ScheduleKind::kDataLoss) {
      accounts_.front().check_final_list();
      add_account();
    }
    return true;
  }

  bool run_random_faults(FaultInjector& injector) {
    injects_faults_ = true;
    harness_.run_for(injector.draw_run_duration());
    injects_faults_ = false;
    teacher_.set_sending(false);
    accounts_.back().set_sending(false);
    program_writer_->stop_sending();
    injector.heal();
    if (!harness_.wait_for_recovery("after random faults")) {
      return false;
    }
    if (random_.draw_below(2) == 0) {
      return true;
    }
    // What was acknowledged must be on disk, not only in memory.
    injector.cycle_cluster_power();
    return harness_.wait_for_recovery("after the last power loss");
  }

  /// Also waits for the tick of each scheduled command, so that the log can be checked for it.
  [[nodiscard]] Obstacle find_unresolved_command() const {
    if (std::ranges::any_of(harness_.participants, &Participant::has_unresolved_commands)) {
      return "a command has no outcome";
    }
    for (const ArenaRecord& arena : harness_.arenas) {
      for (const CommandRecord& command : arena.commands) {
        if (!command.copies.empty() && command.target_tick > arena.live_tick) {
          return fmt::format("arena {} does not reach tick {}", arena.arena_id,
                             command.target_tick);
        }
      }
    }
    return std::nullopt;
  }

  void check_histories() {
    // The logs then cover everything that the clients saw.
    for (Participant& participant : harness_.participants) {
      participant.stop();
    }
    std::map<ArenaId, History> histories;
    for (const ArenaRecord& arena : harness_.arenas) {
      if (Result<History> history = admin_.export_history(arena.arena_id); check_result(history)) {
        std::ranges::copy(check_promises(arena, *history), std::back_inserter(harness_.violations));
        histories[arena.arena_id] = std::move(*history);
      }
    }
    if (harness_.violations.empty()) {
      teacher_.check_resources(histories);
      std::ranges::for_each(accounts_, &Account::check_final_list);
      program_writer_->check_final_version();
      if (const auto violation = harness_.disk_damage.check_repairs()) {
        harness_.violations.push_back(*violation);
      }
    }
    if (harness_.branches.contains("blob.lost") && !harness_.branches.contains("recovery.forced")) {
      harness_.violations.push_back({"saved", "a member reported a blob as lost"});
    }
  }

  const Schedule* schedule_;
  /// True if one student of each arena sends commands through the gateways.
  bool has_gateway_students_;
  /// True if each arena of the newest engine version is a match, with a teacher who starts rounds.
  bool has_match_;
  Harness harness_;
  Random& random_ = harness_.random;
  AdminClient admin_{harness_, "admin"};
  Teacher teacher_{harness_, admin_};
  std::deque<Account> accounts_;
  std::unique_ptr<ProgramWriter> program_writer_;
  bool injects_faults_ = false;
};

}  // namespace

std::vector<std::string> list_schedule_names() {
  std::vector<std::string> names = {"none"};
  for (const Schedule& schedule : kSchedules) {
    names.emplace_back(schedule.name);
  }
  return names;
}

ScenarioResult run_scenario(uint64_t seed, std::string_view schedule_name,
                            std::function<void()> on_time_advanced) {
  return Scenario(seed, find_schedule(seed, schedule_name)).run(std::move(on_time_advanced));
}

}  // namespace tickarena::dst
