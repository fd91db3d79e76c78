#pragma once

#include "physics/contact_graph.hpp"
#include "physics/state.hpp"

namespace tickarena::physics {

/// Returns the outline of a box or polygon body in its own frame.
[[nodiscard]] Polygon get_polygon(const State& state, BodyIndex index);

/// Returns the manifold of polygon A and body B of any shape, with arms in meters. Against a circle
/// both points are equal. Shapes that cannot touch in this step get a large separation.
[[nodiscard]] Manifold collide_polygon(const State& state, BodyIndex index_a, BodyIndex index_b);

}  // namespace tickarena::physics
