#pragma once

#include <cstdint>
#include <vector>

#include "simulation/physics/memory.hpp"
#include "simulation/physics/parameters.hpp"

namespace tickarena::physics {

struct ContactBatchAddress {
  /// In bytes, from the start of ContactBatchStore::storage.
  uint32_t offset = 0;
  /// ContactGraph::Group::color.
  uint16_t color = 0;
  /// Selects the layout of the batch.
  uint8_t point_count = 0;
  /// Set only in the address of a contact.
  uint8_t lane = 0;
};

/// The kernels' contact constraints of one step, whose layout contact_batch-inl.hpp defines. A
/// contact keeps its lane for the whole step, and later contacts get further batches.
struct ContactBatchStore {
  AlignedBuffer storage;
  uint32_t byte_count = 0;
  /// In the order of solving.
  std::vector<ContactBatchAddress> batch_addresses;
  /// By contact index, for the solved ones among the first `contact_count`.
  std::vector<ContactBatchAddress> contact_addresses;
  uint32_t contact_count = 0;
  /// Scratch memory of solve_contacts(), with room for all of `batch_addresses`.
  std::vector<ContactBatchAddress> iterated_addresses;
};

}  // namespace tickarena::physics
