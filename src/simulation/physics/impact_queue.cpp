#include "simulation/physics/impact_queue.hpp"

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "simulation/physics/memory.hpp"

namespace tickarena::physics {
namespace {

Fixed compute_delay(const Settings& settings, const ImpactPoint& point) {
  const int64_t gap = std::max(point.gap, 0);
  const int64_t mean_speed =
      point.speed + get_steady_acceleration(settings, point) * gap / point.speed / 2;
  return narrow(gap * kFixedOne / mean_speed);
}

Fixed compute_least_delay(const Settings& settings, const ImminentImpact& impact) {
  Fixed delay = INT32_MAX;
  for (const ImpactPoint& point : impact.points) {
    if (point.is_closing) {
      delay = std::min(delay, compute_delay(settings, point));
    } else if (point.speed != 0 && !impact.is_closing()) {
      delay =
          std::min(delay, narrow(std::clamp<int64_t>(int64_t{point.gap} * kFixedOne / point.speed,
                                                     0, int64_t{2} * kFixedOne)));
    }
  }
  return delay;
}

}  // namespace

int64_t get_steady_acceleration(const Settings& settings, const ImpactPoint& point) {
  const Fixed gravity = std::abs(settings.gravity.x) + std::abs(settings.gravity.y);
  return clamp_magnitude(point.acceleration,
                         std::min(gravity / kSubstepsPerSecond, point.speed / 4));
}

ImpactQueue::ImpactQueue() {
  impacts_.reserve(kContactListCapacity);
  turns_.reserve(kContactListCapacity);
}

void ImpactQueue::add_impact(const Settings& settings, IslandTable& table, uint32_t contact_index,
                             const std::array<ImpactPoint, 2>& points) {
  uint16_t& position = positions_[contact_index];
  if (position == kNoIndex) {
    position = static_cast<uint16_t>(impacts_.size());
    impacts_.emplace_back();
    table.add_impact_contact(contact_index);
  }
  ImminentImpact& impact = impacts_[position] = {contact_index, points};
  impact.delay = compute_least_delay(settings, impact);
  outdated_roots_.insert(table.get_contact_root(contact_index));
}

void ImpactQueue::invalidate_contact(const IslandTable& table, uint32_t contact_index) {
  if (const uint16_t position = positions_[contact_index]; position != kNoIndex) {
    impacts_[position].points = {};
  }
  outdated_roots_.insert(table.get_contact_root(contact_index));
}

void ImpactQueue::schedule_islands(const IslandTable& table) {
  outdated_roots_.for_each([&](uint32_t root) {
    Turn& turn = next_turns_[root] = {};
    for (const uint32_t index : table.get_impact_contacts(table.get_island(root))) {
      if (const ImminentImpact& impact = impacts_[positions_[index]]; impact.is_closing()) {
        turn = std::min(turn, {impact.delay, index});
      }
    }
    if (turn != Turn{}) {
      turns_.push_back(turn);
      std::ranges::push_heap(turns_, std::greater());
    }
  });
  outdated_roots_.clear();
}

std::optional<uint16_t> ImpactQueue::pop_island(const IslandTable& table,
                                                std::vector<ImminentImpact>& impacts) {
  schedule_islands(table);
  while (!turns_.empty()) {
    std::ranges::pop_heap(turns_, std::greater());
    const Turn turn = turns_.back();
    turns_.pop_back();
    const uint16_t root = table.get_contact_root(turn.contact_index);
    if (next_turns_[root] != turn) {
      continue;
    }
    next_turns_[root] = {};
    impacts.clear();
    for (const uint32_t index : table.get_impact_contacts(table.get_island(root))) {
      if (const ImminentImpact& impact = impacts_[positions_[index]];
          (impact.points[0].speed | impact.points[1].speed) != 0) {
        impacts.push_back(impact);
      }
    }
    return root;
  }
  return std::nullopt;
}

void ImpactQueue::clear(IslandTable& table) {
  for (const ImminentImpact& impact : impacts_) {
    positions_[impact.contact_index] = kNoIndex;
    table.get_island(table.get_contact_root(impact.contact_index)).impact_contacts = {};
  }
  impacts_.clear();
}

}  // namespace tickarena::physics
