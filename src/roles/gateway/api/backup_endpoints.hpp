#pragma once

#include "cluster/directory/directory_client.hpp"
#include "roles/gateway/api/api_call.hpp"

namespace tickarena {

/// Serves `tickarena backup` and `tickarena restore`.
class BackupEndpoints final : private ClusterObserver {
 public:
  BackupEndpoints(Environment& environment, ClusterClient& cluster, ArenaRequester& requester,
                  DirectoryClient& directory)
      : environment_(environment), cluster_(cluster), requester_(requester), directory_(directory) {
    cluster_.add_observer(*this);
  }

  Result<void> list_stored_arenas(const CallPointer& call);
  Result<void> read_stored_data(const CallPointer& call);
  Result<void> reserve_ids(const CallPointer& call);
  Result<void> restore_record(const CallPointer& call);
  Result<void> restore_blob(const CallPointer& call);

 private:
  void add_load(pb::NodeReport& report) override;

  /// Responds with the leader's data, arena list or arena description as Protobuf.
  void submit_backup_request(const CallPointer& call, PartitionId partition_id,
                             Result<pb::ArenaRequest> request);

  Environment& environment_;
  ClusterClient& cluster_;
  ArenaRequester& requester_;
  DirectoryClient& directory_;
  /// Reported to the controller until the map has this many partitions.
  uint32_t requested_partition_count_ = 0;
};

}  // namespace tickarena
