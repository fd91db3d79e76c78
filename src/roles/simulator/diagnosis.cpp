#include "roles/simulator/diagnosis.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "roles/simulator/base_state.hpp"

namespace tickarena {
namespace {

constexpr size_t kDiagnosisCountMax = 8;
constexpr Duration kDiagnosisTimeout = 60s;
/// Bounds the time for which one task occupies a background thread.
constexpr uint64_t kPageTickCountMax = 128;
/// Places a diagnosis behind the rebuild of the fenced replica's successor.
constexpr Duration kDiagnosisSlack = 1s;

}  // namespace

struct DivergenceDiagnoser::Diagnosis {
  const FencedReplica replica;
  const Instant timeout_time;
  // Written by background tasks.
  std::optional<FrameProducer> reference;
  std::optional<std::string> description;
  // Used by the event loop only.
  FetchId fetch_id;
  bool is_finished = false;

  [[nodiscard]] Tick get_last_tick() const { return replica.state.get_world().get_tick(); }

  void load_reference(const pb::BaseState& base_state) {
    Result<FrameProducer> loaded = load_base_state(base_state);
    if (!loaded) {
      description = "no reference state: " + loaded.error().message;
      return;
    }
    reference.emplace(std::move(*loaded));
    compare_if_complete();
  }

  void replay_page(const pb::HistoryPage& page) {
    std::vector<world::TickCommand> commands;
    Bytes frame;
    for (uint32_t index = 0; index < page.tick_count() && !description; ++index) {
      convert_commands(get_logged_commands(page, {page.first_tick() + index}), commands);
      reference->run_tick(commands, frame);
      compare_if_complete();
    }
  }

  void compare_if_complete() {
    if (reference->get_world().get_tick() == get_last_tick()) {
      description = fmt::format(
          "at tick={}: {}", get_last_tick(),
          replica.state.find_difference(*reference).value_or("equal to a replay on its node"));
    }
  }
};

void DivergenceDiagnoser::start_diagnosis(FencedReplica replica) {
  if (diagnoses_.size() == kDiagnosisCountMax) {
    finish_diagnosis(DiagnosisPointer(diagnoses_.front()),
                     "not diagnosed: too many fences at once");
  }
  const auto diagnosis = std::make_shared<Diagnosis>(
      Diagnosis{std::move(replica), environment_.get_time() + kDiagnosisTimeout});
  diagnoses_.push_back(diagnosis);
  diagnosis->fetch_id = fetcher_.fetch_base_state(
      diagnosis->replica.key, diagnosis->get_last_tick(), [this, diagnosis](const auto& state) {
        run_step(diagnosis, [diagnosis, state] { diagnosis->load_reference(*state); });
      });
}

void DivergenceDiagnoser::cancel_diagnoses(PartitionId partition_id) {
  for (const DiagnosisPointer& diagnosis : std::vector(diagnoses_)) {
    if (get_partition_id(diagnosis->replica.key.arena_id) == partition_id) {
      finish_diagnosis(diagnosis, "not diagnosed: a forced recovery replaced the log");
    }
  }
}

Instant DivergenceDiagnoser::poll(Instant now) {
  while (!diagnoses_.empty() && diagnoses_.front()->timeout_time <= now) {
    finish_diagnosis(DiagnosisPointer(diagnoses_.front()), "not diagnosed: the replay timed out");
  }
  return diagnoses_.empty() ? kNever : diagnoses_.front()->timeout_time;
}

void DivergenceDiagnoser::run_step(const DiagnosisPointer& diagnosis, Task work) {
  environment_.run_task(TaskQueue::kBackground, environment_.get_time() + kDiagnosisSlack,
                        std::move(work), [this, diagnosis] { continue_diagnosis(diagnosis); });
}

void DivergenceDiagnoser::continue_diagnosis(const DiagnosisPointer& diagnosis) {
  if (diagnosis->is_finished) {
    return;
  }
  if (diagnosis->description) {
    record_coverage("simulator.diagnosis");
    finish_diagnosis(diagnosis, *diagnosis->description);
    return;
  }
  const Tick tick = diagnosis->reference->get_world().get_tick();
  const TickRange range{tick.next(),
                        std::min(diagnosis->get_last_tick(), Tick{tick.value + kPageTickCountMax})};
  diagnosis->fetch_id = fetcher_.fetch_page(
      diagnosis->replica.key, range, /*is_urgent=*/false, [this, diagnosis](const auto& page) {
        run_step(diagnosis, [diagnosis, page] { diagnosis->replay_page(*page); });
      });
}

void DivergenceDiagnoser::finish_diagnosis(const DiagnosisPointer& diagnosis,
                                           const std::string& description) {
  const FencedReplica& replica = diagnosis->replica;
  spdlog::warn("arena={} replica={} first diverged at tick={}; {}", replica.key.arena_id,
               replica.key.replica_id, replica.first_differing_tick, description);
  leaders_.send_divergence_report(replica.key, replica.first_differing_tick, description);
  diagnosis->is_finished = true;
  fetcher_.cancel_fetch(diagnosis->fetch_id);
  std::erase(diagnoses_, diagnosis);
}

}  // namespace tickarena
