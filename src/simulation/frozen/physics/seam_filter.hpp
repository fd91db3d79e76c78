#pragma once

#include <cstdint>
#include <vector>

#include "simulation/frozen/physics/contact_graph.hpp"
#include "simulation/frozen/physics/mechanism_selector.hpp"

namespace tickarena::frozen::physics {

/// Makes flush bodies act as one surface. A contact keeps a moving body in front of a plane for the
/// whole step, so that body cannot touch another one that lies behind the plane, such as the next
/// tile of a floor. The contact with that tile's corner is disabled.
class SeamFilter {
 public:
  SeamFilter();

  void add_candidate(uint32_t contact_index) { candidates_.push_back({contact_index, 0}); }

  /// Examines and forgets the candidates. The manifolds of `graph` must be final.
  void disable_covered_contacts(const State& state, const MechanismSelector& selector,
                                ContactGraph& graph);

 private:
  static constexpr uint32_t kEndOfList = UINT32_MAX;

  struct Candidate {
    uint32_t contact_index;
    /// The faster of the two bodies.
    BodyIndex moving_index;
  };

  struct ListEntry {
    uint32_t contact_index;
    uint32_t next_entry;
  };

  /// Keeps the candidates in which a body with further contacts moves along a much slower one.
  void select_candidates(const State& state, const MechanismSelector& selector,
                         const ContactGraph& graph);

  std::vector<Candidate> candidates_;
  BodySet moving_bodies_;
  /// By body index, the list of contacts of each of `moving_bodies_`, in `entries_`.
  std::vector<uint32_t> first_entries_ = std::vector<uint32_t>(kBodyCountMax);
  std::vector<ListEntry> entries_;
  std::vector<uint32_t> covered_contacts_;
};

}  // namespace tickarena::frozen::physics
