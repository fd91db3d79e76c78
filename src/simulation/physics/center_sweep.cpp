#include "simulation/physics/center_sweep.hpp"

#include <cstdlib>

#include "simulation/physics/bodies.hpp"

namespace tickarena::physics {
namespace {

/// Added to CenterEntry::depth, so that rounding cannot leave the center inside.
constexpr Fixed kRoundingMargin = 4;
constexpr Fixed kTouchingGapMax = to_fixed(0.001);
/// In the frame of a turning polygon, chords replace the center's path within this distance.
constexpr int64_t kChordErrorMax = to_fixed(0.005);
/// Two bodies at the speed limit approach each other by less than this in a step.
constexpr Fixed kCorrectionMax = to_fixed(4);

/// `start` and `end` are relative to the center of the circle.
std::optional<CenterEntry> find_circle_entry(Vector2 start, Vector2 end, Fixed radius,
                                             Fixed inner_radius) {
  const Vector2 path = end - start;
  const int64_t start_square = dot(start, start);
  const int64_t clear_square =
      std::min(start_square, int64_t{radius + kCenterClearance} * (radius + kCenterClearance));
  const bool is_clear = dot(end, path) <= 0 ? dot(end, end) >= clear_square
                                            : Int128{cross(start, path)} * cross(start, path) >=
                                                  Int128{clear_square} * dot(path, path);
  if (is_clear || dot(start, path) >= 0 || start_square < int64_t{radius} * radius) {
    return std::nullopt;
  }
  const Fixed start_distance = compute_length(start);
  const Fixed reach = std::min(start_distance, radius + inner_radius);
  Vector2 normal = normalize(start);
  if (start_distance > reach) {
    const Vector2 direction = normalize(path);
    const Fixed offset = rotate_inverse(start, direction).y;
    const Fixed half_chord =
        narrow(compute_square_root(int64_t{reach} * reach - int64_t{offset} * offset));
    normal = rotate(normalize({-half_chord, offset}), direction);
  }
  return CenterEntry{
      normal,
      std::max(std::min(reach, project(start, normal)) - project(end, normal), 0) + kRoundingMargin,
      start_distance < radius + inner_radius + kTouchingGapMax};
}

Fixed compute_height(const Polygon::Edge& edge, Vector2 point) {
  return project(point - edge.get_start(), edge.get_normal());
}

using EdgeBuffer = std::array<Polygon::Edge, size_t{2} * kPolygonVertexCountMax>;

/// Returns the edges of a box or polygon, and one of no length across each sharp corner. Otherwise
/// the clearance would extend far beyond that corner.
std::span<const Polygon::Edge> list_beveled_edges(const State& state, BodyIndex index,
                                                  EdgeBuffer& buffer) {
  Polygon box;
  const std::span<const Polygon::Edge> edges = get_polygon(state, index, box).get_edges();
  size_t count = 0;
  for (Vector2 previous = edges.back().get_normal(); const Polygon::Edge& edge : edges) {
    if (project(previous, edge.get_normal()) < -kUnitOne / 4) {
      const Vector2 normal = normalize(previous + edge.get_normal());
      buffer[count++] = {edge.start_x, edge.start_y, normal.x, normal.y};
    }
    buffer[count++] = edge;
    previous = edge.get_normal();
  }
  return std::span(buffer).first(count);
}

/// Returns the edge at which the chord from `start` to `end` comes closer than `clearance` to the
/// polygon, or null.
const Polygon::Edge* find_entered_edge(std::span<const Polygon::Edge> edges, Vector2 start,
                                       Vector2 end, Fixed clearance) {
  const Polygon::Edge* entered_edge = nullptr;
  int64_t entry_fraction = -1;
  int64_t exit_fraction = kUnitOne;
  for (const Polygon::Edge& edge : edges) {
    const int64_t start_height = compute_height(edge, start) - clearance;
    const int64_t end_height = compute_height(edge, end) - clearance;
    if (std::min(start_height, end_height) >= 0) {
      return nullptr;
    }
    if (std::max(start_height, end_height) < 0) {
      continue;
    }
    const int64_t fraction = start_height * kUnitOne / (start_height - end_height);
    if (start_height < 0) {
      exit_fraction = std::min(exit_fraction, fraction);
    } else if (fraction > entry_fraction) {
      entry_fraction = fraction;
      entered_edge = &edge;
    }
  }
  return entry_fraction <= exit_fraction ? entered_edge : nullptr;
}

/// `start` and `end` are relative to the center of `obstacle`, in the axes of the world.
std::optional<CenterEntry> find_polygon_entry(const State& state, const BodyPath& obstacle,
                                              Vector2 start, Vector2 end, Fixed inner_radius) {
  const Body& body = state.bodies[obstacle.index];
  EdgeBuffer buffer;
  const std::span<const Polygon::Edge> edges = list_beveled_edges(state, obstacle.index, buffer);
  const int64_t turn = static_cast<int32_t>(body.motion.angle - obstacle.start.angle);
  const Vector2 local_start = rotate_inverse(
      start, turn == 0 ? body.transform.rotation : compute_rotation(obstacle.start.angle));
  Fixed start_distance = INT32_MIN;
  for (const Polygon::Edge& edge : edges) {
    start_distance = std::max(start_distance, compute_height(edge, local_start));
  }
  if (start_distance < 0) {
    return std::nullopt;
  }
  const Fixed clearance = std::min(start_distance, kCenterClearance);
  const Vector2 path = end - start;
  // One chord errs by at most the turn in radians times (arc / 8 + path / 4).
  const int64_t length =
      compute_arc_max(body, obstacle.start.angle) + 2 * (std::abs(path.x) + std::abs(path.y));
  const int64_t chord_count =
      1 + compute_square_root(((std::abs(turn) * length) >> 32) / kChordErrorMax);

  Vector2 correction;
  Vector2 chord_start = local_start;
  for (int64_t chord = 1; chord <= chord_count; ++chord) {
    const Vector2 rotation = chord == chord_count
                                 ? body.transform.rotation
                                 : compute_rotation(obstacle.start.angle +
                                                    static_cast<Angle>(turn * chord / chord_count));
    const int32_t fraction = narrow(kUnitOne * chord / chord_count);
    Vector2 chord_end = rotate_inverse(start + scale(path + correction, fraction), rotation);
    if (const Polygon::Edge* edge = find_entered_edge(edges, chord_start, chord_end, clearance)) {
      const Fixed depth = std::min(compute_height(*edge, chord_start), inner_radius) -
                          compute_height(*edge, chord_end) + kRoundingMargin;
      const Vector2 local_shift = rotate({depth, 0}, edge->get_normal());
      const Vector2 shift = rotate(local_shift, rotation);
      chord_end = chord_end + local_shift;
      correction = {clamp_magnitude(correction.x + shift.x * chord_count / chord, kCorrectionMax),
                    clamp_magnitude(correction.y + shift.y * chord_count / chord, kCorrectionMax)};
      if (chord_count == 1) {
        // The direction of a short correction would be inexact.
        return CenterEntry{rotate(edge->get_normal(), rotation), depth,
                           start_distance < inner_radius + kTouchingGapMax};
      }
    }
    chord_start = chord_end;
  }
  if (correction == Vector2{}) {
    return std::nullopt;
  }
  return CenterEntry{normalize(correction), compute_length(correction),
                     start_distance < inner_radius + kTouchingGapMax};
}

}  // namespace

std::optional<CenterEntry> find_center_entry(const State& state, const BodyPath& body,
                                             const BodyPath& obstacle) {
  const Vector2 start = body.start.position - obstacle.start.position;
  const Vector2 end =
      state.bodies[body.index].transform.position - state.bodies[obstacle.index].transform.position;
  const Fixed inner_radius = state.bounds[body.index].traits.inner_radius;
  const Vector2 half_extents = state.bodies[obstacle.index].extent.half_extents;
  return half_extents.y == 0 ? find_circle_entry(start, end, half_extents.x, inner_radius)
                             : find_polygon_entry(state, obstacle, start, end, inner_radius);
}

}  // namespace tickarena::physics
