#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "roles/simulator/checkpoint_uploader.hpp"
#include "roles/simulator/diagnosis.hpp"
#include "roles/simulator/frame_publisher.hpp"
#include "roles/simulator/history_fetcher.hpp"
#include "roles/simulator/job_scheduler.hpp"
#include "roles/simulator/simulator.hpp"
#include "roles/simulator/unreported_hashes.hpp"

namespace tickarena {

struct SeededFault {
  ReplicaFault kind;
  uint64_t seed = 0;
};

/// What the replicas of one simulator share.
struct ReplicaServices {
  ReplicaServices(Environment& environment, PeerNetwork& network)
      : environment(environment),
        leaders(network),
        routers(network),
        fetcher(leaders),
        scheduler(environment, leaders),
        checkpoints(environment, leaders),
        diagnoser(environment, leaders, fetcher) {}

  Environment& environment;
  LeaderLinks leaders;
  RouterOutbox routers;
  HistoryFetcher fetcher;
  JobScheduler scheduler;
  CheckpointUploader checkpoints;
  DivergenceDiagnoser diagnoser;
  /// Empty between uses.
  std::vector<TickInput> input_buffer;
  /// Lets a new replica's leader select its base state, which needs kSecondClusterVersion.
  bool requests_recent_states = false;
  /// Lets light replicas keep UnreportedHashes.
  bool defers_reports = false;
  /// Set by a replica that does, so that Replica::report_overdue_hashes() is called.
  bool has_unreported_hashes = false;
};

/// One replica of an arena, as the event loop sees it: fetches its base state and missing ticks,
/// plans its jobs, and publishes their results. Other threads use only its FrameProducer.
class Replica : public std::enable_shared_from_this<Replica> {
 public:
  /// Starts the rebuild.
  [[nodiscard]] static std::shared_ptr<Replica> create(ReplicaServices& services,
                                                       const ReplicaKey& key,
                                                       const pb::ReplicaAssignment& assignment);
  Replica(ReplicaServices& services, const ReplicaKey& key,
          const pb::ReplicaAssignment& assignment);

  /// Handles a repeated assignment, and reports the unverified ticks again. Returns false if it no
  /// longer has the oldest of them.
  [[nodiscard]] bool renew_assignment(const pb::ReplicaAssignment& assignment);
  void add_tick(TickInput input);
  /// Reports the hashes that have waited since the previous call, because the arena is held.
  void report_overdue_hashes();
  /// Answered once the replica has caught up.
  void request_snapshot(NodeId router_id);
  void inject_fault(SeededFault fault) { fault_ = fault; }
  /// Ends all output at once. With `fence_tick`, the state goes to a diagnosis.
  void stop(std::optional<Tick> fence_tick = {});

  // For JobScheduler.
  void start_job();
  void finish_ticks(const TickTask& task, const TickJob& job, Instant now);
  /// Prefetches what the event loop reads for a tick.
  void prefetch(PrefetchStage stage) const;

  [[nodiscard]] const ReplicaKey& get_key() const { return key_; }
  [[nodiscard]] ArenaId get_arena_id() const { return key_.arena_id; }
  [[nodiscard]] ReplicaId get_replica_id() const { return key_.replica_id; }
  [[nodiscard]] bool is_live() const { return is_live_ && !is_stopped_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] Tick get_committed_tick() const { return queue_.get_committed_tick(); }
  [[nodiscard]] Duration get_tick_cost() const { return tick_cost_; }
  FramePublisher& get_publisher() { return publisher_; }

 private:
  enum class JobState : uint8_t { kNone, kWaiting, kRunning };

  void fetch_base_state(Tick last_tick);
  /// Requests a job or a fetch, if there is anything to do.
  void advance();
  [[nodiscard]] bool can_save_snapshot() const;
  void update_liveness();
  [[nodiscard]] JobClass choose_job_class();
  void start_load();
  void start_copies(bool copies_state, bool saves_snapshot);
  void start_ticks();
  /// Returns false if the replica has stopped meanwhile, so that the job's results are void.
  [[nodiscard]] bool end_job();
  void finish_load(Tick tick, Result<FrameProducer> loaded);
  void update_tick_cost(Duration sample);
  /// Returns false if the leader waits for the hashes of `job`.
  [[nodiscard]] bool can_defer_report(const TickJob& job) const;
  /// Returns a report of the unreported hashes, or null if there is no leader.
  pb::HashReport* start_report();
  /// Adds `output` to `report`, which it starts if that is null.
  void report_hashes(const TickOutput& output, pb::HashReport*& report);
  void report_divergence();
  void start_diagnosis();

  // Every tick reads the fields up to `fence_tick_`.
  ReplicaServices& services_;
  const ReplicaKey key_;
  JobState job_state_ = JobState::kNone;
  /// The newest planned tick asked for a checkpoint.
  bool is_checkpoint_due_ = false;
  bool is_live_ = false;
  bool is_idle_ = false;
  bool is_stopped_ = false;
  /// Since the last report_overdue_hashes().
  bool has_run_tick_ = false;
  bool has_timed_tick_ = false;
  /// After the last job; 0 while the world is paused.
  uint32_t awake_body_count_ = 0;
  /// At the first assignment, or the base state's tick if that is later. The replica reproduces the
  /// ticks up to it and reports the later ones.
  Tick verified_tick_;
  /// The newest tick that may have crashed earlier replicas, if the arena is suspect.
  const std::optional<Tick> last_suspect_tick_;
  /// Moving average.
  Duration tick_cost_ = 50us;
  Duration last_cost_sample_ = 1s;
  /// When the replica starts to ask for a priority boost; kNever while it is live.
  Instant boost_time_ = kNever;
  UnreportedHashes unreported_hashes_;
  TickQueue queue_;
  FramePublisher publisher_;
  /// Null until a base state is loaded. Belongs to a task queue while `job_state_` is kRunning.
  std::unique_ptr<FrameProducer> producer_;
  std::optional<FetchId> fetch_id_;
  /// Fetched and not yet loaded.
  std::shared_ptr<const pb::BaseState> base_state_;
  std::vector<NodeId> snapshot_router_ids_;
  std::optional<SeededFault> fault_;

  std::optional<Tick> fence_tick_;
  std::optional<Divergence> divergence_;
  /// The committed tick at the last job of a rebuild, and when the arena counts as held at it.
  Tick observed_tick_;
  Instant awaited_at_;
};

}  // namespace tickarena
