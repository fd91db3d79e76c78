#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/consensus/raft_log.hpp"
#include "roles/sequencer/state/partition_state.hpp"

namespace tickarena {

/// The state of an arena partition, computed from a stored log. Changes no file.
class ReplayedPartition final : private BlobSink {
 public:
  /// Returns the whole verified file of a blob.
  using FileReader = std::function<Result<Bytes>(const BlobKey&)>;
  /// Returns the bytes of an object's range, unverified.
  using RangeReader = std::function<Result<Bytes>(const ObjectRange&)>;

  /// `log` must outlive this object. Without `read_range`, blobs in the object store are
  /// unavailable.
  ReplayedPartition(PartitionId partition_id, const raft::RaftLog& log, FileReader read_file,
                    RangeReader read_range = {});

  /// Loads the snapshot unless that is done, and applies the entries through `last_index`.
  Result<void> replay_through(LogIndex last_index);

  /// Returns the resident and archived arenas in ascending order of id, without unfinished
  /// restores.
  [[nodiscard]] std::vector<pb::ArenaDescription> list_arenas() const;
  /// Returns the name of the blob that holds the arena's record, if it is archived.
  [[nodiscard]] std::optional<std::string> find_record_name(ArenaId arena_id) const;
  Result<pb::ArenaRecord> read_record(ArenaId arena_id) const;
  /// Returns the blob `name` as a zstd frame: from the applied entries, or else from its file or
  /// the object store. `record` is that of its arena, and needed for a blob in the store.
  Result<Bytes> read_frame(const std::string& name, const pb::ArenaRecord* record = nullptr) const;

 private:
  void write(const std::string& name, Bytes content) override;
  void write_frame(const std::string& name, Bytes frame) override {
    frames_[name] = std::move(frame);
  }
  void require(const std::string& /*name*/) override {}
  void remove(const std::string& name) override { frames_.erase(name); }
  void remove_arena(ArenaId /*arena_id*/) override {}
  [[nodiscard]] const std::set<std::string>& get_lost_names() const override { return lost_names_; }

  PartitionId partition_id_;
  const raft::RaftLog& log_;
  FileReader read_file_;
  RangeReader read_range_;
  /// The blobs that the applied entries wrote.
  std::map<std::string, Bytes> frames_;
  /// Always empty.
  std::set<std::string> lost_names_;
  PartitionState state_;
  LogIndex applied_index_;
};

[[nodiscard]] inline BlobKey make_blob_key(PartitionId partition_id, const std::string& name) {
  return {partition_id, get_shard(get_blob_arena_id(name)), name};
}

}  // namespace tickarena
