#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "simulation/frozen/formats/units.hpp"

namespace tickarena::frozen::physics {

/// A position shifted right by this many bits is a coordinate of a Box.
inline constexpr int kBoxShift = 14;
inline constexpr int32_t kBoxCoordinateMax = INT16_MAX - 1;

/// An axis-aligned box in cells of 1/64 m. Both bounds are inclusive.
struct Box {
  int32_t min_x = 0;
  int32_t min_y = 0;
  int32_t max_x = 0;
  int32_t max_y = 0;

  [[nodiscard]] bool overlaps(const Box& other) const {
    return ((other.max_x - min_x) | (other.max_y - min_y) | (max_x - other.min_x) |
            (max_y - other.min_y)) >= 0;
  }
};

/// Returns the smallest box that contains both points, limited to kBoxCoordinateMax.
[[nodiscard]] Box make_bounding_box(Vector2 first, Vector2 second);

/// Boxes stored as a structure of arrays, so that one query tests them all with a few instructions.
struct alignas(64) BoxGroup {
  static constexpr uint32_t kSize = 32;

  std::array<int16_t, kSize> min_x, min_y, max_x, max_y;
};

/// A bounding volume hierarchy of two levels with 32 children per node.
///
/// Its layout depends on its history and is not saved, so only the set of a query's results may
/// influence the simulation, never their order.
class BoxTree {
 public:
  enum class Filter : uint8_t { kAll, kStatic };

  /// A series of insertions tolerates a worse layout, because it queries each box only once.
  enum class Usage : uint8_t { kStep, kInsertion };

  void insert(uint32_t body_index, const Box& box, bool is_static);
  void update(uint32_t body_index, const Box& box);
  void erase(uint32_t body_index);

  /// Regroups the boxes by position once enough of them have changed to repay it.
  void rebuild_if_degraded(Usage usage);

  /// Writes the bodies whose boxes overlap `box` to `output` and returns their count. Returns
  /// `output.size()` + 1 if they do not fit.
  [[nodiscard]] uint32_t query(const Box& box, Filter filter, std::span<uint16_t> output) const;

  [[nodiscard]] size_t get_memory_bytes() const;
  void reserve(uint32_t body_count);

  /// Prefetches what every query reads.
  void prefetch_parents() const;
  void prefetch_slot_index(uint32_t body_index) const { prefetch_line(&slot_by_body_[body_index]); }
  /// Prefetches the leaves that hold these bodies, and so most of their neighbors.
  void prefetch_leaves(std::span<const uint32_t> body_indices) const;

  /// The data that query() reads.
  struct Nodes {
    std::vector<BoxGroup> leaves;
    /// Entry i encloses the boxes of `leaves[i]`.
    std::vector<BoxGroup> parents;
    /// One bit per entry of the corresponding element of `leaves` or `parents`.
    std::vector<uint32_t> static_leaf_bits;
    std::vector<uint32_t> static_parent_bits;
    std::vector<uint16_t> body_by_slot;
  };

 private:
  void write_slot(uint32_t slot, const Box& box);

  Nodes nodes_;
  std::vector<uint32_t> slot_by_body_;
  uint32_t body_count_ = 0;
  /// An estimate of the query time lost since the last rebuild, in updates.
  uint32_t degradation_ = 0;
};

}  // namespace tickarena::frozen::physics
