#pragma once

#include <map>

#include "cluster/directory/directory_client.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Removes what failed gateways and expired arenas leave in a partition's DirectoryState.
class DirectorySweeper {
 public:
  DirectorySweeper(LeaderContext& context, ArenaRequester& requester, DirectoryClient& directory)
      : context_(context), requester_(requester), directory_(directory) {}

  /// Call these periodically.
  void fence_old_tickets();
  void resolve_next_page();

 private:
  static constexpr Duration kPageInterval = 10s;

  LeaderContext& context_;
  ArenaRequester& requester_;
  DirectoryClient& directory_;
  /// When this leader first saw each ticket, by id.
  std::map<uint64_t, Instant> ticket_times_;
  bool is_fencing_ = false;
  /// Starts at a random slot, so that short leaderships also reach every page.
  OwnerIndex::Key swept_key_{.slot = static_cast<OwnerSlot>(context_.leadership_id)};
  Instant next_page_time_ = context_.node.environment.get_time() + kPageInterval;
  Lifetime lifetime_;
};

}  // namespace tickarena
