#include "roles/sequencer/state/arena_packs.hpp"

#include <algorithm>
#include <unordered_set>

#include "base/coverage.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/stored_blobs.hpp"

namespace tickarena {
namespace {

std::unordered_set<uint64_t> collect_blob_ids(const std::vector<std::string>& names) {
  std::unordered_set<uint64_t> blob_ids;
  for (const std::string& name : names) {
    blob_ids.insert(get_blob_id(name));
  }
  return blob_ids;
}

void erase_stored_blobs(PackRegistry& registry, pb::ArenaRecord& arena,
                        const std::function<bool(uint64_t blob_id)>& is_erased) {
  auto& packs = *arena.mutable_packs();
  for (pb::Pack& pack : packs) {
    erase_pack_entries(pack, is_erased);
    if (pack.blob_ids().empty()) {
      registry.release_pack(pack.origin_index(), {arena.arena_id()}, pack.upload_id());
    }
  }
  packs.erase(std::remove_if(packs.begin(), packs.end(),
                             [](const pb::Pack& pack) { return pack.blob_ids().empty(); }),
              packs.end());
}

void remove_local_files(BlobSink& blobs, ArenaId arena_id,
                        const google::protobuf::RepeatedField<uint64_t>& blob_ids) {
  for (const uint64_t blob_id : blob_ids) {
    blobs.remove(get_blob_name(arena_id, blob_id));
  }
}

/// Returns false if the arena is not resident.
bool add_resident_packs(ArenaTable& table, BlobSink& blobs, ArenaId arena_id,
                        pb::PackCommit& commit) {
  if (table.find_arena(arena_id) == nullptr) {
    return false;
  }
  record_coverage("store.history_evicted");
  pb::ArenaRecord& arena = *table.find_arena_to_change(arena_id);
  const std::unordered_set<uint64_t> local_ids = collect_blob_ids(list_local_blobs(arena));
  for (pb::Pack& pack : *commit.mutable_packs()) {
    erase_pack_entries(pack, [&](uint64_t blob_id) { return !local_ids.contains(blob_id); });
    remove_local_files(blobs, arena_id, pack.blob_ids());
    *arena.add_packs() = std::move(pack);
  }
  erase_stored_blobs(table.get_pack_registry(), arena, [](uint64_t /*blob_id*/) { return false; });
  return true;
}

/// Returns false unless the arena is archived with the record from which `commit` was made.
bool evict_archived_arena(ArenaTable& table, BlobSink& blobs, ArenaId arena_id,
                          const pb::PackCommit& commit) {
  std::optional<pb::ArchivedArena> arena = table.get_catalog().find_arena(arena_id);
  const uint64_t archival_count = get_blob_number(commit.record().blob_ids(0));
  if (!arena || arena->archival_count() + 1 != archival_count) {
    return false;
  }
  record_coverage("store.arena_evicted");
  for (const pb::Pack& pack : commit.packs()) {
    remove_local_files(blobs, arena_id, pack.blob_ids());
  }
  remove_local_files(blobs, arena_id, commit.dropped_blob_ids());
  blobs.remove(get_record_name(arena_id, arena->archival_count()));
  // A load of the local record, which lacks the new packs, then has no effect.
  arena->set_archival_count(archival_count);
  arena->clear_blob_name_digest();
  add_pack_ids(commit.packs(), *arena);
  *arena->mutable_stored_record() = commit.record();
  table.get_catalog().erase_arena(arena_id);
  table.get_catalog().insert_arena(*arena);
  return true;
}

void apply_pack_commit(ArenaTable& table, BlobSink& blobs, ArenaId arena_id,
                       pb::PackCommit& commit) {
  PackRegistry& registry = table.get_pack_registry();
  // The origin's index by upload id.
  std::map<uint64_t, uint32_t> uploads;
  for (const pb::Pack& pack : commit.packs()) {
    uploads[pack.upload_id()] = pack.origin_index();
  }
  if (commit.has_record()) {
    uploads[commit.record().upload_id()] = commit.record().origin_index();
  }
  // A pack without an intent is released already, and may be deleted.
  const bool has_all_intents = std::erase_if(uploads, [&](const auto& upload) {
                                 return !registry.get_intents().contains(upload.first);
                               }) == 0;
  const bool is_applied =
      has_all_intents && !commit.is_abandoned() &&
      (commit.has_record() ? evict_archived_arena(table, blobs, arena_id, commit)
                           : add_resident_packs(table, blobs, arena_id, commit));
  for (const auto& [upload_id, origin_index] : uploads) {
    registry.end_intent(upload_id);
    if (!is_applied) {
      record_coverage("store.commit_ignored");
      registry.release_pack(origin_index, arena_id, upload_id);
    }
  }
}

void recall_blob(ArenaTable& table, BlobSink& blobs, ArenaId arena_id, pb::BlobRecall& recall) {
  const pb::ArenaRecord* arena = table.find_arena(arena_id);
  if (arena != nullptr && find_pack_entry(*arena, recall.blob_id())) {
    record_coverage("store.blob_recalled");
    blobs.write_frame(get_blob_name(arena_id, recall.blob_id()),
                      std::move(*recall.mutable_frame()));
    erase_stored_blobs(table.get_pack_registry(), *table.find_arena_to_change(arena_id),
                       [&](uint64_t blob_id) { return blob_id == recall.blob_id(); });
  }
}

StoredBlob describe_stored_blob(const PackRegistry& registry, ArenaId arena_id, PackEntry entry) {
  const pb::Pack& pack = *entry.pack;
  return {{registry.get_object_key(pack.origin_index(), arena_id, pack.upload_id()),
           pack.offsets(entry.index), pack.sizes(entry.index)},
          pack.digests(entry.index)};
}

}  // namespace

void apply_pack_change(ArenaTable& table, BlobSink& blobs, ArenaId arena_id,
                       pb::PackChange& change) {
  PackRegistry& registry = table.get_pack_registry();
  if (change.has_added_origin()) {
    registry.add_origin(change.added_origin());
  } else if (change.has_intent()) {
    registry.add_intent(change.intent());
  } else if (change.has_commit()) {
    apply_pack_commit(table, blobs, arena_id, *change.mutable_commit());
  } else if (change.has_recall()) {
    recall_blob(table, blobs, arena_id, *change.mutable_recall());
  } else if (change.has_deletion()) {
    registry.erase_deleted_packs(change.deletion());
  } else if (change.has_lost_blobs()) {
    registry.set_lost_blobs(change.lost_blobs());
  } else {
    registry.set_release_times(change.release_unix_s());
  }
}

void release_unused_packs(PackRegistry& registry, pb::ArenaRecord& arena) {
  if (!arena.packs().empty()) {
    const std::unordered_set<uint64_t> used_ids = collect_blob_ids(list_arena_blobs(arena));
    erase_stored_blobs(registry, arena,
                       [&](uint64_t blob_id) { return !used_ids.contains(blob_id); });
  }
}

void release_all_packs(PackRegistry& registry, const pb::ArenaRecord& arena) {
  for (const pb::Pack& pack : arena.packs()) {
    registry.release_pack(pack.origin_index(), {arena.arena_id()}, pack.upload_id());
  }
}

void release_archived_packs(PackRegistry& registry, const pb::ArchivedArena& arena,
                            bool is_loaded) {
  const auto release_pack = [&](const pb::Pack& pack) {
    registry.release_pack(pack.origin_index(), {arena.description().arena_id()}, pack.upload_id());
  };
  if (!is_loaded) {
    std::ranges::for_each(arena.packs(), release_pack);
  }
  if (arena.has_stored_record() &&
      std::ranges::count(arena.packs(), arena.stored_record().upload_id(), &pb::Pack::upload_id) ==
          0) {
    release_pack(arena.stored_record());
  }
}

void add_pack_ids(const google::protobuf::RepeatedPtrField<pb::Pack>& packs,
                  pb::ArchivedArena& arena) {
  for (const pb::Pack& pack : packs) {
    pb::Pack& reference = *arena.add_packs();
    reference.set_origin_index(pack.origin_index());
    reference.set_upload_id(pack.upload_id());
  }
}

BlobLocation locate_blob(const ArenaTable& table, const std::string& name,
                         const pb::ArenaRecord* archived_record) {
  const PackRegistry& registry = table.get_pack_registry();
  if (registry.get_origins().empty()) {
    return {};
  }
  const ArenaId arena_id = get_blob_arena_id(name);
  const uint64_t blob_id = get_blob_id(name);
  if (const pb::ArenaRecord* arena =
          archived_record != nullptr ? archived_record : table.find_arena(arena_id)) {
    const std::optional<PackEntry> entry = find_pack_entry(*arena, blob_id);
    return entry ? BlobLocation{describe_stored_blob(registry, arena_id, *entry)} : BlobLocation();
  }
  const std::optional<pb::ArchivedArena> archived = table.get_catalog().find_arena(arena_id);
  if (!archived) {
    return {};
  }
  if (get_blob_kind(blob_id) != BlobKind::kRecord) {
    return {.archival_count = archived->packs().empty() ? 0 : archived->archival_count()};
  }
  if (archived->has_stored_record() && archived->stored_record().blob_ids(0) == blob_id) {
    return {describe_stored_blob(registry, arena_id, {&archived->stored_record(), 0})};
  }
  return {};
}

}  // namespace tickarena
