#include "roles/gateway/jobs/import_job.hpp"

#include "history/records/arena_blobs.hpp"
#include "history/records/engine_version_check.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

/// The limit on replay work counts all commands alike, but one can cost as much as 5,000 body
/// steps.
constexpr std::chrono::minutes kImportTimeout{120};
constexpr Duration kProgressInterval = 1s;
/// Holds the hashes of four hours, so that a slow replay of a small file does not stall its upload.
constexpr size_t kReadAheadBytes = size_t{8} << 20;
constexpr size_t kPartBytes = 64 << 10;
/// Socket buffers can hide a slower upload from a proxy, which then takes the connection for idle.
constexpr size_t kUploadWindowBytesMin = size_t{16} << 20;
constexpr Duration kUploadWindow = 30s;
/// A proxy also ends an upload that is blocked, so the buffer grows to take this much per window.
/// kImportTimeout bounds the buffer to 248 MiB.
constexpr size_t kReadAheadStepBytes = size_t{1} << 20;

}  // namespace

ImportJob::ImportJob(Environment& environment, ArenaRequester& requester, Request request)
    : environment_(environment),
      requester_(requester),
      request_(std::move(request)),
      deadline_(environment.get_time() + kImportTimeout),
      next_progress_time_(environment.get_time() + kProgressInterval),
      window_end_time_(environment.get_time() + kUploadWindow),
      read_ahead_bytes_(kReadAheadBytes) {}

void ImportJob::read_ahead() {
  if (is_reading_ || has_whole_file_ || is_finished_ || buffered_bytes_ >= read_ahead_bytes_) {
    return;
  }
  is_reading_ = true;
  request_.read_file([this, self = shared_from_this()](const Result<Bytes>& part) {
    is_reading_ = false;
    if (!part) {
      finish(tl::unexpected(part.error()));
      return;
    }
    has_whole_file_ = part->empty();
    if (has_whole_file_ || parts_.empty() || parts_.back().size() >= kPartBytes) {
      parts_.emplace_back();
    }
    parts_.back() += *part;
    buffered_bytes_ += part->size();
    advance();
    read_ahead();
  });
}

void ImportJob::advance() {
  if (is_step_running_ || is_finished_) {
    return;
  }
  if (const Result<void> checked = request_.check_credential(); !checked) {
    finish(checked);
    return;
  }
  const Instant now = environment_.get_time();
  if (now > deadline_) {
    finish(make_error(ErrorCode::kLimitExceeded,
                      "the import exceeds the maximum of {} minutes; choose a shorter range",
                      kImportTimeout.count()));
    return;
  }
  if (now >= window_end_time_) {
    window_end_time_ = now + kUploadWindow;
    const size_t consumed_bytes = std::exchange(window_bytes_, 0);
    if (consumed_bytes < kUploadWindowBytesMin && buffered_bytes_ >= kReadAheadBytes / 2) {
      is_upload_throttled_ = true;
      if (consumed_bytes < 2 * kReadAheadStepBytes) {
        read_ahead_bytes_ += kReadAheadStepBytes;
      }
    }
  }
  if ((has_whole_file_ || is_upload_throttled_) && now >= next_progress_time_) {
    next_progress_time_ = now + kProgressInterval;
    request_.on_progress(importer_.get_progress());
  }
  for (; importer_.needs_input() && !parts_.empty(); parts_.pop_front()) {
    importer_.add_input(parts_.front());
    buffered_bytes_ -= parts_.front().size();
    window_bytes_ += parts_.front().size();
  }
  if (!next_blob_) {
    next_blob_ = importer_.take_blob();
  }
  while (arena_ && next_blob_ &&
         rename_blob(next_blob_->name(), {arena_->arena_id()}) != arena_->next_blob_name()) {
    next_blob_ = importer_.take_blob();
  }
  if (const Result<void> checked = check_engine_versions(); !checked) {
    finish(checked);
    return;
  }
  is_step_running_ = next_blob_ || !importer_.needs_input();
  if (next_blob_ && !arena_) {
    find_or_create_arena();
  } else if (next_blob_) {
    pb::ArenaRequest request;
    pb::UploadBlobRequest& upload = *request.mutable_upload_blob() = *std::exchange(next_blob_, {});
    upload.set_arena_id(arena_->arena_id());
    upload.set_name(arena_->next_blob_name());
    requester_.send_request(
        get_partition_id({arena_->arena_id()}), std::move(request),
        [self = shared_from_this()](const Result<pb::ArenaResponse>& response) {
          self->update_arena(response.map([](const auto& stored) { return stored.arena(); }));
        });
  } else if (importer_.is_complete()) {
    check_stored_end();
  } else if (is_step_running_) {
    run_in_background<void>(
        environment_, [this] { return importer_.run_slice(start_slice_timer(environment_)); },
        std::bind_front(&ImportJob::finish_step, shared_from_this()));
  }
}

Result<void> ImportJob::check_engine_versions() const {
  if (!next_blob_) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(check_engine_version(*next_blob_, request_.engine_version_max));
  return check_engine_version(importer_.get_record(), request_.engine_version_max);
}

void ImportJob::finish_step(const Result<void>& result) {
  is_step_running_ = false;
  result ? advance() : finish(result);
  read_ahead();
}

void ImportJob::find_or_create_arena() {
  pb::ArenaRecord record = importer_.get_record();
  pb::ArenaProperties& properties = *record.mutable_properties();
  const int64_t unix_s = environment_.get_wall_time().time_since_epoch().count();
  properties.set_owner(request_.owner);
  properties.set_created_at_unix_s(unix_s);
  record.mutable_experiments(0)->set_created_at_unix_s(unix_s);
  request_.create_arena(record, std::bind_front(&ImportJob::update_arena, shared_from_this()));
}

void ImportJob::update_arena(const Result<pb::ArenaDescription>& arena) {
  finish_step(arena.map([this](const pb::ArenaDescription& stored) { arena_ = stored; }));
}

void ImportJob::check_stored_end() {
  const ArenaId arena_id{arena_->arena_id()};
  const auto conflict = make_error(
      ErrorCode::kConflict,
      "arena_id={} was imported from a file with the same beginning and another end", arena_id);
  if (!arena_->next_blob_name().empty()) {
    finish(conflict);
    return;
  }
  // A concurrent import may have stored its own last segment first.
  const Tick last_tick = importer_.get_last_world().get_tick();
  request_page(
      requester_, HistoryOrigin{arena_id, 1}.make_request(last_tick),
      [=, this, self = shared_from_this()](const Result<Bytes>& bytes) {
        if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
          finish(make_error(ErrorCode::kConflict,
                            "the file was imported as arena_id={}, whose experiment was "
                            "deleted; delete that arena first",
                            arena_id));
          return;
        }
        // The read's own error would say that the import has changed nothing.
        if (!bytes && bytes.error().code != ErrorCode::kCorruptData) {
          finish(make_error(ErrorCode::kTimeout, "the import may have taken effect; repeat it: {}",
                            bytes.error().message));
          return;
        }
        finish(bytes.and_then([&](ByteView page) { return parse_page(page, last_tick); })
                   .and_then([&](const pb::HistoryPage& page) {
                     return find_logged_hash(page, last_tick) ==
                                    importer_.get_last_world().get_hash()
                                ? Result<void>()
                                : conflict;
                   }));
      });
}

void ImportJob::finish(const Result<void>& result) {
  if (!std::exchange(is_finished_, true)) {
    pb::Experiment experiment;
    if (result) {
      experiment = importer_.get_record().experiments(0);
      experiment.set_created_at_unix_s(arena_->created_at_unix_s());
    }
    request_.on_finished(result.map([this] { return *arena_; }), experiment);
  }
}

}  // namespace tickarena
