#pragma once

#include "base/release.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Keeps the cluster version in a sequencer's data directory, so that an older binary refuses the
/// directory before it changes anything. There is no file for kFirstClusterVersion.
class VersionFile final : private ClusterObserver {
 public:
  /// Blocks. Fails with kUnsupportedVersion if `release` lacks the stored version.
  [[nodiscard]] static Result<ClusterVersion> read_version(FileSystem& file_system,
                                                           const Release& release);

  VersionFile(Environment& environment, ClusterClient& cluster, ClusterVersion stored_version);

 private:
  void on_map_changed() override;
  /// The node is not ready until the version is stored.
  void add_load(pb::NodeReport& report) override;

  Environment& environment_;
  ClusterClient& cluster_;
  ClusterVersion stored_version_;
  bool is_writing_ = false;
};

}  // namespace tickarena
