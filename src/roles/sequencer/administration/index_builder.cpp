#include "roles/sequencer/administration/index_builder.hpp"

#include <algorithm>

#include "base/coverage.hpp"

namespace tickarena {
namespace {

/// Further partitions wait in the queue.
constexpr size_t kActiveSourceCountMax = 8;

}  // namespace

bool IndexBuilder::is_complete() const {
  return context_.state.get_directory().get_header().is_complete() &&
         context_.state.get_table().get_log_generation().value >=
             raft::get_generation(context_.term);
}

void IndexBuilder::advance() {
  if (get_map_partition_count() < range_.partition_count()) {
    lifetime_ = {};
    range_.Clear();
    queued_sources_.clear();
    active_source_count_ = 0;
    phase_ = Phase::kIdle;
  }
  if (phase_ == Phase::kIdle) {
    select_phase();
  }
  for (size_t count = queued_sources_.size();
       count > 0 && active_source_count_ < kActiveSourceCountMax; --count) {
    const Source source = queued_sources_.front();
    queued_sources_.pop_front();
    ++active_source_count_;
    continue_source(source);
  }
}

void IndexBuilder::select_phase() {
  const ClusterClient& cluster = context_.node.cluster;
  // Another attempt may replace a log that is not established, as long as it has no payload.
  const auto is_available = [&](const pb::PartitionEntry& partition) {
    return partition.phase() == pb::PARTITION_PHASE_ESTABLISHED &&
           cluster.find_known_leader({partition.partition_id()});
  };
  const pb::PartitionEntry* own_partition = cluster.find_partition(context_.partition_id);
  if (own_partition == nullptr || !is_available(*own_partition)) {
    return;
  }
  const uint32_t stored_count = context_.state.get_directory().get_header().partition_count();
  range_.set_home_partition_id(context_.partition_id.value);
  if (stored_count > get_map_partition_count()) {
    lower_partition_count();
  } else if (is_complete()) {
    range_.set_partition_count(stored_count);
    begin_rescan();
  } else if (std::ranges::all_of(cluster.get_map().partitions(), is_available)) {
    // Until this holds, the earlier homes keep serving the owners of an added partition.
    range_.set_partition_count(get_map_partition_count());
    if (own_partition->is_first() && raft::get_generation(context_.term) == 0 &&
        context_.state.get_directory().get_header().fence_count() == 0) {
      // No other partition can hold an arena of this home. The scan's fence makes this case unique.
      record_coverage("directory.first_home");
      phase_ = Phase::kScanning;
      queued_sources_.push_back({.partition_id = context_.partition_id, .needs_fence = true});
    } else {
      begin_pass(Phase::kAnnouncing);
    }
  }
}

void IndexBuilder::begin_pass(Phase phase) {
  phase_ = phase;
  for (uint32_t index = 0; index < range_.partition_count(); ++index) {
    // Homes that rebuild together start with different partitions.
    const uint32_t source_id = (context_.partition_id.value + index) % range_.partition_count() + 1;
    queued_sources_.push_back({.partition_id = {source_id}, .needs_fence = true});
  }
}

void IndexBuilder::finish_pass() {
  const Phase phase = std::exchange(phase_, Phase::kIdle);
  if (phase == Phase::kAnnouncing) {
    // An earlier home may have reserved an id in a partition that this node's map lacked.
    confirm_map([this] {
      if (get_map_partition_count() == range_.partition_count()) {
        begin_pass(Phase::kScanning);
      }
      advance();
    });
  } else if (phase == Phase::kScanning) {
    pb::DirectoryChange change;
    change.set_completes_index(true);
    commit_change(std::move(change));
  }
}

void IndexBuilder::begin_rescan() {
  const Instant now = context_.node.environment.get_time();
  PartitionId due_id;
  if (now >= next_rescan_time_) {
    next_rescan_time_ = now + kRescanInterval;
    due_id = {static_cast<uint32_t>(++rescan_index_ % get_map_partition_count() + 1)};
  }
  for (PartitionId source_id{1}; source_id.value <= get_map_partition_count();
       source_id = source_id.next()) {
    if (!context_.node.cluster.find_known_leader(source_id)) {
      continue;
    }
    const uint64_t generation = get_source_generation(source_id);
    if (source_generations_.try_emplace(source_id, generation).first->second != generation ||
        source_id == due_id) {
      phase_ = Phase::kRescanning;
      queued_sources_.push_back({source_id});
    }
  }
}

void IndexBuilder::lower_partition_count() {
  confirm_map([this, header = context_.state.get_directory().get_header()] {
    if (header.partition_count() > get_map_partition_count()) {
      pb::DirectoryChange change;
      change.mutable_reset()->set_partition_count(get_map_partition_count());
      change.mutable_reset()->set_fence_count(header.fence_count());
      commit_change(std::move(change));
    }
  });
}

void IndexBuilder::continue_source(Source source) {
  pb::ArenaRequest request;
  if (source.needs_fence) {
    *request.mutable_directory_change()->mutable_home_fence() = range_;
  } else {
    *request.mutable_home_scan()->mutable_range() = range_;
    request.mutable_home_scan()->set_after_arena_id(source.after_arena_id);
  }
  send_source_request(source, source.partition_id, std::move(request),
                      [this, source](const pb::ArenaResponse& response) {
                        if (!source.needs_fence) {
                          store_entries(source, response.entry_list());
                        } else if (phase_ != Phase::kAnnouncing) {
                          continue_source({source.partition_id});
                        } else {
                          finish_source(source);
                        }
                      });
}

void IndexBuilder::store_entries(Source source, const pb::OwnerEntryList& page) {
  // The source may have taken this home's owners back while the controller lacked this partition.
  if (page.partition_count() < range_.partition_count()) {
    continue_source({.partition_id = source.partition_id, .needs_fence = true});
    return;
  }
  pb::ArenaRequest request;
  for (const pb::OwnerEntry& entry : page.entries()) {
    const std::optional<pb::OwnerEntry> stored =
        context_.state.get_directory().get_index().find_entry(OwnerIndex::get_key(entry));
    if (!stored || (entry.keeps_running() && !stored->keeps_running())) {
      record_coverage("directory.entry_rebuilt");
      *request.mutable_directory_change()->mutable_scanned_entries()->add_entries() = entry;
    }
  }
  const auto request_next_page = [this, source, has_more = page.has_more(),
                                  last_id =
                                      page.last_arena_id()](const pb::ArenaResponse& /*stored*/) {
    has_more ? continue_source({.partition_id = source.partition_id, .after_arena_id = last_id})
             : finish_source(source);
  };
  if (request.has_directory_change()) {
    send_source_request(source, context_.partition_id, std::move(request), request_next_page);
  } else {
    request_next_page({});
  }
}

void IndexBuilder::finish_source(const Source& source) {
  source_generations_[source.partition_id] = get_source_generation(source.partition_id);
  --active_source_count_;
  if (!queued_sources_.empty()) {
    advance();
  } else if (active_source_count_ == 0) {
    finish_pass();
  }
}

void IndexBuilder::send_source_request(const Source& source, PartitionId partition_id,
                                       pb::ArenaRequest request,
                                       std::function<void(const pb::ArenaResponse&)> on_response) {
  requester_.send_request(
      partition_id, std::move(request),
      [this, token = lifetime_.get_token(), source,
       on_response = std::move(on_response)](const Result<pb::ArenaResponse>& response) {
        if (token.expired()) {
          return;
        }
        if (response) {
          on_response(*response);
          return;
        }
        --active_source_count_;
        // begin_rescan() repeats a rescan, so that one outage delays no other.
        if (phase_ != Phase::kRescanning) {
          queued_sources_.push_back(source);
        } else if (active_source_count_ == 0 && queued_sources_.empty()) {
          finish_pass();
        }
      });
}

void IndexBuilder::confirm_map(Task on_confirmed) {
  phase_ = Phase::kWaiting;
  context_.node.cluster.confirm_controller(
      [this, token = lifetime_.get_token(),
       on_confirmed = std::move(on_confirmed)](const Result<void>& confirmed) {
        if (token.expired()) {
          return;
        }
        phase_ = Phase::kIdle;
        if (confirmed) {
          on_confirmed();
        }
      });
}

void IndexBuilder::commit_change(pb::DirectoryChange change) {
  phase_ = Phase::kWaiting;
  change.set_leadership_id(context_.leadership_id);
  pb::ArenaRequest request;
  *request.mutable_directory_change() = std::move(change);
  requester_.send_request(
      context_.partition_id, std::move(request),
      [this, token = lifetime_.get_token()](const Result<pb::ArenaResponse>& /*response*/) {
        if (!token.expired()) {
          phase_ = Phase::kIdle;
        }
      });
}

}  // namespace tickarena
