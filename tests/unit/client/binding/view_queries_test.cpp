#include "client/binding/view_queries.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <complex>
#include <numbers>

namespace tickarena::binding {
namespace {

int32_t to_view_length(double length_m) {
  return static_cast<int32_t>(std::lround(length_m * view::kUnitsPerMeter));
}

/// Two boxes. The middle of their gap is the ray from (0, y), and their faces are at x = 2.5,
/// in a frame that is rotated by `angle`.
struct SplitWall {
  double box_height = 1;
  double y = 0;
  double angle = 0;
  double gap = 0;
  view::BodyKind kind = view::BodyKind::kStatic;
  /// Moves the second body along the ray.
  double second_offset_x = 0;
  /// A circle has a radius of 0.5.
  view::ShapeKind shape = view::ShapeKind::kBox;

  [[nodiscard]] Numbers cast_ray(double offset_y = 0, double length = 100) const {
    const std::complex<double> rotation = std::polar(1.0, angle);
    view::TickChanges changes{.is_reset = true};
    for (const uint32_t id : {1, 2}) {
      const auto center = rotation * std::complex(3.0 + (id - 1) * second_offset_x,
                                                  y + (id - 1.5) * (box_height + gap));
      changes.added_bodies.push_back(
          {{.id = {id},
            .kind = kind,
            .shape = shape,
            .half_extent = {to_view_length(0.5), to_view_length(box_height / 2)}},
           {to_view_length(center.real()), to_view_length(center.imag()),
            static_cast<uint32_t>(angle / std::numbers::pi * 0x1p31)}});
    }
    view::View view;
    Bytes frame;
    view.encode_frame(changes, frame);
    const auto origin = rotation * std::complex(0.0, y + offset_y);
    Numbers hit;
    append_ray_hit(view, {origin.real(), origin.imag(), angle, length, {}}, hit);
    return hit;
  }
};

auto match_wall_hit() {
  return testing::ElementsAre(testing::AnyOf(1, 2), testing::DoubleNear(2.5, 0.004));
}

TEST(ViewRay, HitsTheSeamOfAWall) {
  for (const double box_height : {0.6, 1.0, 1.2, 2.4}) {
    for (int index = 0; index < 40; ++index) {
      for (const double angle : {0.0, 0.15 * index}) {
        const SplitWall wall{box_height, 0.1 * index, angle};
        ASSERT_THAT(wall.cast_ray(), match_wall_hit())
            << "box_height=" << box_height << " y=" << wall.y << " angle=" << angle;
        ASSERT_THAT(wall.cast_ray(0, 2.49), testing::IsEmpty());
      }
    }
  }
}

TEST(ViewRay, HitsMovingBodiesThatTheirPositionErrorsSeparate) {
  const SplitWall wall{.gap = 0.008, .kind = view::BodyKind::kDynamic};
  for (const double offset_y : {-0.0035, 0.0, 0.0035}) {
    EXPECT_THAT(wall.cast_ray(offset_y), match_wall_hit());
  }
}

TEST(ViewRay, PassesBetweenDistantNearMisses) {
  for (const auto shape : {view::ShapeKind::kBox, view::ShapeKind::kCircle}) {
    for (const double offset_x : {1.1, 6.0}) {
      const SplitWall wall{.gap = 0.02,
                           .kind = view::BodyKind::kDynamic,
                           .second_offset_x = offset_x,
                           .shape = shape};
      EXPECT_THAT(wall.cast_ray(), testing::IsEmpty());
    }
  }
}

TEST(ViewRay, HitsANarrowSlitAtAnyOffset) {
  for (const auto shape : {view::ShapeKind::kBox, view::ShapeKind::kCircle}) {
    const auto is_hit = testing::ElementsAre(2, shape == view::ShapeKind::kBox ? 2.5 : 3.0);
    for (const double fraction : {-0.45, 0.0, 0.45}) {
      for (const SplitWall& wall :
           {SplitWall{.gap = 0.006, .shape = shape},
            SplitWall{.gap = 0.024, .kind = view::BodyKind::kDynamic, .shape = shape}}) {
        EXPECT_THAT(wall.cast_ray(fraction * wall.gap), is_hit) << "gap=" << wall.gap;
      }
    }
  }
}

TEST(ViewRay, HitsABodyThatItGrazesOnEitherSide) {
  for (const auto shape : {view::ShapeKind::kBox, view::ShapeKind::kCircle}) {
    const auto is_distance = testing::DoubleNear(shape == view::ShapeKind::kBox ? 2.5 : 3.0, 1e-6);
    for (const double quarter_turn_count : {0, 1, 2, 3}) {
      const SplitWall wall{.angle = quarter_turn_count * std::numbers::pi / 2, .shape = shape};
      // The sensor also hits a body that it misses by 0.04 mm.
      for (const double offset_y : {1.0, 1.00004}) {
        SCOPED_TRACE(testing::Message() << "angle=" << wall.angle << " offset_y=" << offset_y);
        EXPECT_THAT(wall.cast_ray(-offset_y), testing::ElementsAre(1, is_distance));
        EXPECT_THAT(wall.cast_ray(offset_y), testing::ElementsAre(2, is_distance));
      }
      EXPECT_THAT(wall.cast_ray(-1.0001), testing::IsEmpty());
      EXPECT_THAT(wall.cast_ray(1.0001), testing::IsEmpty());
    }
  }
}

TEST(ViewRay, PassesASlitAndTheEndOfAWall) {
  EXPECT_THAT(SplitWall{.gap = 0.01}.cast_ray(), testing::IsEmpty());
  EXPECT_THAT(SplitWall{}.cast_ray(1.0001), testing::IsEmpty());
  EXPECT_THAT(SplitWall{}.cast_ray(0.9999), testing::ElementsAre(2, 2.5));
}

}  // namespace
}  // namespace tickarena::binding
