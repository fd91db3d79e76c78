#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <vector>

#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

/// The pairs of each body and the contact of each pair. A step builds it only if it refreshes
/// contacts.
class PairAdjacency {
 public:
  struct Entry {
    PairKind kind = PairKind::kCircles;
    uint16_t pair_index = 0;
    /// kNoIndex if the pair has no contact.
    uint16_t contact_index = kNoIndex;

    auto operator<=>(const Entry&) const = default;
  };

  void clear();
  /// Adds the pairs and contacts that are new since the last call or clear().
  void add_new_pairs(const State& state, const ContactGraph& graph);
  /// Appends the body's pairs to `entries`, in no defined order.
  void collect_pairs(BodyIndex index, std::vector<Entry>& entries) const;

 private:
  struct Link {
    uint16_t pair_index = kNoIndex;
    uint8_t kind_index = 0;
    uint8_t side = 0;
  };

  struct Node {
    /// The next pair of body A and of body B.
    std::array<Link, 2> next_links;
    uint16_t contact_index = kNoIndex;
  };

  /// Parallel to State::pair_lists.
  std::array<std::vector<Node>, kPairKindCount> nodes_;
  /// By body index.
  std::vector<Link> first_links_ = std::vector<Link>(kBodyCountMax);
  uint32_t contact_count_ = 0;
};

}  // namespace tickarena::physics
