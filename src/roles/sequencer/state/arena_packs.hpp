#pragma once

#include "roles/sequencer/state/arena_table.hpp"
#include "roles/sequencer/storage/blob_locator.hpp"
#include "roles/sequencer/storage/blob_sink.hpp"

/// The rules by which arenas gain and lose references to packs. Each pack is either in an intent,
/// referred to by one arena, or released.
namespace tickarena {

/// Takes the large fields out of `change`.
void apply_pack_change(ArenaTable& table, BlobSink& blobs, ArenaId arena_id,
                       pb::PackChange& change);

/// Follows the removal of blobs from `arena`.
void release_unused_packs(PackRegistry& registry, pb::ArenaRecord& arena);
/// Precedes the deletion of `arena`.
void release_all_packs(PackRegistry& registry, const pb::ArenaRecord& arena);
/// Precedes the deletion of `arena`, or its load if `is_loaded`.
void release_archived_packs(PackRegistry& registry, const pb::ArchivedArena& arena, bool is_loaded);
/// Adds the ids of `packs` to those of `arena`.
void add_pack_ids(const google::protobuf::RepeatedPtrField<pb::Pack>& packs,
                  pb::ArchivedArena& arena);

/// Implements BlobLocator.
[[nodiscard]] BlobLocation locate_blob(const ArenaTable& table, const std::string& name,
                                       const pb::ArenaRecord* archived_record);

}  // namespace tickarena
