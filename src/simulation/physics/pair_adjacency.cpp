#include "simulation/physics/pair_adjacency.hpp"

namespace tickarena::physics {

void PairAdjacency::clear() {
  for (std::vector<Node>& nodes : nodes_) {
    nodes.clear();
  }
  first_links_.clear();
  contact_count_ = 0;
}

void PairAdjacency::add_new_pairs(const State& state, const ContactGraph& graph) {
  first_links_.resize(state.bodies.size());
  for (uint32_t kind_index = 0; kind_index < kPairKindCount; ++kind_index) {
    const std::vector<Pair>& pairs = state.pair_lists[kind_index].pairs;
    std::vector<Node>& nodes = nodes_[kind_index];
    nodes.reserve(pairs.capacity());
    for (size_t index = nodes.size(); index < pairs.size(); ++index) {
      const auto link_body = [&](BodyIndex body_index, uint8_t side) {
        return std::exchange(first_links_[body_index], {static_cast<uint16_t>(index),
                                                        static_cast<uint8_t>(kind_index), side});
      };
      nodes.push_back({{link_body(pairs[index].index_a, 0), link_body(pairs[index].index_b, 1)}});
    }
  }
  for (const ContactGraph::Contact contact : graph.get_contacts().subspan(contact_count_)) {
    nodes_[contact.pair_kind][contact.pair_index].contact_index = contact_count_++;
  }
}

void PairAdjacency::collect_pairs(BodyIndex index, std::vector<Entry>& entries) const {
  for (Link link = first_links_[index]; link.pair_index != kNoIndex;) {
    const Node& node = nodes_[link.kind_index][link.pair_index];
    entries.push_back(
        {static_cast<PairKind>(link.kind_index), link.pair_index, node.contact_index});
    link = node.next_links[link.side];
  }
}

}  // namespace tickarena::physics
