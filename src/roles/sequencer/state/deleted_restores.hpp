#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// The ArenaRecord.blob_digests of incomplete restored arenas that were deleted, and whose ids are
/// free again. A member that missed a deletion still has those blobs. Part of the replicated state.
class DeletedRestores {
 public:
  using Digests = google::protobuf::Map<std::string, uint64_t>;

  /// Over all arenas. add_digests() refuses further ones.
  static constexpr size_t kDigestCountMax = 16'384;

  /// The result is empty for an unknown `arena_id`.
  [[nodiscard]] Digests get_digests(ArenaId arena_id) const {
    const auto restore = restores_.find(arena_id.value);
    return restore == restores_.end() ? Digests() : restore->second.blob_digests();
  }

  /// Returns false, and changes nothing, if `digests` would exceed kDigestCountMax.
  [[nodiscard]] bool add_digests(ArenaId arena_id, const Digests& digests) {
    size_t digest_count = digests.size();
    for (const auto& restore : restores_) {
      digest_count += restore.second.blob_digests().size();
    }
    if (digest_count > kDigestCountMax) {
      return false;
    }
    *restores_[arena_id.value].mutable_blob_digests() = digests;
    return true;
  }

  void erase_digests(ArenaId arena_id) { restores_.erase(arena_id.value); }

  void save_state(pb::SequencerSnapshot& snapshot) const {
    *snapshot.mutable_deleted_restores() = restores_;
  }
  void load_state(const pb::SequencerSnapshot& snapshot) {
    restores_ = snapshot.deleted_restores();
  }

 private:
  /// By arena id.
  google::protobuf::Map<uint64_t, pb::DeletedRestore> restores_;
};

}  // namespace tickarena
