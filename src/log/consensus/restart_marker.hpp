#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/cluster_history.hpp"
#include "log/consensus/configuration.hpp"
#include "log/consensus/crash_vector.hpp"

namespace tickarena::raft {

/// What a recovered member has synced, recorded outside its data directory before it responds. A
/// disk that holds all of it has lost no vote and no acknowledged entry.
struct RestartMarker {
  /// Zero in a marker that certifies no disk, and only records that `position` was lost.
  Incarnation incarnation;
  Term term;
  /// In the log, or covered by the snapshot.
  Position position;
  /// The crash vector before and after the write in progress; the disk may have either.
  uint64_t durable_crash_vector_hash = 0;
  uint64_t written_crash_vector_hash = 0;
};

/// The restart markers of a node, in Environment::get_runtime_memory(). An update is atomic with
/// respect to SIGKILL and makes no system call.
class RestartMarkerTable {
 public:
  explicit RestartMarkerTable(std::span<char> memory);

  [[nodiscard]] std::map<PartitionId, RestartMarker> read_markers() const;
  /// An empty `marker` erases. A partition for which `memory` has no room gets no marker.
  void write_marker(PartitionId partition_id, const std::optional<RestartMarker>& marker);
  /// Erases all markers if they are of a history other than `history_id`.
  void set_history_id(ClusterHistoryId history_id);

 private:
  /// The last bytes of the memory; empty if it is too small.
  std::span<char> history_bytes_;
  std::map<PartitionId, char*> slots_;
  std::vector<char*> free_slots_;
};

}  // namespace tickarena::raft
