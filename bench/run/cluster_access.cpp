#include "bench/cluster_access.hpp"

#include <atomic>
#include <mutex>
#include <thread>

#include "client/protocol/common_messages.hpp"

namespace tickarena::bench {
namespace {

/// Outlasts the recovery from a fault at the end of a run.
constexpr Duration kRetryTimeout = 30s;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Result<std::unique_ptr<ClusterAccess>> ClusterAccess::create(const pb::BenchmarkPlan& plan) {
  auto runtime =
      Runtime::create({.tls = {.trusted_certificate_file = plan.trusted_certificate_file()}});
  TICKARENA_RETURN_IF_ERROR(runtime);
  return std::unique_ptr<ClusterAccess>(new ClusterAccess(std::move(*runtime), plan));
}

ClusterAccess::ClusterAccess(std::unique_ptr<Runtime> runtime, const pb::BenchmarkPlan& plan)
    : runtime_(std::move(runtime)),
      api_(runtime_->get_environment(), {plan.gateway_urls().begin(), plan.gateway_urls().end()}) {}

template <typename Value>
Result<Value> ClusterAccess::call_api(
    const std::function<void(GatewayApi::Callback<Value>)>& send_request) {
  const Instant deadline = runtime_->get_environment().get_time() + kRetryTimeout;
  while (true) {
    std::optional<Result<Value>> outcome;
    send_request([&](Result<Value> result) { outcome = std::move(result); });
    // The HTTP client has its own timeout, so the callback always runs.
    while (!runtime_->run_until([&] { return outcome.has_value(); }, kRetryTimeout)) {
    }
    if (*outcome || !protocol::is_retryable(outcome->error().code) ||
        runtime_->get_environment().get_time() >= deadline) {
      return std::move(*outcome);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<pb::PlannedArena> ClusterAccess::create_arena(const std::string& admin_token,
                                                     const Workload& workload, size_t arena_index) {
  const ArenaLoad& load = workload.arenas[arena_index];
  const ArenaGroup& group = workload.get_group(arena_index);
  const std::string name = fmt::format("{} {}", group.name, arena_index);
  const std::string scene = fmt::format(
      R"({{"kind": "{}", "bodies": {}, "rovers": {}, "seed": {}{}}})", group.scene_kind,
      group.scene_kind == "empty" ? 0 : load.body_count, load.student_count, load.seed >> 40,
      group.match_document.empty() ? "" : R"(, "match": )" + group.match_document);
  // A repeated request can leave an unused arena behind, which costs the cluster nothing.
  const Result<ArenaId> arena_id = call_api<ArenaId>(
      [&](auto callback) { api_.create_arena(admin_token, name, scene, std::move(callback)); });
  if (!arena_id) {
    return make_error(arena_id.error().code, "cannot create arena \"{}\": {}", name,
                      arena_id.error().message);
  }
  pb::PlannedArena arena;
  arena.set_arena_id(arena_id->value);
  for (const auto& [role, token] : {std::pair(Role::kTeacher, arena.mutable_teacher_token()),
                                    std::pair(Role::kStudent, arena.mutable_student_token()),
                                    std::pair(Role::kSpectator, arena.mutable_spectator_token())}) {
    const Role link_role = role;
    Result<std::string> link = call_api<std::string>([&](auto callback) {
      api_.create_link(admin_token, *arena_id, link_role, std::move(callback));
    });
    TICKARENA_RETURN_IF_ERROR(link);
    *token = std::move(*link);
  }
  if (!group.match_document.empty()) {
    TICKARENA_RETURN_IF_ERROR(call_api<Tick>([&](auto callback) {
      api_.start_round(arena.teacher_token(), *arena_id, std::move(callback));
    }));
  }
  return arena;
}

Result<ArenaDetails> ClusterAccess::get_arena(const pb::PlannedArena& arena) {
  return call_api<ArenaDetails>([&](auto callback) {
    api_.get_arena(arena.teacher_token(), {arena.arena_id()}, std::move(callback));
  });
}

Result<void> ClusterAccess::read_history(
    const pb::PlannedArena& arena,
    const std::function<void(const pb::HistoryPage&)>& consume_page) {
  std::optional<Tick> last_tick;
  for (Tick tick{1}; !last_tick || tick <= *last_tick;) {
    const Result<pb::HistoryPage> page = call_api<pb::HistoryPage>([&](auto callback) {
      api_.get_history_page(arena.teacher_token(), {arena.arena_id()}, tick, std::move(callback));
    });
    if (!page) {
      return make_error(page.error().code, "cannot read the history of arena={} from tick={}: {}",
                        arena.arena_id(), tick, page.error().message);
    }
    last_tick = last_tick.value_or(Tick{page->committed_tick()});
    consume_page(*page);
    if (page->tick_count() == 0) {
      break;
    }
    tick.value += page->tick_count();
  }
  return {};
}

Result<void> run_cluster_tasks(
    const pb::BenchmarkPlan& plan, size_t task_count, size_t thread_count,
    const std::function<Result<void>(ClusterAccess& access, size_t index)>& task) {
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&]() -> Result<void> {
    const auto access = ClusterAccess::create(plan);
    TICKARENA_RETURN_IF_ERROR(access);
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      TICKARENA_RETURN_IF_ERROR(task(**access, index));
    }
    return {};
  };
  std::mutex mutex;
  Result<void> outcome;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(thread_count, task_count)) {
    threads.emplace_back([&] {
      if (Result<void> result = run_tasks(); !result) {
        next_index = task_count;
        const std::scoped_lock lock(mutex);
        outcome = std::move(result);
      }
    });
  }
  threads.clear();
  return outcome;
}

}  // namespace tickarena::bench
