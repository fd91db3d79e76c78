#pragma once

#include <functional>
#include <map>
#include <memory>

#include "proto/history.pb.h"
#include "roles/gateway/jobs/arena_requester.hpp"

namespace tickarena {

struct ImportedArena;
namespace world {
class World;
}

/// The long-running work of the experiment endpoints. It replays and compresses on background
/// threads, in slices, so that the gateway's event loop keeps relaying commands. Each method calls
/// its callback once, with kOverloaded if too many jobs of its kind are in progress.
class ExperimentJobs {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  /// Runs in the background. Its result must not be empty.
  using WorldReader = std::function<Bytes(const world::World&)>;

  /// An arena's history, or the part of it that an experiment names.
  struct Source {
    ArenaId arena_id;
    /// 0 for the arena.
    uint64_t experiment_id = 0;
  };

  ExperimentJobs(Environment& environment, ArenaRequester& requester);

  /// Produces the world's checkpoint after the verified `tick`, as a zstd frame if `compresses`.
  void compute_checkpoint(Source source, Tick tick, bool compresses, Callback<Bytes> callback);
  /// Produces what `read` returns for the world after the verified `tick`. With `needs_events`,
  /// that tick is replayed even if it has a checkpoint, so that World::get_events() describes it.
  void read_world(Source source, Tick tick, bool needs_events, WorldReader read,
                  Callback<Bytes> callback);
  /// Produces the experiment file with `header`.
  void export_file(Source source, const pb::ExperimentHeader& header, Callback<Bytes> callback);
  /// Verifies `file` and produces the arena to be stored. The job counts until that is destroyed.
  /// Each `owner` has one job at most, so that one cannot take all of them.
  void import_file(const std::string& owner, Bytes file,
                   Callback<std::shared_ptr<ImportedArena>> callback);
  /// Produces the arena's description once its record and all its blobs are committed.
  void store_arena(PartitionId partition_id, std::shared_ptr<ImportedArena> arena,
                   Callback<pb::ArenaDescription> callback);

  /// Runs `work` in the background, then passes its result to `callback`.
  template <typename Value>
  void run_task(std::function<Result<Value>()> work, Callback<Value> callback) {
    const auto result = std::make_shared<Result<Value>>();
    environment_.run_task(
        TaskQueue::kBackground, environment_.get_time(),
        [result, work = std::move(work)] { *result = work(); },
        [result, callback = std::move(callback)] { callback(std::move(*result)); });
  }

 private:
  struct Replay;
  struct Export;
  struct Import;
  /// Each job holds a copy, so the use count is the number of jobs.
  using JobCounter = std::shared_ptr<const bool>;

  void request_page(Source source, Tick first_tick, bool is_from_checkpoint,
                    Callback<Bytes> callback);
  void continue_replay(const std::shared_ptr<Replay>& job, Bytes page);
  void continue_export(const std::shared_ptr<Export>& job);
  void continue_import(const std::shared_ptr<Import>& job);
  void upload_blobs(const std::shared_ptr<ImportedArena>& arena,
                    const Result<pb::ArenaResponse>& response,
                    const Callback<pb::ArenaDescription>& callback);

  Environment& environment_;
  ArenaRequester& requester_;
  JobCounter replays_ = std::make_shared<bool>();
  JobCounter exports_ = std::make_shared<bool>();
  JobCounter imports_ = std::make_shared<bool>();
  /// The latest import of each owner.
  std::map<std::string, std::weak_ptr<Import>> owner_imports_;
  /// The size of the files that exports are building.
  size_t export_bytes_ = 0;
};

}  // namespace tickarena
