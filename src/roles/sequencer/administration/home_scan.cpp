#include "roles/sequencer/administration/home_scan.hpp"

namespace tickarena {
namespace {

/// Each limit applies to the archived and to the resident arenas of a page.
constexpr int kScannedArenaCountMax = 2048;
constexpr int kScannedEntryCountMax = 32;

}  // namespace

pb::OwnerEntryList scan_owned_arenas(const ArenaTable& table, const pb::HomeScan& scan) {
  pb::OwnerEntryList page;
  std::optional<ArenaId> last_id = table.get_catalog().scan_arenas(
      scan, kScannedArenaCountMax, [&](const pb::ArchivedArena& arena) {
        *page.add_entries() = make_owner_entry(arena.description());
        return page.entries_size() < kScannedEntryCountMax;
      });
  const int entry_count_max = page.entries_size() + kScannedEntryCountMax;
  int examined_count = 0;
  for (auto position = table.get_arenas().upper_bound({scan.after_arena_id()});
       position != table.get_arenas().end() && (!last_id || position->first < *last_id);
       ++position) {
    if (contains_slot(scan.range(), get_owner_slot(position->second.properties().owner()))) {
      *page.add_entries() = make_owner_entry(summarize_arena(position->second));
    }
    if (++examined_count == kScannedArenaCountMax || page.entries_size() == entry_count_max) {
      // The next page repeats the archived arenas that follow this one.
      last_id = position->first;
    }
  }
  page.set_has_more(last_id.has_value());
  page.set_last_arena_id(last_id.value_or(ArenaId{}).value);
  page.set_partition_count(table.get_directory().get_header().partition_count());
  return page;
}

}  // namespace tickarena
