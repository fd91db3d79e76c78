#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/contact_graph.hpp"
#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

/// Makes flush bodies act as one surface. A contact keeps a moving body in front of a plane for the
/// whole step, so that body cannot touch another one that lies behind the plane, such as the next
/// tile of a floor. The contact with that tile's corner is disabled.
class SeamFilter {
 public:
  SeamFilter();

  void add_candidate(uint32_t contact_index) { candidates_.push_back({contact_index, 0}); }

  /// Examines and forgets the candidates. The manifolds of `graph` must be final.
  void disable_covered_contacts(const State& state, const IslandTable& islands,
                                ContactGraph& graph);

 private:
  struct Candidate {
    uint32_t contact_index;
    /// The faster of the two bodies.
    BodyIndex moving_index;
  };

  /// Keeps the candidates in which a body with further contacts moves along a much slower one.
  void select_candidates(const State& state, const IslandTable& islands, const ContactGraph& graph);

  std::vector<Candidate> candidates_;
  std::vector<uint32_t> covered_contacts_;
};

}  // namespace tickarena::physics
