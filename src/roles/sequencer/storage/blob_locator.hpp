#pragma once

#include "proto/partition.pb.h"
#include "roles/sequencer/storage/pack_store.hpp"

namespace tickarena {

/// By default, the members' disks.
struct BlobLocation {
  std::optional<StoredBlob> stored_blob;
  /// If not 0, only the arena's record blob with this number has the answer.
  uint64_t archival_count = 0;

  bool operator==(const BlobLocation&) const = default;
};

/// Tells where a partition's state has a blob. `archived_record` is null, or the content of the
/// record blob to which an earlier result referred.
using BlobLocator =
    std::function<BlobLocation(const std::string& name, const pb::ArenaRecord* archived_record)>;

}  // namespace tickarena
