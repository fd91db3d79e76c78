#pragma once

#include <optional>
#include <vector>

#include "simulation/view/view.hpp"

/// Copies parts of a view into arrays of numbers in SI units. Kinds and shapes keep the values of
/// their enums in view/types.hpp.
namespace tickarena::binding {

using Numbers = std::vector<double>;

/// Appends is_paused, is_spawn_locked, gravity (x, y), bounds_min (x, y), bounds_max (x, y) and
/// is_drive_only.
void append_properties(const view::View& view, Numbers& output);

/// Appends id, kind, shape, owner, x, y, angle, half width and half height. A circle's radius is
/// both; a polygon has those of its bounding box around its position.
void append_body(const view::Body& body, const view::Pose& pose, Numbers& output);

/// Appends x and y of each vertex, in the body's frame.
void append_vertices(const view::Body& body, Numbers& output);

/// Appends id, kind, owner, body_a, body_b, anchor_a (x, y), anchor_b (x, y) and has_motor of each
/// joint.
void append_joints(const view::View& view, Numbers& output);

struct Ray {
  double x = 0;
  double y = 0;
  double angle = 0;
  double length = 0;
  BodyId ignored_body_id;
};

/// Appends the id of the nearest body that `ray` hits and its distance, or nothing. A ray that
/// starts inside a body hits it at distance 0. A ray also ends in a narrow slit between two
/// bodies, because the view's rounding opens one between touching bodies. A tie goes to the higher
/// id.
void append_ray_hit(const view::View& view, const Ray& ray, Numbers& output);

/// Returns nothing for a number that cannot be an id.
[[nodiscard]] std::optional<BodyId> to_body_id(double number);

}  // namespace tickarena::binding
