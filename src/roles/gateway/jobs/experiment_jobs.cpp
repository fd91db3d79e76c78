#include "roles/gateway/jobs/experiment_jobs.hpp"

#include "base/compression.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "history/records/arena_blobs.hpp"
#include "net/api_message.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

constexpr int64_t kReplayCountMax = 128;
constexpr int64_t kExportCountMax = 64;
constexpr int64_t kImportCountMax = 4;
constexpr size_t kExportBytesMax = size_t{256} << 20;
/// The limit on replay work counts all commands alike, but one can cost as much as 5,000 body
/// steps.
constexpr std::chrono::minutes kImportTimeout{15};

tl::unexpected<Error> make_overload_error(std::string_view kind, int64_t count_max) {
  return make_error(ErrorCode::kOverloaded, "the gateway is running its maximum of {} {}",
                    count_max, kind);
}

/// Returns a page that has ticks, unless it begins after `last_tick`.
Result<pb::HistoryPage> parse_page(ByteView bytes, Tick last_tick) {
  Result<pb::HistoryPage> page = parse_history_page(bytes);
  if (page && page->tick_count() == 0 && page->first_tick() <= last_tick.value) {
    return make_error(ErrorCode::kNotFound, "the history ends before tick={}", page->first_tick());
  }
  return page;
}

}  // namespace

struct ExperimentJobs::Replay {
  Replay(JobCounter counter, Source source, Tick tick, bool needs_events, WorldReader read,
         Callback<Bytes> callback)
      : counter(std::move(counter)),
        source(source),
        tick(tick),
        first_tick_max(needs_events ? tick : tick.next()),
        read(std::move(read)),
        callback(std::move(callback)),
        replay(tick) {}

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

  JobCounter counter;
  Source source;
  Tick tick;
  /// The replay starts at this tick or earlier.
  Tick first_tick_max;
  WorldReader read;
  Callback<Bytes> callback;
  BoundedReplay replay;
};

struct ExperimentJobs::Export {
  /// Returns true once the file is complete.
  Result<bool> append_page(ByteView bytes) {
    const Result<pb::HistoryPage> page = parse_page(bytes, last_tick);
    TICKARENA_RETURN_IF_ERROR(page);
    const pb::HistoryPage slice = slice_page(*page, next_tick, last_tick);
    file += encoder.encode_page(slice);
    next_tick.value += slice.tick_count();
    if (file.size() > kExperimentFileBytesMax) {
      return make_error(ErrorCode::kTooLarge,
                        "the file exceeds the maximum of {} bytes at tick={}; choose a shorter "
                        "range, or use `tickarena experiment export`",
                        kExperimentFileBytesMax, next_tick);
    }
    return next_tick > last_tick;
  }

  JobCounter counter;
  Source source;
  Tick next_tick;
  Tick last_tick;
  Callback<Bytes> callback;
  ExperimentFileEncoder encoder;
  Bytes file;
  /// This job's part of export_bytes_.
  size_t counted_bytes = 0;
};

struct ExperimentJobs::Import {
  Import(JobCounter counter, Bytes file, Callback<std::shared_ptr<ImportedArena>> callback)
      : counter(std::move(counter)), callback(std::move(callback)), importer(std::move(file)) {}

  JobCounter counter;
  Callback<std::shared_ptr<ImportedArena>> callback;
  ExperimentImporter importer;
  Instant deadline;
};

ExperimentJobs::ExperimentJobs(Environment& environment, ArenaRequester& requester)
    : environment_(environment), requester_(requester) {}

void ExperimentJobs::request_page(Source source, Tick first_tick, bool is_from_checkpoint,
                                  Callback<Bytes> callback) {
  pb::ArenaRequest request;
  pb::ExportHistoryRequest& history = *request.mutable_export_history();
  history.set_arena_id(source.arena_id.value);
  history.set_experiment_id(source.experiment_id);
  history.set_first_tick(first_tick.value);
  history.set_is_from_checkpoint(is_from_checkpoint);
  requester_.send_request(
      get_partition_id(source.arena_id), std::move(request),
      [callback = std::move(callback)](Result<pb::ArenaResponse> response) {
        callback(response.map([](auto& page) { return std::move(*page.mutable_history()); }));
      });
}

void ExperimentJobs::compute_checkpoint(Source source, Tick tick, bool compresses,
                                        Callback<Bytes> callback) {
  const auto save_checkpoint = [compresses](const world::World& world) {
    Bytes checkpoint;
    world.save(checkpoint);
    return compresses ? compress_blob(checkpoint) : checkpoint;
  };
  read_world(source, tick, /*needs_events=*/false, save_checkpoint, std::move(callback));
}

void ExperimentJobs::read_world(Source source, Tick tick, bool needs_events, WorldReader read,
                                Callback<Bytes> callback) {
  if (replays_.use_count() > kReplayCountMax) {
    callback(make_overload_error("replays", kReplayCountMax));
    return;
  }
  continue_replay(std::make_shared<Replay>(replays_, source, tick, needs_events, std::move(read),
                                           std::move(callback)),
                  {});
}

void ExperimentJobs::continue_replay(const std::shared_ptr<Replay>& job, Bytes page) {
  if (job->replay.needs_page() && page.empty()) {
    const world::World* world = job->replay.find_world();
    request_page(job->source, world != nullptr ? world->get_tick().next() : job->first_tick_max,
                 /*is_from_checkpoint=*/world == nullptr, [this, job](Result<Bytes> bytes) {
                   bytes ? continue_replay(job, std::move(*bytes))
                         : job->callback(std::move(bytes));
                 });
    return;
  }
  run_task<Bytes>([job, page = std::move(page)] { return job->run_slice(page); },
                  [this, job](Result<Bytes> checkpoint) {
                    if (checkpoint && checkpoint->empty()) {
                      continue_replay(job, {});
                    } else {
                      job->callback(std::move(checkpoint));
                    }
                  });
}

void ExperimentJobs::export_file(Source source, const pb::ExperimentHeader& header,
                                 Callback<Bytes> callback) {
  if (exports_.use_count() > kExportCountMax) {
    callback(make_overload_error("exports", kExportCountMax));
    return;
  }
  const auto job = std::make_shared<Export>(Export{.counter = exports_,
                                                   .source = source,
                                                   .next_tick = {header.first_tick()},
                                                   .last_tick = {header.last_tick()},
                                                   .callback = std::move(callback)});
  job->file = job->encoder.encode_header(header);
  continue_export(job);
}

void ExperimentJobs::continue_export(const std::shared_ptr<Export>& job) {
  const Callback<bool> finish_page = [this, job](Result<bool> is_complete) {
    export_bytes_ -= std::exchange(job->counted_bytes, 0);
    if (is_complete && !*is_complete && export_bytes_ + job->file.size() > kExportBytesMax) {
      is_complete = make_overload_error("bytes of exports", kExportBytesMax);
    }
    if (!is_complete || *is_complete) {
      job->callback(is_complete.map([&](bool /*is_complete*/) { return std::move(job->file); }));
      return;
    }
    job->counted_bytes = job->file.size();
    export_bytes_ += job->counted_bytes;
    continue_export(job);
  };
  request_page(
      job->source, job->next_tick, /*is_from_checkpoint=*/false,
      [this, job, finish_page](Result<Bytes> page) {
        run_task<bool>(
            [job, page = std::move(page)] {
              return page.and_then([&](ByteView bytes) { return job->append_page(bytes); });
            },
            finish_page);
      });
}

void ExperimentJobs::import_file(const std::string& owner, Bytes file,
                                 Callback<std::shared_ptr<ImportedArena>> callback) {
  std::erase_if(owner_imports_, [](const auto& entry) { return entry.second.expired(); });
  if (owner_imports_.contains(owner)) {
    callback(make_error(ErrorCode::kLimitExceeded,
                        "owner={} has an import in progress; wait for it to end", owner));
    return;
  }
  if (imports_.use_count() > kImportCountMax) {
    callback(make_overload_error("imports", kImportCountMax));
    return;
  }
  const auto job = std::make_shared<Import>(imports_, std::move(file), std::move(callback));
  owner_imports_[owner] = job;
  job->deadline = environment_.get_time() + kImportTimeout;
  continue_import(job);
}

void ExperimentJobs::continue_import(const std::shared_ptr<Import>& job) {
  if (environment_.get_time() > job->deadline) {
    job->callback(make_error(ErrorCode::kLimitExceeded,
                             "the import exceeds the maximum of {} minutes; choose a shorter range",
                             kImportTimeout.count()));
    return;
  }
  run_task<bool>([job] { return job->importer.run_slice(); },
                 [this, job](const Result<bool>& is_complete) {
                   if (is_complete && !*is_complete) {
                     continue_import(job);
                     return;
                   }
                   job->callback(is_complete.map([&](bool /*is_complete*/) {
                     return std::shared_ptr<ImportedArena>(job, &job->importer.get_arena());
                   }));
                 });
}

void ExperimentJobs::store_arena(PartitionId partition_id, std::shared_ptr<ImportedArena> arena,
                                 Callback<pb::ArenaDescription> callback) {
  pb::ArenaRequest request;
  request.mutable_restore()->set_record(arena->record.SerializeAsString());
  requester_.send_request(partition_id, std::move(request),
                          [this, arena = std::move(arena), callback = std::move(callback)](
                              const auto& response) { upload_blobs(arena, response, callback); });
}

void ExperimentJobs::upload_blobs(const std::shared_ptr<ImportedArena>& arena,
                                  const Result<pb::ArenaResponse>& response,
                                  const Callback<pb::ArenaDescription>& callback) {
  if (!response || response->arena().next_blob_name().empty()) {
    callback(response.map([](const pb::ArenaResponse& stored) { return stored.arena(); }));
    return;
  }
  const std::string& name = response->arena().next_blob_name();
  pb::ArenaRequest request;
  pb::UploadBlobRequest& upload = *request.mutable_upload_blob();
  upload.set_arena_id(response->arena().arena_id());
  upload.set_name(name);
  upload.set_frame(arena->frames.at(rename_blob(name, ArenaId{})));
  const PartitionId partition_id = get_partition_id({upload.arena_id()});
  requester_.send_request(partition_id, std::move(request), [=, this](const auto& next_response) {
    upload_blobs(arena, next_response, callback);
  });
}

}  // namespace tickarena
