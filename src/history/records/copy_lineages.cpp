#include "history/records/copy_lineages.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

/// A further lineage, or a further position of one, replaces the oldest.
constexpr int kLineageCountMax = 4;
constexpr int kPositionCountMax = 128;

template <typename Element>
void keep_last_elements(google::protobuf::RepeatedPtrField<Element>& elements, int count_max) {
  elements.DeleteSubrange(0, std::max(elements.size() - count_max, 0));
}

}  // namespace

pb::CopyLineage make_copy_lineage(std::span<const pb::LineagePosition> positions) {
  const auto newest = positions.last(std::min<size_t>(positions.size(), kPositionCountMax));
  pb::CopyLineage lineage;
  lineage.mutable_positions()->Assign(newest.begin(), newest.end());
  return lineage;
}

void append_copy_lineage(pb::ArenaRecord& arena, pb::CopyLineage lineage, ClusterVersion version) {
  if (version >= kSecondClusterVersion && !arena.programs().participants().empty()) {
    lineage.set_history_id(arena.properties().history_id());
    *arena.add_copy_lineages() = std::move(lineage);
  }
}

void trim_copy_lineages(pb::ArenaRecord& arena, ClusterVersion version) {
  keep_last_elements(*arena.mutable_copy_lineages(),
                     version >= kSecondClusterVersion ? kLineageCountMax : 0);
  for (pb::CopyLineage& lineage : *arena.mutable_copy_lineages()) {
    keep_last_elements(*lineage.mutable_positions(), kPositionCountMax);
  }
}

bool has_passed_through(const pb::ArenaRecord& current, const pb::ArenaRecord& stored) {
  const pb::LineagePosition& position = stored.lineage_position();
  const auto includes_position = [&](const pb::LineagePosition& last) {
    return last.leadership_id() == position.leadership_id() &&
           last.log_index() >= position.log_index();
  };
  // One partition can hold several copies, as after a deletion and a restore.
  return position.leadership_id() != 0 &&
         std::ranges::any_of(current.copy_lineages(), [&](const pb::CopyLineage& lineage) {
           return lineage.history_id() == stored.properties().history_id() &&
                  std::ranges::any_of(lineage.positions(), includes_position);
         });
}

}  // namespace tickarena
