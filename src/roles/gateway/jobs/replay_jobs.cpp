#include "roles/gateway/jobs/replay_jobs.hpp"

#include "base/compression.hpp"

namespace tickarena {

struct ReplayJobs::Replay {
  Replay(UsageLease lease, HistoryOrigin source, Tick tick, bool needs_events, WorldReader read,
         ResultCallback<Bytes> callback, uint64_t work_max)
      : lease(std::move(lease)),
        source(source),
        tick(tick),
        first_tick_max(needs_events ? tick : tick.next()),
        read(std::move(read)),
        callback(std::move(callback)),
        replay(tick, work_max) {}

  /// Returns the result of `read` once the replay is complete, and until then nothing.
  Result<Bytes> run_slice(ByteView page) {
    if (replay.needs_page()) {
      Result<pb::HistoryPage> parsed = parse_page(page, tick);
      TICKARENA_RETURN_IF_ERROR(parsed);
      replay.set_page(std::move(*parsed));
    }
    TICKARENA_RETURN_IF_ERROR(replay.run_slice());
    return replay.is_complete() ? read(*replay.find_world()) : Bytes();
  }

  UsageLease lease;
  HistoryOrigin source;
  Tick tick;
  /// The replay starts at this tick or earlier.
  Tick first_tick_max;
  WorldReader read;
  ResultCallback<Bytes> callback;
  BoundedReplay replay;
};

void ReplayJobs::compute_checkpoint(const TokenClaims& caller, HistoryOrigin source, Tick tick,
                                    bool compresses, ResultCallback<Bytes> callback) {
  const auto save_checkpoint = [compresses](const world::World& world) {
    Bytes checkpoint;
    world.save(checkpoint);
    return compresses ? compress_blob(checkpoint) : checkpoint;
  };
  read_world(caller, source, tick, /*needs_events=*/false, save_checkpoint, std::move(callback),
             kExperimentWorkMax);
}

void ReplayJobs::read_world(const TokenClaims& caller, HistoryOrigin source, Tick tick,
                            bool needs_events, WorldReader read, ResultCallback<Bytes> callback,
                            uint64_t work_max) {
  Result<UsageLease> lease = limiter_.acquire(caller);
  if (!lease) {
    callback(tl::unexpected(lease.error()));
    return;
  }
  continue_replay(std::make_shared<Replay>(std::move(*lease), source, tick, needs_events,
                                           std::move(read), std::move(callback), work_max),
                  {});
}

void ReplayJobs::continue_replay(const std::shared_ptr<Replay>& job, Bytes page) {
  if (job->replay.needs_page() && page.empty()) {
    const world::World* world = job->replay.find_world();
    request_page(
        requester_,
        job->source.make_request(world != nullptr ? world->get_tick().next() : job->first_tick_max,
                                 /*is_from_checkpoint=*/world == nullptr),
        [this, job](Result<Bytes> bytes) {
          bytes ? continue_replay(job, std::move(*bytes)) : job->callback(std::move(bytes));
        });
    return;
  }
  run_in_background<Bytes>(
      environment_, [job, page = std::move(page)] { return job->run_slice(page); },
      [this, job](Result<Bytes> checkpoint) {
        if (checkpoint && checkpoint->empty()) {
          continue_replay(job, {});
        } else {
          job->callback(std::move(checkpoint));
        }
      });
}

}  // namespace tickarena
