#include "physics_bench/penetration.hpp"

#include <algorithm>
#include <cmath>
#include <complex>

namespace tickarena::bench {
namespace {

using Point = std::complex<double>;

struct Outline {
  Point center;
  Point rotation;
  double half_width;
  double half_height;
  double outer_radius;
  bool is_circle;
  bool is_dynamic;
};

Outline make_outline(const physics::BodyDefinition& body) {
  const double half_width = physics::to_double(body.shape.half_extents.x);
  const double half_height = physics::to_double(body.shape.half_extents.y);
  return {{physics::to_double(body.position.x), physics::to_double(body.position.y)},
          std::polar(1.0, physics::to_radians(body.angle)),
          half_width,
          half_height,
          std::hypot(half_width, half_height),
          body.shape.type == physics::ShapeType::kCircle,
          body.type == physics::BodyType::kDynamic};
}

/// Returns the distances of `point` from the edges of `box` along the box's axes.
Point compute_gaps(const Outline& box, Point point) {
  const Point local = (point - box.center) * std::conj(box.rotation);
  return {std::abs(local.real()) - box.half_width, std::abs(local.imag()) - box.half_height};
}

/// Returns the least overlap along the axes of `box`.
double compute_axis_overlap(const Outline& box, const Outline& other_box) {
  const Point gaps = compute_gaps(box, other_box.center);
  const Point rotation = other_box.rotation * std::conj(box.rotation);
  const double cosine = std::abs(rotation.real());
  const double sine = std::abs(rotation.imag());
  return std::min(cosine * other_box.half_width + sine * other_box.half_height - gaps.real(),
                  sine * other_box.half_width + cosine * other_box.half_height - gaps.imag());
}

double compute_depth(const Outline& a, const Outline& b) {
  if (a.is_circle) {
    return b.is_circle ? a.half_width + b.half_width - std::abs(b.center - a.center)
                       : compute_depth(b, a);
  }
  if (!b.is_circle) {
    return std::min(compute_axis_overlap(a, b), compute_axis_overlap(b, a));
  }
  const Point gaps = compute_gaps(a, b.center);
  return b.half_width - std::hypot(std::max(gaps.real(), 0.0), std::max(gaps.imag(), 0.0)) -
         std::min(std::max(gaps.real(), gaps.imag()), 0.0);
}

}  // namespace

void collect_penetrations(const physics::Engine& engine, std::vector<double>& depths_mm) {
  std::vector<Outline> outlines;
  outlines.reserve(engine.get_body_index_limit());
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    outlines.push_back(make_outline(engine.get_body_definition(index)));
  }
  const auto get_left = [](const Outline& outline) {
    return outline.center.real() - outline.outer_radius;
  };
  std::ranges::sort(outlines, {}, get_left);
  for (auto a = outlines.begin(); a != outlines.end(); ++a) {
    const double right = a->center.real() + a->outer_radius;
    for (auto b = a + 1; b != outlines.end() && get_left(*b) < right; ++b) {
      if (const double depth = compute_depth(*a, *b);
          depth > 0 && (a->is_dynamic || b->is_dynamic)) {
        depths_mm.push_back(1000 * depth);
      }
    }
  }
}

}  // namespace tickarena::bench
