#include "roles/sequencer/state/pack_registry.hpp"

#include <fmt/format.h>

#include <ranges>
#include <utility>

#include "base/coverage.hpp"

namespace tickarena {

std::optional<uint32_t> PackRegistry::find_origin_index(const std::string& key_prefix) const {
  for (uint32_t index = 0; index < origins_.size(); ++index) {
    if (origins_[index].description.key_prefix() == key_prefix) {
      return index;
    }
  }
  return std::nullopt;
}

std::string PackRegistry::get_object_key(uint32_t origin_index, ArenaId arena_id,
                                         uint64_t upload_id) const {
  return fmt::format("{}{}-{:016x}", origins_.at(origin_index).description.key_prefix(), arena_id,
                     upload_id);
}

void PackRegistry::add_origin(const pb::PackOrigin& origin) {
  if (!find_origin_index(origin.key_prefix())) {
    origins_.push_back({origin});
  }
}

void PackRegistry::release_intents() {
  for (const auto& [upload_id, intent] : std::exchange(intents_, {})) {
    record_coverage("store.intent_released");
    release_pack(intent.origin_index(), {intent.arena_id()}, upload_id);
  }
}

void PackRegistry::release_pack(uint32_t origin_index, ArenaId arena_id, uint64_t upload_id) {
  pb::ReleasedPack& pack = origins_.at(origin_index).released_packs.emplace_back();
  pack.set_arena_id(arena_id.value);
  pack.set_upload_id(upload_id);
}

void PackRegistry::set_release_times(int64_t unix_s) {
  for (Origin& origin : origins_) {
    for (pb::ReleasedPack& pack : std::views::reverse(origin.released_packs)) {
      if (pack.released_at_unix_s() != 0) {
        break;
      }
      pack.set_released_at_unix_s(unix_s);
    }
  }
}

void PackRegistry::erase_deleted_packs(const pb::PackDeletion& deletion) {
  std::deque<pb::ReleasedPack>& packs = origins_.at(deletion.origin_index()).released_packs;
  for (const uint64_t upload_id : deletion.upload_ids()) {
    if (!packs.empty() && packs.front().upload_id() == upload_id) {
      packs.pop_front();
    }
  }
}

void PackRegistry::save_state(pb::PackRegistryState& state) const {
  for (const Origin& origin : origins_) {
    (*state.add_origins() = origin.description)
        .mutable_released_packs()
        ->Assign(origin.released_packs.begin(), origin.released_packs.end());
  }
  for (const auto& [upload_id, intent] : intents_) {
    *state.add_intents() = intent;
  }
  if (!lost_blobs_.names().empty()) {
    *state.mutable_lost_blobs() = lost_blobs_;
  }
}

void PackRegistry::load_state(const pb::PackRegistryState& state) {
  *this = {};
  lost_blobs_ = state.lost_blobs();
  for (const pb::PackOrigin& origin : state.origins()) {
    origins_.push_back({origin, {origin.released_packs().begin(), origin.released_packs().end()}});
    origins_.back().description.clear_released_packs();
  }
  for (const pb::PackIntent& intent : state.intents()) {
    add_intent(intent);
  }
}

}  // namespace tickarena
