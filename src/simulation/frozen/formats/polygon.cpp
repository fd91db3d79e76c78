#include "simulation/frozen/formats/polygon.hpp"

#include "simulation/frozen/formats/fixed_math.hpp"

namespace tickarena::frozen::physics {

Vector2 get_edge(const Shape& polygon, uint32_t edge_index) {
  return polygon.vertices[(edge_index + 1) % polygon.vertex_count] - polygon.vertices[edge_index];
}

int64_t compute_doubled_area(const Shape& polygon) {
  int64_t doubled_area = 0;
  for (uint32_t index = 0; index < polygon.vertex_count; ++index) {
    doubled_area += cross(polygon.vertices[index], get_edge(polygon, index));
  }
  return doubled_area;
}

Vector2 compute_centroid(const Shape& polygon) {
  Int128 moment_x = 0;
  Int128 moment_y = 0;
  for (uint32_t index = 0; index < polygon.vertex_count; ++index) {
    const Vector2 vertex = polygon.vertices[index];
    const Vector2 edge = get_edge(polygon, index);
    const Int128 weight = cross(vertex, edge);
    moment_x += weight * (int64_t{2} * vertex.x + edge.x);
    moment_y += weight * (int64_t{2} * vertex.y + edge.y);
  }
  const Int128 divisor = Int128{3} * compute_doubled_area(polygon);
  return {narrow(static_cast<int64_t>(moment_x / divisor)),
          narrow(static_cast<int64_t>(moment_y / divisor))};
}

int64_t compute_edge_clearance(const Shape& polygon, uint32_t edge_index, Vector2 point) {
  const Vector2 edge = get_edge(polygon, edge_index);
  return cross(edge, point - polygon.vertices[edge_index]) / compute_length(edge);
}

}  // namespace tickarena::frozen::physics
