#include "roles/sequencer/state/arena_catalog.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "base/wire_fields.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/owner_homes.hpp"

namespace tickarena {
namespace {

constexpr int kFieldNumber = pb::SequencerSnapshot::kArchivedArenasFieldNumber;

uint32_t hash_text(std::string_view text) {
  return static_cast<uint32_t>(hash_bytes(text));
}

}  // namespace

ArenaCatalog::Entry ArenaCatalog::make_entry(const pb::ArchivedArena& arena, size_t offset,
                                             size_t size) {
  return {.arena_id = {arena.description().arena_id()},
          .owner_hash = hash_text(arena.description().owner()),
          .key_hash = hash_text(arena.description().idempotency_key()),
          .offset = static_cast<uint32_t>(offset),
          .size = static_cast<uint32_t>(size)};
}

pb::ArchivedArena ArenaCatalog::decode_entry(const Page& page, const Entry& entry) {
  pb::SequencerSnapshot field;
  pb::ArchivedArena arena;
  TICKARENA_ASSERT(
      field.ParseFromArray(page.encoded->data() + entry.offset, static_cast<int>(entry.size)) &&
      arena.ParseFromString(field.archived_arenas(0)));
  return arena;
}

void ArenaCatalog::insert_arena(const pb::ArchivedArena& arena) {
  const ArenaId arena_id{arena.description().arena_id()};
  Page& page = pages_[get_shard(arena_id)];
  Bytes field;
  append_wire_field(field, kFieldNumber, arena.SerializeAsString());
  auto position = std::ranges::lower_bound(page.entries, arena_id, {}, &Entry::arena_id);
  const size_t offset = position == page.entries.end() ? page.encoded->size() : position->offset;
  position = page.entries.insert(position, make_entry(arena, offset, field.size()));
  while (++position != page.entries.end()) {
    position->offset += field.size();
  }
  Bytes encoded;
  encoded.reserve(page.encoded->size() + field.size());
  encoded.append(*page.encoded, 0, offset).append(field).append(*page.encoded, offset);
  page.encoded = std::make_shared<const Bytes>(std::move(encoded));
  ++size_;
  suspended_count_ += is_suspended_by_fault(arena.description()) ? 1 : 0;
}

void ArenaCatalog::erase_arena(ArenaId arena_id) {
  Page& page = pages_.at(get_shard(arena_id));
  auto position = std::ranges::lower_bound(page.entries, arena_id, {}, &Entry::arena_id);
  const Entry erased = *position;
  suspended_count_ -= is_suspended_by_fault(decode_entry(page, erased).description()) ? 1 : 0;
  for (position = page.entries.erase(position); position != page.entries.end(); ++position) {
    position->offset -= erased.size;
  }
  Bytes encoded = *page.encoded;
  encoded.erase(erased.offset, erased.size);
  page.encoded = std::make_shared<const Bytes>(std::move(encoded));
  if (page.entries.empty()) {
    pages_.erase(get_shard(arena_id));
  }
  --size_;
}

std::optional<ArenaCatalog> ArenaCatalog::load(
    const google::protobuf::RepeatedPtrField<std::string>& arenas) {
  ArenaCatalog catalog;
  std::map<uint64_t, Bytes> encoded_pages;
  pb::ArchivedArena arena;
  for (const std::string& serialized : arenas) {
    if (!arena.ParseFromString(serialized)) {
      return std::nullopt;
    }
    const uint64_t shard = get_shard({arena.description().arena_id()});
    Bytes& encoded = encoded_pages[shard];
    const size_t offset = encoded.size();
    append_wire_field(encoded, kFieldNumber, serialized);
    catalog.pages_[shard].entries.push_back(make_entry(arena, offset, encoded.size() - offset));
    catalog.suspended_count_ += is_suspended_by_fault(arena.description()) ? 1 : 0;
  }
  for (const auto& [shard, encoded] : encoded_pages) {
    catalog.pages_[shard].encoded = std::make_shared<const Bytes>(encoded);
  }
  catalog.size_ = arenas.size();
  return catalog;
}

std::pair<const ArenaCatalog::Page*, const ArenaCatalog::Entry*> ArenaCatalog::find_entry(
    ArenaId arena_id) const {
  const auto page = pages_.find(get_shard(arena_id));
  if (page == pages_.end()) {
    return {};
  }
  const auto entry = std::ranges::lower_bound(page->second.entries, arena_id, {}, &Entry::arena_id);
  if (entry == page->second.entries.end() || entry->arena_id != arena_id) {
    return {};
  }
  return {&page->second, &*entry};
}

bool ArenaCatalog::contains(ArenaId arena_id) const {
  return find_entry(arena_id).second != nullptr;
}

std::optional<pb::ArchivedArena> ArenaCatalog::find_arena(ArenaId arena_id) const {
  const auto [page, entry] = find_entry(arena_id);
  return entry == nullptr ? std::nullopt : std::optional(decode_entry(*page, *entry));
}

std::optional<pb::ArchivedArena> ArenaCatalog::find_creation(std::string_view owner,
                                                             std::string_view key) const {
  const uint32_t key_hash = hash_text(key);
  for (const auto& [shard, page] : pages_) {
    for (const Entry& entry : page.entries) {
      if (entry.key_hash != key_hash) {
        continue;
      }
      pb::ArchivedArena arena = decode_entry(page, entry);
      if (arena.description().owner() == owner && arena.description().idempotency_key() == key) {
        return arena;
      }
    }
  }
  return std::nullopt;
}

void ArenaCatalog::visit_arenas(ArenaId after_arena_id, std::string_view owner,
                                const Visitor& visit) const {
  const uint32_t owner_hash = hash_text(owner);
  for (auto page = pages_.lower_bound(get_shard(after_arena_id)); page != pages_.end(); ++page) {
    for (const Entry& entry : page->second.entries) {
      if (entry.arena_id <= after_arena_id || (!owner.empty() && entry.owner_hash != owner_hash)) {
        continue;
      }
      const pb::ArchivedArena arena = decode_entry(page->second, entry);
      if ((owner.empty() || arena.description().owner() == owner) && !visit(arena)) {
        return;
      }
    }
  }
}

std::optional<ArenaId> ArenaCatalog::scan_arenas(const pb::HomeScan& scan, int examined_count_max,
                                                 const Visitor& visit) const {
  const ArenaId after_arena_id{scan.after_arena_id()};
  for (auto page = pages_.lower_bound(get_shard(after_arena_id)); page != pages_.end(); ++page) {
    for (const Entry& entry : page->second.entries) {
      if (entry.arena_id <= after_arena_id) {
        continue;
      }
      // The slot is the low bits of the same hash.
      const bool is_selected =
          contains_slot(scan.range(), static_cast<OwnerSlot>(entry.owner_hash));
      if ((is_selected && !visit(decode_entry(page->second, entry))) || --examined_count_max == 0) {
        return entry.arena_id;
      }
    }
  }
  return std::nullopt;
}

std::vector<uint64_t> ArenaCatalog::get_shards() const {
  std::vector<uint64_t> shards;
  shards.reserve(pages_.size());
  for (const auto& [shard, page] : pages_) {
    shards.push_back(shard);
  }
  return shards;
}

std::vector<std::shared_ptr<const Bytes>> ArenaCatalog::share_pages() const {
  std::vector<std::shared_ptr<const Bytes>> pieces;
  pieces.reserve(pages_.size());
  for (const auto& [shard, page] : pages_) {
    pieces.push_back(page.encoded);
  }
  return pieces;
}

pb::ArenaDescription summarize_arena(const pb::ArenaRecord& arena) {
  const pb::ArenaProperties& properties = arena.properties();
  pb::ArenaDescription description;
  description.set_arena_id(arena.arena_id());
  description.set_name(properties.name());
  description.set_owner(properties.owner());
  description.set_idempotency_key(properties.idempotency_key());
  description.set_history_id(properties.history_id());
  *description.mutable_former_arena_ids() = properties.former_arena_ids();
  description.set_is_imported(properties.is_imported());
  description.set_engine_version(properties.engine_version());
  *description.mutable_engine_upgrades() = arena.engine_upgrades();
  description.set_created_at_unix_s(properties.created_at_unix_s());
  description.set_state(arena.is_suspended() ? pb::ARENA_STATE_SUSPENDED
                                             : pb::ARENA_STATE_HIBERNATED);
  description.set_keeps_running(arena.keeps_running());
  description.set_first_tick(arena.first_tick());
  description.set_committed_tick(get_committed_tick(arena).value);
  description.set_verified_tick(get_verified_tick(arena).value);
  description.set_checkpoint_tick(get_checkpoint_tick(arena).value);
  description.set_participant_count(arena.participants_size());
  description.set_experiment_count(arena.experiments_size());
  description.set_suspension_reason(arena.suspension_reason());
  description.set_command_count(arena.command_count());
  description.set_approved_names_hash(arena.access().approved_names().hash());
  description.set_revision(get_revision(arena));
  description.set_next_blob_name(get_next_blob_name(arena));
  return description;
}

bool is_suspended_by_fault(const pb::ArenaDescription& arena) {
  return arena.state() == pb::ARENA_STATE_SUSPENDED && !arena.is_imported();
}

}  // namespace tickarena
