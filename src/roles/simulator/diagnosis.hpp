#pragma once

#include <memory>

#include "base/environment.hpp"
#include "roles/simulator/history_fetcher.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena {

/// The state that a replica had when it was fenced.
struct FencedReplica {
  ReplicaKey key;
  Tick first_differing_tick;
  FrameProducer state;
};

/// Replays an arena up to a fenced replica's tick on TaskQueue::kBackground, compares the two
/// states, logs the first difference and reports it to the leader.
class DivergenceDiagnoser {
 public:
  DivergenceDiagnoser(Environment& environment, LeaderLinks& leaders, HistoryFetcher& fetcher)
      : environment_(environment), leaders_(leaders), fetcher_(fetcher) {}

  /// Keeps the state until the report is sent. A diagnosis that times out, as for a deleted arena,
  /// or is the oldest of too many, is reported without a body and field.
  void start_diagnosis(FencedReplica replica);
  /// Ends the diagnoses of `partition_id`, whose log generation has ended.
  void cancel_diagnoses(PartitionId partition_id);
  /// Returns the next deadline.
  Instant poll(Instant now);

 private:
  struct Diagnosis;
  using DiagnosisPointer = std::shared_ptr<Diagnosis>;

  /// Runs `work` in the background, then takes the next step of `diagnosis`.
  void run_step(const DiagnosisPointer& diagnosis, Task work);
  void continue_diagnosis(const DiagnosisPointer& diagnosis);
  void finish_diagnosis(const DiagnosisPointer& diagnosis, const std::string& description);

  Environment& environment_;
  LeaderLinks& leaders_;
  HistoryFetcher& fetcher_;
  /// Oldest first.
  std::vector<DiagnosisPointer> diagnoses_;
};

}  // namespace tickarena
