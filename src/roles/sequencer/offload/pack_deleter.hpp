#pragma once

#include <map>

#include "roles/sequencer/offload/pack_proposer.hpp"

namespace tickarena {

/// Deletes the released packs from the object store, after OffloadOptions::deletion_delay.
class PackDeleter {
 public:
  PackDeleter(LeaderContext& context, PackProposer& proposer)
      : context_(context), proposer_(proposer) {}

  /// Starts the next step unless one is running. Call it periodically.
  void continue_deletions();

 private:
  [[nodiscard]] bool needs_release_time() const;
  /// False if another log, which knows nothing of this one's deletions, may refer to its packs.
  [[nodiscard]] bool owns_origin(const pb::PackOrigin& origin) const;
  /// A deletion also succeeds in a store that never had the object. So the packs of another store
  /// id stay released until this store has returned one of its objects, or another leader deletes
  /// them.
  void probe_next_pack(uint32_t origin_index);
  void delete_packs(uint32_t origin_index, int64_t released_at_unix_s_max);
  void log_change(pb::PackChange change);

  LeaderContext& context_;
  PackProposer& proposer_;
  const PackRegistry& registry_ = context_.state.get_table().get_pack_registry();
  /// By origin index: how many of its released packs this store lacks.
  std::map<uint32_t, size_t> probed_counts_;
  bool is_busy_ = false;
  Instant retry_time_{};
  Lifetime lifetime_;
};

}  // namespace tickarena
