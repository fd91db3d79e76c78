#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

/// A contact point that closes within this substep, or almost does. The values are in m/s.
struct ImpactPoint {
  /// The speed of approach; zero if the point is not part of the impact.
  Fixed speed = 0;
  /// The increase of `speed` per substep.
  Fixed acceleration = 0;
  /// The separation per substep duration.
  Fixed gap = 0;
  /// False if the point only almost closes.
  bool is_closing = false;
};

struct ImminentImpact {
  [[nodiscard]] bool is_closing() const { return points[0].is_closing || points[1].is_closing; }

  uint32_t contact_index = 0;
  std::array<ImpactPoint, 2> points;
  /// The time from the start of the substep until the shapes touch, in substeps.
  Fixed delay = 0;
};

/// Returns the acceleration of `point`, which is only a prediction, limited to what gravity can
/// cause.
[[nodiscard]] int64_t get_steady_acceleration(const Settings& settings, const ImpactPoint& point);

/// The imminent impacts of a substep, by island. Islands take turns in the order of their earliest
/// impacts, because a deflected body may reach another island before that island's own impact. The
/// order of two turns does not depend on any third island.
class ImpactQueue {
 public:
  ImpactQueue();

  /// The contact must have no impact.
  void add_impact(const Settings& settings, IslandTable& table, uint32_t contact_index,
                  const std::array<ImpactPoint, 2>& points);
  /// Removes the contact's impact, if it has one, and gives its island another turn.
  void invalidate_contact(const IslandTable& table, uint32_t contact_index);
  /// Returns the root of the island with the earliest closing impact, and replaces `impacts` with
  /// all of that island. It gets no further turn until one of the methods above is called for it.
  [[nodiscard]] std::optional<uint16_t> pop_island(const IslandTable& table,
                                                   std::vector<ImminentImpact>& impacts);
  /// Follows the pop_island() that returns nothing.
  void clear(IslandTable& table);

 private:
  struct Turn {
    /// Of the island's earliest closing impact, like the next field.
    Fixed delay = INT32_MAX;
    uint32_t contact_index = 0;

    auto operator<=>(const Turn&) const = default;
  };

  /// Replaces the turns of `outdated_roots_`.
  void schedule_islands(const IslandTable& table);

  /// One for each element of an Island::impact_contacts. A removed impact has no speeds.
  std::vector<ImminentImpact> impacts_;
  /// By contact index, the position in `impacts_` or kNoIndex.
  std::vector<uint16_t> positions_ = std::vector<uint16_t>(kPairCountMax, kNoIndex);
  BodySet outdated_roots_;
  /// A min-heap. An element is obsolete unless it equals the element of `next_turns_` at its root.
  std::vector<Turn> turns_;
  std::vector<Turn> next_turns_ = std::vector<Turn>(kBodyCountMax);
};

}  // namespace tickarena::physics
