#pragma once

#include "base/node_config.hpp"
#include "base/object_store.hpp"
#include "base/time.hpp"

namespace tickarena {

/// See ObjectStoreConfig.
struct OffloadOptions {
  /// Null keeps all blobs on the members' disks. Must outlive the sequencer.
  ObjectStore* store = nullptr;
  /// Identifies the endpoint and bucket in the keys of new objects. Has no '/', and may be empty.
  std::string store_id;
  /// See PackOrigin.
  uint64_t instance_digest = 0;
  std::chrono::seconds local_period{ObjectStoreConfig().local_period_s};
  std::chrono::seconds deletion_delay{ObjectStoreConfig().deletion_delay_s};
  /// No log that a forced recovery up to this generation abandoned needs its packs.
  uint64_t discarded_generation = 0;
  /// A resident arena's history is uploaded once this many segments precede its wake blobs.
  int segment_count_min = 16;
  /// A pack gets no further blob at this size.
  size_t pack_bytes = size_t{4} << 20;
};

}  // namespace tickarena
