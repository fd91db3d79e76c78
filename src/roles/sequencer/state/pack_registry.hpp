#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "proto/pack.pb.h"

namespace tickarena {

/// The objects of a partition to which no arena refers: those that are being uploaded, and those
/// that await their deletion. Part of the replicated state.
class PackRegistry {
 public:
  struct Origin {
    pb::PackOrigin description;
    /// Oldest first. Those without a time come last.
    std::deque<pb::ReleasedPack> released_packs;
  };

  /// Empty unless the partition has used an object store.
  [[nodiscard]] const std::vector<Origin>& get_origins() const { return origins_; }
  [[nodiscard]] std::optional<uint32_t> find_origin_index(const std::string& key_prefix) const;
  [[nodiscard]] std::string get_object_key(uint32_t origin_index, ArenaId arena_id,
                                           uint64_t upload_id) const;
  /// By upload id.
  [[nodiscard]] const std::map<uint64_t, pb::PackIntent>& get_intents() const { return intents_; }

  [[nodiscard]] const pb::LostBlobNames& get_lost_blobs() const { return lost_blobs_; }

  void add_origin(const pb::PackOrigin& origin);
  void add_intent(const pb::PackIntent& intent) { intents_[intent.upload_id()] = intent; }
  /// An arena now refers to the pack, or the caller releases it.
  void end_intent(uint64_t upload_id) { intents_.erase(upload_id); }
  /// Follows a change of leader, after which no earlier intent can be committed.
  void release_intents();
  void release_pack(uint32_t origin_index, ArenaId arena_id, uint64_t upload_id);
  void set_release_times(int64_t unix_s);
  void erase_deleted_packs(const pb::PackDeletion& deletion);
  void set_lost_blobs(const pb::LostBlobNames& lost_blobs) { lost_blobs_ = lost_blobs; }

  void save_state(pb::PackRegistryState& state) const;
  void load_state(const pb::PackRegistryState& state);

 private:
  std::vector<Origin> origins_;
  std::map<uint64_t, pb::PackIntent> intents_;
  pb::LostBlobNames lost_blobs_;
};

}  // namespace tickarena
