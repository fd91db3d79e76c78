#include "app/migration/log_comparison.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/log_generation.hpp"

namespace tickarena {
namespace {

uint64_t get_snapshot_index(const pb::LogInventory& log) {
  return log.last().index() - std::max(log.terms_size() - 1, 0);
}

int get_entry_offset(const pb::LogInventory& log, uint64_t index) {
  return static_cast<int>(index - get_snapshot_index(log));
}

/// A forced recovery replaces committed entries, and may reuse arena ids.
bool have_equal_generations(const pb::LogInventory& first, const pb::LogInventory& second) {
  return get_generation(Term{first.applied().term()}) ==
         get_generation(Term{second.applied().term()});
}

std::optional<uint64_t> find_conflicting_index(const pb::LogInventory& first,
                                               const pb::LogInventory& second) {
  const uint64_t commit_index = have_equal_generations(first, second)
                                    ? std::min(first.applied().index(), second.applied().index())
                                    : 0;
  for (uint64_t index = std::max(get_snapshot_index(first), get_snapshot_index(second));
       index <= std::min(first.last().index(), second.last().index()); ++index) {
    const int first_offset = get_entry_offset(first, index);
    const int second_offset = get_entry_offset(second, index);
    const uint64_t first_hash = first.payload_hashes(first_offset);
    const uint64_t second_hash = second.payload_hashes(second_offset);
    if (first.terms(first_offset) == second.terms(second_offset)
            ? first_hash != 0 && second_hash != 0 && first_hash != second_hash
            : index <= commit_index) {
      return index;
    }
  }
  return std::nullopt;
}

/// Two members with entries of one log share the disks that its first leader knew.
bool have_disjoint_disks(const pb::LogInventory& first, const pb::LogInventory& second) {
  size_t disjoint_count = 0;
  for (const pb::MemberIncarnation& member : first.crash_vector()) {
    const auto other =
        std::ranges::find(second.crash_vector(), member.node_id(), &pb::MemberIncarnation::node_id);
    // The id 1 stands for any disk of release 0.1.0.
    if (other == second.crash_vector().end() ||
        std::min({member.disk_id_min(), member.disk_id_max(), other->disk_id_min(),
                  other->disk_id_max()}) <= 1) {
      continue;
    }
    if (member.disk_id_min() <= other->disk_id_max() &&
        other->disk_id_min() <= member.disk_id_max()) {
      return false;
    }
    ++disjoint_count;
  }
  return disjoint_count > 1;
}

}  // namespace

LogComparison compare_logs(const pb::LogInventory& first, const pb::LogInventory& second) {
  if (first.last().index() == 0 || second.last().index() == 0) {
    return {};
  }
  if (first.log_id() != second.log_id()) {
    return {.conflict = has_payloads(first) && has_payloads(second) ? "their log ids differ" : ""};
  }
  if (const std::optional<uint64_t> index = find_conflicting_index(first, second)) {
    return {.conflict = fmt::format("their entries at index={} differ", *index)};
  }
  if (have_disjoint_disks(first, second)) {
    return {.conflict = "they know no common disk"};
  }
  LogComparison comparison;
  for (const pb::ArenaDescription& arena : first.arenas()) {
    const auto other = std::ranges::lower_bound(second.arenas(), arena.arena_id(), {},
                                                &pb::ArenaDescription::arena_id);
    if (other == second.arenas().end() || other->arena_id() != arena.arena_id()) {
      continue;
    }
    if (other->history_id() == arena.history_id()) {
      comparison.has_common_arena = true;
    } else if (have_equal_generations(first, second)) {
      return {.conflict = fmt::format("arena_id={} names different arenas", arena.arena_id())};
    }
  }
  return comparison;
}

bool contains_position(const pb::LogInventory& log, const pb::LogPosition& position) {
  return !log.terms().empty() && position.index() >= get_snapshot_index(log) &&
         position.index() <= log.last().index() &&
         log.terms(get_entry_offset(log, position.index())) == position.term();
}

bool has_payloads(const pb::LogInventory& log) {
  return get_snapshot_index(log) > 0 ||
         std::ranges::any_of(log.payload_hashes(), [](uint64_t hash) { return hash != 0; });
}

}  // namespace tickarena
