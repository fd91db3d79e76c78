#include "roles/sequencer/administration/program_service.hpp"

#include "base/hash.hpp"
#include "history/records/program_records.hpp"

namespace tickarena {
namespace {

/// Each change is a log entry, so one subject must not be able to fill the log.
constexpr double kChangesPerSecond = 2;
constexpr double kChangeBurstCount = 60;
/// At this size the map is emptied, which gives each subject a new burst.
constexpr size_t kBucketCountMax = 65'536;
/// At this size the set is emptied, which charges each pending change once more.
constexpr size_t kAdmittedKeyCountMax = 16'384;
/// Parsing this much takes at most about 50 us.
constexpr size_t kInlineBytesMax = 8 << 10;

Result<pb::ArenaResponse> make_response(const pb::ProgramStore& selection,
                                        const pb::ProgramQuery& query) {
  return answer_program_query(selection, query).map([](pb::ProgramStore store) {
    pb::ArenaResponse response;
    *response.mutable_programs() = std::move(store);
    return response;
  });
}

}  // namespace

Result<void> ProgramService::admit_change(const pb::ChangeAccessRequest& request) {
  if (buckets_.size() == kBucketCountMax) {
    buckets_.clear();
  }
  const uint64_t key = hash_bytes(request.change().program_change().subject(), request.arena_id());
  const std::string& idempotency_key = request.change().idempotency_key();
  const uint64_t change_key = hash_bytes(idempotency_key, key);
  if (admitted_keys_.contains(change_key)) {
    return {};
  }
  TokenBucket& bucket =
      buckets_.try_emplace(key, kChangesPerSecond, kChangeBurstCount).first->second;
  if (!bucket.try_consume(context_.node.environment.get_time())) {
    return make_error(ErrorCode::kRateLimited,
                      "a participant can change programs at most {} times per second",
                      kChangesPerSecond);
  }
  if (admitted_keys_.size() == kAdmittedKeyCountMax) {
    admitted_keys_.clear();
  }
  if (!idempotency_key.empty()) {
    admitted_keys_.insert(change_key);
  }
  return {};
}

void ProgramService::answer_query(const pb::ProgramQuery& query, const ArenaResponder& responder) {
  if (query.is_teacher() && query.program_id() == 0) {
    listings_.emplace_back(query, responder);
    if (listings_.size() == 1) {
      start_listing();
    }
  } else {
    run_query(query, responder, [] {});
  }
}

void ProgramService::start_listing() {
  const auto& [query, responder] = listings_.front();
  run_query(query, responder, [this, token = lifetime_.get_token()] {
    if (token.expired()) {
      return;
    }
    listings_.pop_front();
    if (!listings_.empty()) {
      start_listing();
    }
  });
}

void ProgramService::run_query(const pb::ProgramQuery& query, const ArenaResponder& responder,
                               Task on_answered) {
  Environment& environment = context_.node.environment;
  const pb::ArenaRecord* arena = context_.state.find_arena({query.arena_id()});
  pb::ProgramStore selection =
      arena != nullptr ? select_program_entries(*arena, query) : pb::ProgramStore();
  if (selection.ByteSizeLong() <= kInlineBytesMax) {
    responder.send(arena != nullptr ? make_response(selection, query)
                                    : context_.state.make_lookup_error({query.arena_id()}));
    environment.post(std::move(on_answered));
    return;
  }
  const auto response = std::make_shared<Result<pb::ArenaResponse>>();
  environment.run_task(
      TaskQueue::kBackground, environment.get_time(),
      [response, query, selection = std::move(selection)] {
        *response = make_response(selection, query);
      },
      [response, responder, on_answered = std::move(on_answered)] {
        responder.send(std::move(*response));
        on_answered();
      });
}

}  // namespace tickarena
