#pragma once

#include <deque>
#include <optional>
#include <sstream>
#include <string>

#include "history/experiment/bounded_replay.hpp"
#include "history/experiment/experiment_file.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// An experiment file that a gateway imports. A busy lesson of 90 minutes has about 400 MiB.
inline constexpr size_t kExperimentFileBytesMax = size_t{2} << 30;

struct ImportLimits {
  uint64_t content_bytes_max = uint64_t{8} << 30;
  /// 4 hours.
  uint64_t tick_count_max = 864'000;
  uint64_t work_max = kExperimentWorkMax;
  /// The most work between two checkpoints: a few seconds in a world without joints.
  uint64_t checkpoint_interval_work = 40'000'000;
  /// A sequencer admits 2,048 new and 2,048 scheduled commands.
  int tick_command_count_max = 16'384;
};

/// Turns an untrusted experiment file into a read-only arena with the id 0, one record at a time.
/// It releases a blob once all its ticks have replayed to their hashes, and the last blob only once
/// the whole file is valid.
class ExperimentImporter {
 public:
  explicit ExperimentImporter(ImportLimits limits = {}) : limits_(limits) {}

  [[nodiscard]] bool needs_input() const;
  /// An empty `part` ends the file.
  void add_input(ByteView part);
  /// Does a bounded amount of work; requires !needs_input(). Fails as ExperimentFileReader and
  /// BoundedReplay do.
  Result<void> run_slice(const SliceTimer& has_expired);
  [[nodiscard]] bool is_complete() const { return reader_.is_complete() && !is_replaying(); }

  /// Returns the next released blob, if any.
  [[nodiscard]] std::optional<pb::UploadBlobRequest> take_blob();
  /// The arena before its first blob. Its idempotency key identifies the file.
  [[nodiscard]] const pb::ArenaRecord& get_record() const { return record_; }
  /// The fraction of the ticks that has been replayed.
  [[nodiscard]] double get_progress() const;
  /// Requires is_complete().
  [[nodiscard]] const world::World& get_last_world() const { return *replay_->find_world(); }

 private:
  [[nodiscard]] bool is_replaying() const {
    return replay_ && !replay_->needs_page() && !replay_->is_complete();
  }
  Result<void> read_header();
  Result<void> convert_page();
  void write_segment();
  void observe_tick(const world::World& world);
  /// Moves what was observed in the ticks of `segment` into it.
  void attach_observations(pb::UploadBlobRequest& segment);

  ImportLimits limits_;
  Bytes input_;
  bool is_input_complete_ = false;
  /// The part of `input_` that `reader_` reads next.
  std::istringstream file_;
  ExperimentFileReader reader_{file_, "the file"};
  std::optional<BoundedReplay> replay_;
  pb::ArenaRecord record_;
  /// The ticks of the next segment, and their number of commands.
  pb::HistoryChunk chunk_;
  uint64_t command_count_ = 0;
  /// At the end of the previous segment.
  uint64_t segment_state_hash_ = 0;
  std::deque<pb::UploadBlobRequest> blobs_;
  /// Held until the replay has validated it.
  Bytes start_state_;
  physics::EngineVersion engine_version_ = 0;
  uint64_t checkpoint_work_ = 0;
  /// Of the replayed ticks whose segments have not been taken.
  std::deque<pb::EngineUpgrade> upgrades_;
  std::deque<std::pair<Tick, Bytes>> checkpoint_frames_;
};

}  // namespace tickarena
