#include "roles/sequencer/state/directory_state.hpp"

#include "base/coverage.hpp"

namespace tickarena {

tl::unexpected<Error> make_incomplete_index_error(PartitionId partition_id) {
  return make_error(
      ErrorCode::kUnavailable,
      "partition_id={} is indexing its owners' arenas, which needs the controller and "
      "a leader in every partition",
      partition_id);
}

Result<pb::DirectoryChangeResult> DirectoryState::apply_change(const pb::DirectoryChange& change,
                                                               ArenaIdAllocator& id_allocator,
                                                               uint32_t entry_version) {
  pb::DirectoryChangeResult result;
  switch (change.body_case()) {
    case pb::DirectoryChange::kIssuedTicket: {
      pb::Ticket& ticket = tickets_[change.issued_ticket().ticket_id()] = change.issued_ticket();
      if (ticket.is_creation()) {
        // A forced recovery or a rollback can keep a ticket and lose its creation. The arena must
        // then return from a backup under its id.
        ticket.set_arena_id(
            (entry_version >= 4 ? id_allocator.reserve_id() : id_allocator.allocate_id()).value);
      }
      *result.mutable_issued_ticket() = ticket;
      break;
    }
    case pb::DirectoryChange::kFencedTickets:
      for (const uint64_t ticket_id : change.fenced_tickets().ids()) {
        tickets_.erase(ticket_id);
      }
      break;
    case pb::DirectoryChange::kReservation:
      return reserve_entry(change.reservation(), change.entry_version(), entry_version);
    case pb::DirectoryChange::kRelease:
      release_entries(change.release());
      break;
    case pb::DirectoryChange::kHomeFence:
      fence_home(change.home_fence());
      break;
    case pb::DirectoryChange::kScannedEntries:
      for (const pb::OwnerEntry& entry : change.scanned_entries().entries()) {
        if (contains_slot(get_own_range(), get_owner_slot(entry.owner()))) {
          merge_entry(entry, change.entry_version());
        }
      }
      break;
    case pb::DirectoryChange::kCompletesIndex:
      header_.set_is_complete(true);
      break;
    case pb::DirectoryChange::kReset:
      if (change.reset().fence_count() == header_.fence_count()) {
        header_.set_partition_count(change.reset().partition_count());
        header_.set_is_complete(false);
      }
      break;
    case pb::DirectoryChange::BODY_NOT_SET:
      break;
  }
  return result;
}

void DirectoryState::begin_generation() {
  tickets_.clear();
  header_.set_is_complete(false);
}

void DirectoryState::fence_creation(ArenaId arena_id) {
  std::erase_if(tickets_, [&](const auto& ticket) {
    return ticket.second.is_creation() && ticket.second.result_id() == 0 &&
           ticket.second.arena_id() == arena_id.value;
  });
}

Result<pb::Ticket> DirectoryState::find_ticket(uint64_t ticket_id) const {
  const auto ticket = tickets_.find(ticket_id);
  if (ticket == tickets_.end()) {
    record_coverage("directory.ticket_refused");
    return make_fenced_ticket_error(ticket_id);
  }
  return ticket->second;
}

pb::HomeRange DirectoryState::get_own_range() const {
  pb::HomeRange range;
  range.set_home_partition_id(partition_id_.value);
  range.set_partition_count(header_.partition_count());
  return range;
}

Result<void> DirectoryState::check_is_home(std::string_view owner) const {
  if (!header_.is_complete()) {
    return make_incomplete_index_error(partition_id_);
  }
  const PartitionId home_id = get_home_partition(get_owner_slot(owner), header_.partition_count());
  if (home_id != partition_id_) {
    return make_error(ErrorCode::kUnavailable, "owner={} is moving to the added partition_id={}",
                      owner, home_id);
  }
  return {};
}

Result<pb::DirectoryChangeResult> DirectoryState::reserve_entry(
    const pb::OwnerReservation& reservation, uint32_t version, uint32_t format_version) {
  const pb::OwnerEntry& entry = reservation.entry();
  TICKARENA_RETURN_IF_ERROR(check_is_home(entry.owner()));
  pb::DirectoryChangeResult result;
  const std::optional<pb::OwnerEntry> stored = index_.find_entry(OwnerIndex::get_key(entry));
  const bool is_counted = stored && (stored->keeps_running() || !entry.keeps_running());
  // An entry keeps its flag after the setting is cleared, and an admin may have set others since.
  if (!is_counted || (entry.keeps_running() && format_version >= 4)) {
    pb::OwnerQuery query;
    query.set_owner(entry.owner());
    query.set_requires_keeps_running(entry.keeps_running());
    const auto count_max = static_cast<int>(reservation.entry_count_max());
    result.set_is_quota_reached(
        count_max != 0 &&
        index_.select_entries(query, count_max - (is_counted ? 0 : 1)).has_more());
    query.add_key_hashes(entry.key_hash());
    result.set_is_key_used(reservation.requires_unused_key() &&
                           index_.select_entries(query, 0).has_more());
  }
  if (!result.is_key_used() && !result.is_quota_reached()) {
    merge_entry(entry, version);
  }
  return result;
}

void DirectoryState::merge_entry(pb::OwnerEntry entry, uint32_t version) {
  if (const auto stored = index_.find_entry(OwnerIndex::get_key(entry));
      stored && stored->keeps_running()) {
    entry.set_keeps_running(true);
  }
  entry.set_version(version);
  index_.put_entry(entry);
}

void DirectoryState::release_entries(const pb::OwnerRelease& release) {
  const auto is_unchanged = [this](const pb::OwnerEntry& entry) {
    const std::optional<pb::OwnerEntry> stored = index_.find_entry(OwnerIndex::get_key(entry));
    return stored && stored->version() == entry.version();
  };
  for (const pb::OwnerEntry& entry : release.removed_entries()) {
    if (is_unchanged(entry)) {
      record_coverage("directory.entry_released");
      index_.erase_entry(OwnerIndex::get_key(entry));
    }
  }
  for (pb::OwnerEntry entry : release.stopped_entries()) {
    if (is_unchanged(entry)) {
      entry.set_keeps_running(false);
      index_.put_entry(entry);
    }
  }
}

void DirectoryState::fence_home(const pb::HomeRange& range) {
  header_.set_fence_count(header_.fence_count() + 1);
  if (range.partition_count() > header_.partition_count()) {
    header_.set_partition_count(range.partition_count());
    index_.retain_slots(get_own_range());
  }
  std::erase_if(tickets_, [&](const auto& ticket) {
    return ticket.second.result_id() == 0 && contains_slot(range, ticket.second.owner_slot());
  });
}

void DirectoryState::save_state(pb::SequencerSnapshot& snapshot) const {
  *snapshot.mutable_directory() = header_;
  for (const auto& [ticket_id, ticket] : tickets_) {
    *snapshot.add_tickets() = ticket;
  }
}

void DirectoryState::load_state(const pb::SequencerSnapshot& snapshot, OwnerIndex index) {
  header_ = snapshot.directory();
  index_ = std::move(index);
  tickets_.clear();
  for (const pb::Ticket& ticket : snapshot.tickets()) {
    tickets_[ticket.ticket_id()] = ticket;
  }
}

}  // namespace tickarena
