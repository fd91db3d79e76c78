#include "roles/gateway/jobs/export_jobs.hpp"

#include <utility>

#include "history/experiment/experiment_file.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

/// Per partition: one page is read while another is compressed.
constexpr size_t kRunningTurnCountMax = 2;

}  // namespace

struct ExportJobs::Export {
  Result<Bytes> encode_page(ByteView bytes) {
    const Tick last_tick{header.last_tick()};
    const Result<pb::HistoryPage> page = parse_page(bytes, last_tick);
    TICKARENA_RETURN_IF_ERROR(page);
    const pb::HistoryPage slice = slice_page(*page, next_tick, last_tick);
    Bytes part = next_tick.value == header.first_tick() ? encoder.encode_header(header) : Bytes();
    part += encoder.encode_page(slice);
    next_tick.value += slice.tick_count();
    is_complete = next_tick > last_tick;
    return part;
  }

  UsageLease lease;
  HistoryOrigin source;
  pb::ExperimentHeader header;
  Tick next_tick{header.first_tick()};
  ExperimentFileEncoder encoder;
  bool is_complete = false;
};

Result<void> ExportJobs::export_page(const TokenClaims& caller,
                                     const pb::ExportHistoryRequest& request,
                                     ResultCallback<Bytes> callback) {
  return limiter_.acquire(caller).map([&](const UsageLease& lease) {
    add_turn({request.arena_id()},
             [this, request, lease, callback = std::move(callback)](const Task& end_turn) {
               request_page(
                   requester_, request,
                   [lease, callback, end_turn](Result<Bytes> page) {
                     end_turn();
                     callback(std::move(page));
                   },
                   end_turn);
             });
  });
}

Result<BodyReader> ExportJobs::open_file(const TokenClaims& caller, HistoryOrigin source,
                                         const pb::ExperimentHeader& header) {
  return limiter_.acquire(caller).map([&](const UsageLease& lease) -> BodyReader {
    return std::bind_front(&ExportJobs::read_part, this,
                           std::make_shared<Export>(Export{lease, source, header}));
  });
}

void ExportJobs::read_part(const std::shared_ptr<Export>& job,
                           const ResultCallback<Bytes>& callback) {
  if (job->is_complete) {
    callback(Bytes());
    return;
  }
  add_turn(job->source.arena_id, [=, this](const Task& end_turn) {
    const auto encode_page = [=, this](Result<Bytes> page) {
      run_in_background<Bytes>(
          environment_,
          [job, page = std::move(page)] {
            return page.and_then([&](ByteView bytes) { return job->encode_page(bytes); });
          },
          [=](Result<Bytes> part) {
            end_turn();
            callback(std::move(part));
          });
    };
    request_page(requester_, job->source.make_request(job->next_tick), encode_page, end_turn);
  });
}

void ExportJobs::add_turn(ArenaId arena_id, Turn turn) {
  TurnQueue& queue = queues_[get_partition_id(arena_id)];
  queue.waiting_turns.push_back(std::move(turn));
  start_turns(queue);
}

void ExportJobs::start_turns(TurnQueue& queue) {
  while (queue.running_count < kRunningTurnCountMax && !queue.waiting_turns.empty()) {
    const Turn turn = std::move(queue.waiting_turns.front());
    queue.waiting_turns.pop_front();
    ++queue.running_count;
    turn([this, &queue, has_ended = std::make_shared<bool>(false)] {
      if (std::exchange(*has_ended, true)) {
        return;
      }
      environment_.post([this, &queue] {
        --queue.running_count;
        start_turns(queue);
      });
    });
  }
}

}  // namespace tickarena
