#include "roles/gateway/jobs/replay_jobs.hpp"

#include <algorithm>

#include "base/compression.hpp"
#include "cluster/auth/token.hpp"

namespace tickarena {
namespace {

/// A slice yields to other tasks for this long per older replay of its share. So each share gets
/// one turn among the busy threads, however many replays it has, and any number of idle ones.
constexpr Duration kSlackPerOlderReplay = 100ms;
/// Until then, a client that has ended its half of the connection still gets its answer.
constexpr Duration kCancellationDelay = 1s;

}  // namespace

struct ReplayJobs::Replay {
  /// Returns the result of `read` once the replay is complete, and until then nothing.
  Result<std::optional<Bytes>> run_slice(ByteView page, const SliceTimer& has_expired) {
    if (replay.needs_page()) {
      Result<pb::HistoryPage> parsed = parse_page(page, request.tick);
      TICKARENA_RETURN_IF_ERROR(parsed);
      replay.set_page(std::move(*parsed));
    }
    TICKARENA_RETURN_IF_ERROR(replay.run_slice(has_expired));
    if (!replay.is_complete()) {
      return std::nullopt;
    }
    return read(*replay.find_world());
  }

  UsageLease lease;
  /// The teacher's account, and whether the caller is a student.
  std::pair<std::string, bool> share;
  Instant start_time;
  ReplayRequest request;
  WorldReader read;
  ResultCallback<Bytes> callback;
  BoundedReplay replay{request.tick, request.work_max};
};

Tick get_stored_state_tick(const pb::ArenaDescription& arena) {
  return {std::max(arena.checkpoint_tick() + 1, arena.first_tick()) - 1};
}

void ReplayJobs::compute_checkpoint(const TokenClaims& caller, HistoryOrigin source, Tick tick,
                                    bool compresses, ResultCallback<Bytes> callback) {
  const auto save_checkpoint = [compresses](const world::World& world) {
    Bytes checkpoint;
    world.save(checkpoint);
    return compresses ? compress_blob(checkpoint) : checkpoint;
  };
  read_world(caller, {.source = source, .tick = tick, .work_max = kExperimentWorkMax},
             save_checkpoint, std::move(callback));
}

void ReplayJobs::read_world(const TokenClaims& caller, ReplayRequest request, WorldReader read,
                            ResultCallback<Bytes> callback) {
  const bool is_student = caller.role < Role::kTeacher;
  Result<UsageLease> lease = (is_student ? student_limiter_ : teacher_limiter_).acquire(caller);
  if (!lease) {
    callback(tl::unexpected(lease.error()));
    return;
  }
  const auto job = std::make_shared<Replay>(
      std::move(*lease),
      std::pair(caller.grantor.empty() ? caller.subject : caller.grantor, is_student),
      environment_.get_time(), std::move(request), std::move(read), std::move(callback));
  jobs_.push_back(job);
  continue_replay(job);
}

void ReplayJobs::continue_replay(const std::shared_ptr<Replay>& job) {
  const ReplayRequest& request = job->request;
  if (request.poll_client && environment_.get_time() >= job->start_time + kCancellationDelay &&
      !request.poll_client()) {
    finish_replay(job, make_error(ErrorCode::kUnavailable, "the client has disconnected"));
    return;
  }
  if (!job->replay.needs_page()) {
    submit_slice(job, {});
    return;
  }
  const world::World* world = job->replay.find_world();
  const Tick first_tick_max = request.needs_events ? request.tick : request.tick.next();
  request_page(
      requester_,
      request.source.make_request(world != nullptr ? world->get_tick().next() : first_tick_max,
                                  /*is_from_checkpoint=*/world == nullptr),
      [this, job](Result<Bytes> page) {
        page ? submit_slice(job, std::move(*page)) : finish_replay(job, std::move(page));
      });
}

void ReplayJobs::submit_slice(const std::shared_ptr<Replay>& job, Bytes page) {
  const auto older_count =
      std::count_if(jobs_.begin(), std::ranges::find(jobs_, job),
                    [&](const auto& other) { return other->share == job->share; });
  run_in_background<std::optional<Bytes>>(
      environment_,
      [this, job, page = std::move(page)] {
        return job->run_slice(page, start_slice_timer(environment_));
      },
      [this, job](Result<std::optional<Bytes>> result) {
        if (result && !result->has_value()) {
          continue_replay(job);
        } else {
          finish_replay(job, result.map([](auto& bytes) { return std::move(*bytes); }));
        }
      },
      older_count * kSlackPerOlderReplay);
}

void ReplayJobs::finish_replay(const std::shared_ptr<Replay>& job, Result<Bytes> result) {
  std::erase(jobs_, job);
  job->callback(std::move(result));
}

}  // namespace tickarena
