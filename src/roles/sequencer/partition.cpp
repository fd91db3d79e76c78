#include "roles/sequencer/partition.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "roles/sequencer/state/arena_packs.hpp"

namespace tickarena {
namespace {

/// A restart repeats the blob writes of the entries after the snapshot, however small those entries
/// are, so this many writes cause a snapshot.
constexpr uint64_t kSnapshotWriteCount = 256;

/// Frees each piece once it is copied.
Bytes concatenate(std::vector<Bytes> pieces) {
  size_t size = 0;
  for (const Bytes& piece : pieces) {
    size += piece.size();
  }
  Bytes bytes;
  bytes.reserve(size);
  for (Bytes& piece : pieces) {
    bytes += Bytes(std::move(piece));
  }
  return bytes;
}

}  // namespace

Partition::Partition(NodeContext& node, ClusterClient& cluster, BlobStore& blob_store,
                     BlobRepairer& repairer, PackStore& pack_store, PartitionId partition_id)
    : node_(node),
      cluster_(cluster),
      partition_id_(partition_id),
      blobs_(std::make_shared<PartitionBlobs>(node.environment, blob_store, repairer, pack_store,
                                              partition_id)),
      state_(partition_id, *blobs_, cluster.get_release().formats.back().partition_format),
      backfill_(node, state_.get_table(), *blobs_, blob_store, repairer, partition_id),
      deletion_poller_(node, blob_store, partition_id) {
  blobs_->set_locator(std::bind_front(locate_blob, std::cref(state_.get_table())));
  blobs_->set_state_confirmer(
      std::bind_front(&LogHost::request_read_index, &node.log_host, partition_id));
}

Partition::~Partition() {
  // Reads in progress keep `blobs_` alive.
  blobs_->set_locator({});
  blobs_->set_state_confirmer({});
  blobs_->reset();
}

void Partition::apply_entry(const CommittedEntry& entry) {
  if (std::exchange(applied_term_, entry.term) != entry.term) {
    // It must know of a new generation before that generation's first blob is written.
    backfill_.poll();
  }
  pb::SequencerEntry& parsed = node_.parsed_entry;
  TICKARENA_ASSERT(
      parsed.ParseFromArray(entry.payload.data(), static_cast<int>(entry.payload.size())));
  blobs_->set_applied_index(entry.index);
  state_.begin_entry(entry.index, parsed);
  record_suspension_times(entry.index, parsed);
  record_interruptions(parsed);
  record_hibernation_timers(parsed);
  save_ages_.add_entry(entry.term, parsed);
  if (!parsed.updates().empty()) {
    blobs_->get_pack_store().get_upload_pacer().record_tick();
  }
  if (leader_ == nullptr) {
    state_.apply_entry(parsed, nullptr);
    return;
  }
  leader_->begin_entry(entry.index, parsed);
  state_.apply_entry(parsed, leader_.get());
  send_deletion_notices(entry, parsed);
  leader_->finish_entry();
  if (offloader_ != nullptr) {
    offloader_->finish_entry(entry.index);
  }
}

void Partition::record_suspension_times(LogIndex index, const pb::SequencerEntry& parsed) {
  if (!replay_end_index_) {
    replay_end_index_ =
        node_.log_host.get_status(partition_id_).value_or(PartitionStatus{}).last_index;
  }
  if (index <= *replay_end_index_) {
    return;
  }
  for (const pb::ControlRecord& record : parsed.records()) {
    if (record.has_suspension()) {
      suspension_times_[{record.arena_id()}] = node_.environment.get_time();
    } else if (record.has_deletion() || record.has_archival() ||
               record.replica_change().ends_suspension()) {
      suspension_times_.erase(ArenaId{record.arena_id()});
    }
  }
}

void Partition::record_interruptions(const pb::SequencerEntry& parsed) {
  for (const pb::ControlRecord& record : parsed.records()) {
    if (record.replica_change().has_interruptions()) {
      interruptions_[{record.arena_id()}] = record.replica_change().interruptions();
    } else if (record.has_hibernation() || record.has_suspension() || record.has_deletion()) {
      interruptions_.erase(ArenaId{record.arena_id()});
    }
  }
}

void Partition::record_hibernation_timers(const pb::SequencerEntry& parsed) {
  for (const pb::ArenaUpdate& update : parsed.updates()) {
    const ArenaId arena_id{update.arena_id()};
    // Ticks may follow the deletion of their arena.
    if (update.has_hibernation_timer() && state_.find_arena(arena_id) != nullptr) {
      hibernation_timers_[arena_id] = update.hibernation_timer();
    } else if (update.closes_tick()) {
      hibernation_timers_.erase(arena_id);
    }
  }
  for (const pb::ControlRecord& record : parsed.records()) {
    if (record.has_hibernation() || record.has_suspension() || record.has_deletion()) {
      hibernation_timers_.erase(ArenaId{record.arena_id()});
    }
  }
}

void Partition::send_deletion_notices(const CommittedEntry& entry,
                                      const pb::SequencerEntry& parsed) const {
  for (const pb::ControlRecord& record : parsed.records()) {
    if (record.has_deletion() || record.has_archival()) {
      send_deletion_notice({record.arena_id()}, entry.index,
                           node_.log_host.get_status(partition_id_).value().voter_ids);
    }
  }
}

void Partition::answer_deletion_query(NodeId member_id, const pb::DeletionQuery& query) const {
  if (leader_ == nullptr) {
    return;
  }
  const LogIndex applied_index = node_.log_host.get_status(partition_id_).value().applied_index;
  for (const uint64_t arena_id : query.arena_ids()) {
    // The member may hold the only copy of an arena that this history never had.
    if (get_partition_id({arena_id}) == partition_id_ &&
        state_.get_table().has_used_id({arena_id})) {
      send_deletion_notice({arena_id}, applied_index, {member_id});
    }
  }
}

void Partition::send_deletion_notice(ArenaId arena_id, LogIndex index,
                                     const std::vector<NodeId>& node_ids) const {
  if (state_.get_arenas().contains(arena_id) || state_.get_catalog().contains(arena_id)) {
    return;
  }
  pb::ArenaRequest request;
  request.set_partition_id(partition_id_.value);
  pb::DeletionNotice& notice = *request.mutable_deletion_notice();
  notice.set_arena_id(arena_id.value);
  notice.set_log_id(node_.log_host.get_status(partition_id_).value().log_id.value);
  notice.set_term(leader_->get_term().value);
  notice.set_log_index(index.value);
  for (const NodeId node_id : node_ids) {
    node_.network.send(node_id, Channel::kArena, request);
  }
}

void Partition::on_leadership_gained(Term term) {
  leader_ = std::make_unique<PartitionLeader>(node_, partition_id_, term, state_, *blobs_,
                                              suspension_times_, interruptions_,
                                              hibernation_timers_, save_ages_);
  if (blobs_->get_pack_store().is_configured()) {
    offloader_ = std::make_unique<Offloader>(leader_->get_context());
  }
  std::vector<pb::TermEnd> term_ends;
  for (const EntryDigest& digest : node_.log_host.find_term_ends(partition_id_)) {
    pb::TermEnd& term_end = term_ends.emplace_back();
    term_end.set_partition_id(partition_id_.value);
    term_end.set_term(digest.term.value);
    term_end.set_index(digest.index.value);
    term_end.set_payload_hash(digest.payload_hash);
  }
  cluster_.announce_leadership(partition_id_, term, true, term_ends);
  maintain_blobs();
}

void Partition::on_leadership_lost() {
  offloader_.reset();
  const std::unique_ptr<PartitionLeader> leader = std::move(leader_);
  // Announced first, so that a gateway does not reopen the closed sessions on this node.
  cluster_.announce_leadership(partition_id_, leader->get_term(), false);
  leader->resign();
  node_.flush();
}

void Partition::save_snapshot(SnapshotCallback callback) {
  snapshot_lifetime_ = {};
  snapshot_write_count_ = blobs_->get_write_count();
  state_.begin_snapshot();
  continue_snapshot(std::move(callback));
}

void Partition::continue_snapshot(SnapshotCallback callback) {
  if (std::optional<std::vector<Bytes>> pieces = state_.continue_snapshot()) {
    finish_snapshot(std::move(*pieces), std::move(callback));
    return;
  }
  node_.environment.post(
      [this, token = snapshot_lifetime_.get_token(), callback = std::move(callback)] {
        if (!token.expired()) {
          continue_snapshot(callback);
        }
      });
}

void Partition::finish_snapshot(std::vector<Bytes> pieces, SnapshotCallback callback) {
  auto snapshot = std::make_shared<Bytes>();
  node_.environment.run_task(
      TaskQueue::kBackground, node_.environment.get_time(),
      [snapshot, pieces = std::move(pieces)]() mutable {
        *snapshot = concatenate(std::move(pieces));
      },
      [this, token = snapshot_lifetime_.get_token(), snapshot, callback = std::move(callback)] {
        if (token.expired()) {
          return;
        }
        backfill_.wait_for_inheritance([this, token, snapshot, callback] {
          if (!token.expired()) {
            blobs_->wait_until_durable([snapshot, callback](const Result<void>& result) {
              callback(result.map([&] { return std::move(*snapshot); }));
            });
          }
        });
      });
}

void Partition::prepare_snapshot(ByteView snapshot, const std::set<NodeId>& member_ids,
                                 const PreparationCallback& callback) {
  auto staged_state = std::make_unique<ArenaTable>(partition_id_);
  if (staged_state->load_snapshot(snapshot)) {
    backfill_.stage_state(std::move(staged_state), member_ids, callback);
  } else {
    // load_snapshot() reports the error.
    callback(true);
  }
}

Result<void> Partition::load_snapshot(ByteView snapshot) {
  TICKARENA_ASSERT(leader_ == nullptr);
  snapshot_lifetime_ = {};
  blobs_->reset();
  backfill_.audit_current_state();
  suspension_times_.clear();
  interruptions_.clear();
  hibernation_timers_.clear();
  return state_.load_snapshot(snapshot);
}

void Partition::handle_deletion_notice(const pb::DeletionNotice& notice) {
  const std::optional<PartitionStatus> status = node_.log_host.get_status(partition_id_);
  // In another log or generation, and after the deletion, the id may name another arena.
  if (status && status->is_blocked_by_disk && status->role != MemberRole::kFailed &&
      status->log_id.value == notice.log_id() &&
      raft::get_generation(status->term) == raft::get_generation(Term{notice.term()}) &&
      status->applied_index.value <= notice.log_index()) {
    blobs_->remove_arena_early({notice.arena_id()});
  }
}

void Partition::maintain_blobs() {
  blobs_->retry_failed_writes();
  blobs_->probe_lost_blobs();
  backfill_.poll();
  deletion_poller_.query_next_shards();
  save_ages_.update_proposal_time();
  if (blobs_->get_write_count() - snapshot_write_count_ >=
      std::max<uint64_t>(kSnapshotWriteCount, state_.get_arenas().size())) {
    node_.log_host.request_snapshot(partition_id_);
  }
  if (leader_ != nullptr) {
    leader_->run_maintenance();
  }
  if (offloader_ != nullptr) {
    offloader_->run_maintenance();
  }
}

}  // namespace tickarena
