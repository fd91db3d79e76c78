#pragma once

#include <cstddef>

#include "base/time.hpp"

namespace tickarena {

struct LogOptions {
  /// After a migration, a partition with fewer voters adds its desired ones before it serves.
  size_t replication_factor = 3;
  /// Size of one WAL segment file; a multiple of 4,096 and at least 16,384.
  size_t segment_bytes = size_t{8} << 20;
  /// Above this WAL size, the partitions that hold the oldest segment take snapshots.
  size_t wal_bytes_target = size_t{256} << 20;
  /// A partition takes a snapshot after this many bytes of applied entries, or after as many bytes
  /// as its last snapshot had if that is more.
  size_t snapshot_interval_bytes = size_t{8} << 20;
  /// Applied entries that a member keeps in memory behind its snapshot, for lagging peers.
  size_t retained_entry_bytes = size_t{1} << 20;
  /// Size of one snapshot chunk, and of the entries in one catch-up message.
  size_t chunk_bytes = size_t{256} << 10;
  /// Above this size of uncommitted entries in a partition, propose() returns kOverloaded.
  size_t uncommitted_bytes_max = size_t{16} << 20;
  /// A follower applies entries of this mean size in groups, which share their cache misses.
  size_t grouped_entry_bytes_min = 1024;

  /// Longest silence toward a node with which this one shares a partition.
  Duration heartbeat_interval = 25ms;
  /// Silence after which a node counts as failed and its partitions elect new leaders.
  Duration failure_timeout = 175ms;
  /// A WAL write that takes longer costs this node its leaderships.
  Duration disk_timeout = 1s;
  /// Time for which a member must be in service before leadership is transferred to it.
  Duration transfer_delay = 3s;

  /// The shortest failure timeout, for a node that was sending ticks punctually.
  [[nodiscard]] Duration get_streaming_timeout() const { return failure_timeout * 16 / 35; }
  /// Limits a partition's entries that no snapshot covers.
  [[nodiscard]] size_t get_log_bytes_max() const { return 16 * uncommitted_bytes_max; }
};

}  // namespace tickarena
