#include "roles/sequencer/offload/pack_deleter.hpp"

#include <algorithm>

#include "base/coverage.hpp"
#include "cluster/wall_clocks.hpp"

namespace tickarena {
namespace {

constexpr int kDeletionBatchSizeMax = 32;
constexpr Duration kDeletionRetryDelay = 5s;
/// A leader whose clock is further ahead of the map's logs no release time. Packs are deleted in
/// order, so one time in the far future would postpone all later deletions.
constexpr std::chrono::seconds kClockLeadMax = 1h;

}  // namespace

void PackDeleter::continue_deletions() {
  if (is_busy_ || context_.node.environment.get_time() < retry_time_) {
    return;
  }
  const std::vector<NodeId> voter_ids = context_.node.log_host.get_status(context_.partition_id)
                                            .value_or(PartitionStatus{})
                                            .voter_ids;
  // A minority of wrong clocks cannot shorten the delay.
  const pb::ClusterMap& map = context_.node.cluster.get_map();
  const int64_t local_unix_s = context_.node.environment.get_wall_time().time_since_epoch().count();
  const int64_t unix_s_min = std::min(local_unix_s, find_majority_unix_s(map, voter_ids));
  for (uint32_t index = 0; index < registry_.get_origins().size() && !is_busy_; ++index) {
    const pb::PackOrigin& origin = registry_.get_origins()[index].description;
    if (!owns_origin(origin)) {
      continue;
    }
    if (context_.blobs.get_pack_store().is_store_confirmed(origin.key_prefix())) {
      delete_packs(index, unix_s_min - context_.node.options.offload.deletion_delay.count());
    } else {
      probe_next_pack(index);
    }
  }
  if (const int64_t unix_s_max = find_majority_unix_s_max(map, voter_ids);
      !is_busy_ && unix_s_max != 0 && local_unix_s - unix_s_max <= kClockLeadMax.count() &&
      needs_release_time()) {
    pb::PackChange change;
    // The clocks in the map stand still while the controller is unreachable.
    change.set_release_unix_s(std::max(local_unix_s, unix_s_max));
    log_change(std::move(change));
  }
}

bool PackDeleter::needs_release_time() const {
  // A leadership's first entry releases the intents of the previous one.
  const bool has_earlier_intents =
      !registry_.get_intents().empty() &&
      context_.state.get_table().get_lineage().get_position().leadership_id() !=
          context_.leadership_id;
  return has_earlier_intents ||
         std::ranges::any_of(registry_.get_origins(), [](const PackRegistry::Origin& origin) {
           return !origin.released_packs.empty() &&
                  origin.released_packs.back().released_at_unix_s() == 0;
         });
}

bool PackDeleter::owns_origin(const pb::PackOrigin& origin) const {
  const OffloadOptions& options = context_.node.options.offload;
  const uint64_t generation = raft::get_generation(context_.term);
  return origin.instance_digest() == options.instance_digest &&
         (origin.log_generation() == generation || generation <= options.discarded_generation);
}

void PackDeleter::probe_next_pack(uint32_t origin_index) {
  const auto& packs = registry_.get_origins()[origin_index].released_packs;
  const size_t pack_index = probed_counts_[origin_index];
  if (pack_index >= packs.size() || packs[pack_index].released_at_unix_s() == 0) {
    return;
  }
  is_busy_ = true;
  const pb::ReleasedPack& pack = packs[pack_index];
  context_.blobs.get_pack_store().probe_pack(
      registry_.get_object_key(origin_index, {pack.arena_id()}, pack.upload_id()),
      [this, token = lifetime_.get_token(), origin_index](const Result<void>& result) {
        if (token.expired()) {
          return;
        }
        is_busy_ = false;
        if (result) {
          ++probed_counts_[origin_index];
        } else {
          retry_time_ = context_.node.environment.get_time() + kDeletionRetryDelay;
        }
      });
}

void PackDeleter::delete_packs(uint32_t origin_index, int64_t released_at_unix_s_max) {
  struct Batch {
    pb::PackChange change;
    int running_count = 0;
    bool has_failed = false;
  };
  const auto batch = std::make_shared<Batch>();
  const auto finish_request = [this, token = lifetime_.get_token(),
                               batch](const Result<void>& result) {
    batch->has_failed |= !result;
    if (--batch->running_count > 0 || token.expired()) {
      return;
    }
    if (batch->has_failed) {
      is_busy_ = false;
      retry_time_ = context_.node.environment.get_time() + kDeletionRetryDelay;
    } else {
      record_coverage("store.packs_deleted");
      log_change(std::move(batch->change));
    }
  };
  pb::PackDeletion& deletion = *batch->change.mutable_deletion();
  deletion.set_origin_index(origin_index);
  for (const pb::ReleasedPack& pack : registry_.get_origins()[origin_index].released_packs) {
    if (pack.released_at_unix_s() == 0 || pack.released_at_unix_s() > released_at_unix_s_max ||
        batch->running_count == kDeletionBatchSizeMax) {
      break;
    }
    is_busy_ = true;
    ++batch->running_count;
    deletion.add_upload_ids(pack.upload_id());
    context_.blobs.get_pack_store().delete_pack(
        registry_.get_object_key(origin_index, {pack.arena_id()}, pack.upload_id()),
        finish_request);
  }
}

void PackDeleter::log_change(pb::PackChange change) {
  is_busy_ = true;
  proposer_.propose_change({}, std::move(change), [this] { is_busy_ = false; });
}

}  // namespace tickarena
