#pragma once

#include <cstdint>

#include "simulation/frozen/formats/definitions.hpp"

namespace tickarena::frozen::physics {

// Each function takes a polygon whose vertex coordinates are within 2 * kStaticHalfExtentMax.

/// Returns twice the signed area in Q23.40.
[[nodiscard]] int64_t compute_doubled_area(const Shape& polygon);

/// The area must be positive.
[[nodiscard]] Vector2 compute_centroid(const Shape& polygon);

/// Returns the distance of `point` from the line of edge `edge_index`; positive on the inner side.
[[nodiscard]] int64_t compute_edge_clearance(const Shape& polygon, uint32_t edge_index,
                                             Vector2 point);

/// Returns the vector from vertex `edge_index` to the next vertex.
[[nodiscard]] Vector2 get_edge(const Shape& polygon, uint32_t edge_index);

}  // namespace tickarena::frozen::physics
