#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "simulator/checkpoint_uploader.hpp"
#include "simulator/diagnosis.hpp"
#include "simulator/frame_publisher.hpp"
#include "simulator/history_fetcher.hpp"
#include "simulator/job_scheduler.hpp"
#include "simulator/replica_job.hpp"

namespace tickarena {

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
};

/// One replica of an arena, as the event loop sees it: fetches its base state and missing ticks,
/// plans its jobs, and publishes their results. Only run_job() runs on another thread.
class Replica : public std::enable_shared_from_this<Replica> {
 public:
  /// Starts the rebuild.
  [[nodiscard]] static std::shared_ptr<Replica> create(ReplicaServices& services,
                                                       const pb::ReplicaAssignment& assignment);
  Replica(ReplicaServices& services, const pb::ReplicaAssignment& assignment);

  /// Handles a repeated assignment, and reports the unverified ticks again. Returns false if it no
  /// longer has the oldest of them.
  [[nodiscard]] bool renew_assignment(const pb::ReplicaAssignment& assignment);
  void add_tick(TickInput input);
  /// Answered once the replica has caught up.
  void request_snapshot(NodeId router_id);
  void inject_fault(SeededFault fault) { fault_ = fault; }
  /// Ends all output at once. With `fence_tick`, the state goes to a diagnosis.
  void stop(std::optional<Tick> fence_tick = {});

  // For JobScheduler, in this order.
  [[nodiscard]] std::optional<JobPlan> prepare_job();
  void run_job(const Environment& environment) { job_.run(environment); }
  void finish_job();

  [[nodiscard]] ArenaId get_arena_id() const { return arena_id_; }
  [[nodiscard]] ReplicaId get_replica_id() const { return replica_id_; }
  [[nodiscard]] bool is_live() const { return is_live_ && !is_stopped_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] Duration get_tick_cost() const { return tick_cost_; }
  FramePublisher& get_publisher() { return publisher_; }

 private:
  enum class JobState : uint8_t { kNone, kWaiting, kRunning };

  void fetch_base_state(Tick last_tick);
  /// Requests a job or a fetch, if there is anything to do.
  void advance();
  [[nodiscard]] bool can_save_snapshot() const;
  void update_liveness();
  JobPlan prepare_ticks();
  void finish_load();
  void finish_ticks();
  void report_hashes(Tick first_tick);
  void report_divergence();
  void start_diagnosis();

  ReplicaServices& services_;
  const ArenaId arena_id_;
  const ReplicaId replica_id_;
  /// At the first assignment. The replica reproduces the ticks up to it and reports the later ones.
  const Tick verified_tick_;
  /// The newest tick that may have crashed earlier replicas, if the arena is suspect.
  const std::optional<Tick> trial_last_tick_;

  TickQueue queue_;
  FramePublisher publisher_;
  /// Belongs to a task queue while `job_state_` is kRunning.
  ReplicaJob job_;
  JobState job_state_ = JobState::kNone;
  std::optional<FetchId> fetch_id_;
  /// Fetched and not yet loaded.
  std::shared_ptr<const pb::BaseState> base_state_;
  /// The tick of the base state that the running job loads.
  std::optional<Tick> loading_tick_;
  /// The tick of the state once the running job, if any, has finished.
  Tick planned_tick_;

  /// The newest planned tick asked for a checkpoint.
  bool is_checkpoint_due_ = false;
  std::vector<NodeId> snapshot_router_ids_;
  std::optional<SeededFault> fault_;

  bool is_live_ = false;
  bool is_idle_ = false;
  bool is_stopped_ = false;
  std::optional<Tick> fence_tick_;
  std::optional<Divergence> divergence_;
  /// Moving average.
  Duration tick_cost_ = 100us;
};

}  // namespace tickarena
