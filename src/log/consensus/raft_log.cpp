#include "log/consensus/raft_log.hpp"

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "base/hash.hpp"

namespace tickarena::raft {
namespace {

/// Counted per entry on top of its payload, so that tiny entries are bounded too.
constexpr size_t kEntryOverheadBytes = 64;
/// A sequencer's entry begins with a clock reading, so this prefix tells entries apart.
constexpr size_t kDigestBytesMax = 4096;
constexpr size_t kTermEndCountMax = 8;

}  // namespace

Position RaftLog::get_position(LogIndex index) const {
  return index == base_.index ? base_ : Position{Term{get_entry(index).term()}, index};
}

bool RaftLog::contains(Position position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

bool RaftLog::has_payloads() const {
  // Without a snapshot, `configurations_` has the initial one and one for each such entry.
  return snapshot_ || slots_.size() >= configurations_.size();
}

const pb::LogEntry& RaftLog::get_entry(LogIndex index) const {
  TICKARENA_ASSERT(index > base_.index && index <= get_last_index());
  return slots_[index.value - base_.index.value - 1].entry;
}

uint64_t RaftLog::get_end_offset(LogIndex index) const {
  index = std::min(index, get_last_index());
  return index <= base_.index ? base_offset_
                              : slots_[index.value - base_.index.value - 1].end_offset;
}

size_t RaftLog::count_bytes(LogIndex previous_index, LogIndex last_index) const {
  return get_end_offset(std::max(previous_index, last_index)) - get_end_offset(previous_index);
}

void RaftLog::copy_entries(LogIndex previous_index, size_t bytes_max, EntryList& entries) const {
  for (LogIndex index = previous_index;
       index < get_last_index() && count_bytes(previous_index, index) < bytes_max;) {
    index = index.next();
    *entries.Add() = get_entry(index);
  }
}

std::optional<EntryDigest> RaftLog::find_digest(LogIndex index) const {
  if (index < base_.index || index > get_last_index()) {
    return std::nullopt;
  }
  const Term term = get_position(index).term;
  for (LogIndex source = index; source > base_.index && contains({term, source}); --source.value) {
    if (const pb::LogEntry& entry = get_entry(source); !entry.has_configuration()) {
      return EntryDigest{term, index,
                         hash_bytes(ByteView(entry.payload()).substr(0, kDigestBytesMax))};
    }
  }
  if (snapshot_ && snapshot_->metadata.payload_hash != 0 &&
      snapshot_->metadata.position.term == term && index >= get_snapshot_index()) {
    return EntryDigest{term, index, snapshot_->metadata.payload_hash};
  }
  return std::nullopt;
}

std::vector<EntryDigest> RaftLog::find_term_ends() const {
  std::vector<EntryDigest> term_ends;
  // Every term begins with a configuration.
  for (auto entry = configurations_.rbegin();
       entry != configurations_.rend() && entry->first > base_.index &&
       term_ends.size() < kTermEndCountMax;
       ++entry) {
    const Term term = get_position(entry->first).term;
    const std::optional<EntryDigest> previous = find_digest({entry->first.value - 1});
    if (entry->first <= commit_index_ && previous && previous->term != term &&
        get_generation(previous->term) == get_generation(term)) {
      term_ends.push_back(*previous);
    }
  }
  return term_ends;
}

bool RaftLog::exceeds_term_end(const EntryDigest& term_end) const {
  return term_end.index >= commit_index_ && contains({term_end.term, term_end.index.next()}) &&
         find_digest(term_end.index) == term_end;
}

LogIndex RaftLog::get_snapshot_index() const {
  return snapshot_ ? snapshot_->metadata.position.index : LogIndex{};
}

const Configuration& RaftLog::get_configuration() const {
  return configurations_.rbegin()->second;
}

LogIndex RaftLog::get_configuration_index() const {
  return configurations_.rbegin()->first;
}

SnapshotMetadata RaftLog::get_metadata(LogIndex index) const {
  TICKARENA_ASSERT(index >= get_snapshot_index() && index <= commit_index_);
  return {get_position(index), std::prev(configurations_.upper_bound(index))->second,
          find_digest(index).value_or(EntryDigest{}).payload_hash};
}

bool RaftLog::is_member_since(LogIndex index, NodeId node_id) const {
  const auto first = configurations_.upper_bound(index);
  return std::any_of(first == configurations_.begin() ? first : std::prev(first),
                     configurations_.end(),
                     [&](const auto& pair) { return pair.second.is_member(node_id); });
}

void RaftLog::set_initial_configuration(const Configuration& configuration) {
  if (!snapshot_) {
    configurations_[LogIndex{0}] = configuration;
  }
}

void RaftLog::append(pb::LogEntry&& entry) {
  if (entry.has_configuration()) {
    configurations_[get_last_index().next()] = decode(entry.configuration());
  }
  const uint64_t end_offset =
      get_end_offset(get_last_index()) + entry.payload().size() + kEntryOverheadBytes;
  slots_.push_back({std::move(entry), end_offset});
}

RaftLog::MergeResult RaftLog::merge(Position previous, EntryList& entries) {
  if (previous.index >= base_.index && !contains(previous)) {
    return previous.index <= commit_index_ ? MergeResult::kConflictsWithCommitted
                                           : MergeResult::kDisconnected;
  }
  LogIndex index = previous.index;
  for (pb::LogEntry& entry : entries) {
    index = index.next();
    if (index < base_.index || contains({Term{entry.term()}, index})) {
      continue;
    }
    if (index <= commit_index_) {
      return MergeResult::kConflictsWithCommitted;
    }
    if (index <= get_last_index()) {
      record_coverage("log.conflict_truncated");
      truncate_after(LogIndex{index.value - 1});
    }
    append(std::move(entry));
  }
  return MergeResult::kMerged;
}

void RaftLog::truncate_after(LogIndex index) {
  TICKARENA_ASSERT(index >= commit_index_ && index <= get_last_index());
  slots_.resize(index.value - base_.index.value);
  configurations_.erase(configurations_.upper_bound(index), configurations_.end());
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
}

void RaftLog::install_snapshot(SharedSnapshot snapshot, size_t retained_bytes) {
  const Position position = snapshot->metadata.position;
  TICKARENA_ASSERT(position.index > get_snapshot_index());
  if (contains(position)) {
    while (count_bytes(base_.index, position.index) > retained_bytes) {
      base_ = get_position(base_.index.next());
      base_offset_ = slots_.front().end_offset;
      slots_.pop_front();
    }
    configurations_.erase(configurations_.begin(), configurations_.upper_bound(position.index));
    written_index_ = std::max(written_index_, position.index);
  } else {
    slots_.clear();
    configurations_.clear();
    base_ = position;
    written_index_ = durable_index_ = position.index;
  }
  configurations_[position.index] = snapshot->metadata.configuration;
  snapshot_ = std::move(snapshot);
  commit_through(position.index);
}

bool RaftLog::has_unwritten_entries() const {
  return needs_complete_record_ || written_index_ < get_last_index();
}

void RaftLog::begin_write(pb::WalRecord& record) {
  const LogIndex previous_index = needs_complete_record_ ? get_snapshot_index() : written_index_;
  record.set_is_complete(std::exchange(needs_complete_record_, false));
  encode(get_position(previous_index), *record.mutable_previous());
  copy_entries(previous_index, SIZE_MAX, *record.mutable_entries());
  written_index_ = get_last_index();
}

}  // namespace tickarena::raft
