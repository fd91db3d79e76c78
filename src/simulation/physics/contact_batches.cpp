#include "simulation/physics/contact_batches.hpp"

#include <algorithm>
#include <utility>

#include "simulation/physics/simd_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulation/physics/contact_batches.cpp"
#include <hwy/foreach_target.h>

#include "simulation/physics/contact_batch-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tickarena::physics::HWY_NAMESPACE {
namespace {

template <int kPointCount>
HWY_INLINE void load_constants(ContactBatch<kPointCount>& batch, const State& state,
                               Workspace& workspace) {
  const auto* const stiffnesses = workspace.stiffness_selector.get_stiffnesses();
  const RowVectors stiffness =
      load_rows([&](uint32_t lane) { return &stiffnesses[batch.contact_indices[lane]]; });
  batch.compliance = stiffness.x;
  batch.iteration_count = stiffness.y;
  batch.iteration_count_max = get_lane_max(stiffness.y);
  load_geometry(batch, state, workspace.graph);
}

/// Appends a batch for the first of `contact_indices` to the storage, and returns its address.
template <int kPointCount>
HWY_INLINE ContactBatchAddress append_batch(const State& state, Workspace& workspace,
                                            uint32_t color,
                                            std::span<const uint16_t> contact_indices) {
  ContactBatchStore& store = workspace.contact_batches;
  const ContactBatchAddress address{store.byte_count, static_cast<uint16_t>(color), kPointCount};
  auto& batch = *reinterpret_cast<ContactBatch<kPointCount>*>(
      store.storage.get_elements<std::byte>() + address.offset);
  store.byte_count += sizeof(batch);
  assign_contacts(batch, contact_indices);
  ContactBatchAddress* const contact_addresses = store.contact_addresses.data();
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    ContactBatchAddress& contact_address = contact_addresses[batch.contact_indices[lane]] = address;
    contact_address.lane = static_cast<uint8_t>(lane);
  }
  load_constants(batch, state, workspace);
  const RowVectors pair = load_rows(locate_pairs<&PairList::pairs>(state, workspace.graph, batch));
  for (int index = 0; index < kPointCount; ++index) {
    batch.points[index].impulse =
        index == 0 ? pair.z : select(batch.points[index].mass > 0, pair.w, 0);
    batch.points[index].step_impulse = 0;
  }
  batch.tangent_impulse = pair.y;
  batch.tangent_step_impulse = 0;
  batch.was_unloaded = get_lane_bits((abs(pair.y) | pair.z | pair.w) > 0) == 0;
  batch.is_outdated = false;
  workspace.has_impacts |= get_lane_bits(batch.restitution > 0) != 0;
  return address;
}

struct BatchInvalidator {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch) const {
    batch.is_outdated = true;
  }
};

struct BatchUpdater {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, const State& state,
                             Workspace& workspace) const {
    if (std::exchange(batch.is_outdated, false)) {
      load_constants(batch, state, workspace);
      update_separations(batch, workspace.solver_bodies.data());
    }
  }
};

struct BatchSeparationUpdater {
  template <int kPointCount>
  HWY_INLINE void operator()(ContactBatch<kPointCount>& batch, const Workspace& workspace) const {
    update_separations(batch, workspace.solver_bodies.data());
  }
};

struct ImpulseReader {
  template <int kPointCount>
  HWY_INLINE void operator()(const ContactBatch<kPointCount>& batch, Pair& pair) const {
    pair.tangent_impulse = get_lane(batch.tangent_impulse, lane);
    for (int index = 0; index < kPointCount; ++index) {
      pair.normal_impulses[index] = get_lane(batch.points[index].impulse, lane);
    }
  }

  uint32_t lane;
};

}  // namespace

void append_batches(const State& state, Workspace& workspace,
                    std::span<const ContactGraph::Group> groups) {
  ContactBatchStore& store = workspace.contact_batches;
  std::vector<ContactBatchAddress>& addresses = store.batch_addresses;
  for (const auto& [color, two_point_count, contact_indices] : groups) {
    const size_t batch_count = (contact_indices.size() + kLaneCount - 1) / kLaneCount;
    store.storage.reserve_bytes(store.byte_count + batch_count * sizeof(ContactBatch<2>));
    auto address = addresses.insert(
        std::ranges::upper_bound(addresses, color, {}, &ContactBatchAddress::color), batch_count,
        {});
    // Contacts with one point fill the spare lanes of the last batch of two points.
    for (size_t first = 0; first < contact_indices.size(); first += kLaneCount) {
      *address++ = first < two_point_count
                       ? append_batch<2>(state, workspace, color, contact_indices.subspan(first))
                       : append_batch<1>(state, workspace, color, contact_indices.subspan(first));
    }
  }
}

void update_batches(const State& state, Workspace& workspace,
                    std::span<const uint16_t> contact_indices) {
  ContactBatchStore& store = workspace.contact_batches;
  auto* const storage = store.storage.get_elements<std::byte>();
  for (const uint32_t index : contact_indices) {
    if (workspace.graph.is_solved(index)) {
      visit_batch(storage, store.contact_addresses[index], BatchInvalidator());
    }
  }
  for (const uint32_t index : contact_indices) {
    if (workspace.graph.is_solved(index)) {
      visit_batch(storage, store.contact_addresses[index], BatchUpdater(), state, workspace);
    }
  }
}

void update_batch_separations(Workspace& workspace) {
  for_each_batch(workspace, BatchSeparationUpdater(), workspace);
}

void store_lane_impulses(State& state, Workspace& workspace, const Island& island) {
  ContactBatchStore& store = workspace.contact_batches;
  for (const uint32_t index : workspace.island_table.get_contacts(island)) {
    if (index < store.contact_count && workspace.graph.is_solved(index)) {
      const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
      const ContactBatchAddress address = store.contact_addresses[index];
      visit_batch(store.storage.get_elements<std::byte>(), address, ImpulseReader{address.lane},
                  state.pair_lists[contact.pair_kind].pairs[contact.pair_index]);
    }
  }
}

}  // namespace tickarena::physics::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickarena::physics {

HWY_EXPORT(append_batches);
HWY_EXPORT(update_batches);
HWY_EXPORT(update_batch_separations);
HWY_EXPORT(store_lane_impulses);

void prepare_contacts(const State& state, Workspace& workspace) {
  ContactBatchStore& store = workspace.contact_batches;
  store.batch_addresses.clear();
  store.byte_count = 0;
  store.contact_count = 0;
  // A batch has contacts of one color, and so at most one of each body.
  constexpr uint32_t kTypicalColorCount = 3;
  workspace.contact_target = select_kernel_target(std::min(
      (state.contact_count + kTypicalColorCount - 1) / kTypicalColorCount, state.moved_body_count));
  prepare_new_contacts(state, workspace);
}

void prepare_new_contacts(const State& state, Workspace& workspace) {
  ContactBatchStore& store = workspace.contact_batches;
  const uint32_t first_index = std::exchange(store.contact_count, state.contact_count);
  if (first_index == store.contact_count) {
    return;
  }
  grow_to(store.contact_addresses, store.contact_count);
  grow_to(store.iterated_addresses, store.contact_count);
  store.batch_addresses.reserve(store.contact_addresses.size());
  const std::span<const ContactGraph::Group> groups = workspace.graph.build_groups(
      workspace.stiffness_selector.select_factors(state, workspace, first_index));
  TICKARENA_DISPATCH(workspace.contact_target, append_batches)(state, workspace, groups);
}

void update_contacts(const State& state, Workspace& workspace,
                     std::span<const uint16_t> contact_indices) {
  TICKARENA_DISPATCH(workspace.contact_target, update_batches)(state, workspace, contact_indices);
}

void update_contact_separations(Workspace& workspace) {
  TICKARENA_DISPATCH(workspace.contact_target, update_batch_separations)(workspace);
}

void store_contact_impulses(State& state, Workspace& workspace, const Island& island) {
  TICKARENA_DISPATCH(workspace.contact_target, store_lane_impulses)(state, workspace, island);
}

}  // namespace tickarena::physics
#endif
