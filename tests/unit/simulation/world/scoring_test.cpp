#include <fmt/format.h>

#include <complex>

#include "base/random.hpp"
#include "match_fixture.hpp"

namespace tickarena::world {
namespace {

using Point = std::complex<double>;
/// Fractions of a path.
using Interval = std::pair<double, double>;

Point convert_point(physics::Vector2 point) {
  return {physics::to_double(point.x), physics::to_double(point.y)};
}

/// The part of the path inside a counterclockwise polygon. It is empty if first > second.
Interval clip_to_polygon(const std::vector<Point>& vertices, Point start, Point end) {
  Interval interval{0, 1};
  for (size_t index = 0; index < vertices.size(); ++index) {
    const Point edge = vertices[(index + 1) % vertices.size()] - vertices[index];
    const double height = ((start - vertices[index]) / edge).imag();
    const double slope = ((end - start) / edge).imag();
    if (slope > 0) {
      interval.first = std::max(interval.first, -height / slope);
    } else if (slope < 0 || height < 0) {
      interval.second = std::min(interval.second, slope < 0 ? -height / slope : -1);
    }
  }
  return interval;
}

Interval clip_to_circle(Point center, double radius, Point start, Point end) {
  const Point offset = (center - start) / (end - start);
  const double square = std::pow(radius / std::abs(end - start), 2) - std::pow(offset.imag(), 2);
  return square < 0 ? Interval{1, 0}
                    : Interval{std::max(offset.real() - std::sqrt(square), 0.0),
                               std::min(offset.real() + std::sqrt(square), 1.0)};
}

/// The reference: returns whether the path enters `zone`, and whether it leaves it.
std::pair<bool, bool> find_crossings(const match::Zone& zone, Point start, Point end) {
  std::vector<Point> points(zone.points.size());
  std::ranges::transform(zone.points, points.begin(), convert_point);
  const double radius = physics::to_double(zone.radius);
  std::vector<Interval> intervals;
  if (radius == 0) {
    intervals.push_back(clip_to_polygon(points, start, end));
  }
  for (size_t index = 0; radius != 0 && index < points.size(); ++index) {
    const Point point = points[index];
    intervals.push_back(clip_to_circle(point, radius, start, end));
    if (index > 0) {
      const Point previous = points[index - 1];
      const Point side = std::polar(radius, std::arg(point - previous)) * Point(0, 1);
      intervals.push_back(clip_to_polygon(
          {previous - side, point - side, point + side, previous + side}, start, end));
    }
  }
  std::erase_if(intervals,
                [](const Interval& interval) { return interval.first > interval.second; });
  std::ranges::sort(intervals);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (merged.empty() || interval.first > merged.back().second) {
      merged.push_back(interval);
    }
    merged.back().second = std::max(merged.back().second, interval.second);
  }
  return {!merged.empty() && merged.back().first > 0, !merged.empty() && merged.front().second < 1};
}

double draw_number(Random& random, double minimum, double maximum) {
  return minimum +
         (maximum - minimum) * static_cast<double>(random.draw_below(1 << 20)) / (1 << 20);
}

std::string draw_point(Random& random, double magnitude) {
  const double x = draw_number(random, -magnitude, magnitude);
  return fmt::format("[{}, {}]", x, draw_number(random, -magnitude, magnitude));
}

std::string draw_zone_shape(Random& random) {
  const double width = 0.0101 * std::pow(50, draw_number(random, 0, 1));
  const std::string position = draw_point(random, 3);
  switch (random.draw_below(4)) {
    case 0:
      return fmt::format(R"("radius": {}, "position": {})", 3 * width, position);
    case 1:
      return fmt::format(R"("size": [{}, 7], "position": {})", width / 10, position);
    case 2:
      return fmt::format(R"("vertices": [[-4, -3], [4, 2], [4, {}]])", 2 + width);
    default:
      std::vector<std::string> points(2 + random.draw_below(12));
      std::ranges::generate(points, [&] { return draw_point(random, 4); });
      return fmt::format(R"("width": {}, "line": [{}])", width, fmt::join(points, ", "));
  }
}

/// Balls bounce in a box. Team i counts the entries into zone i, and the exits in its second
/// counter.
std::string draw_document(Random& random) {
  std::vector<std::string> bodies;
  for (const int offset : {-5, 5}) {
    bodies.push_back(fmt::format(R"({{"type": "static", "size": [1, 11], "position": [{0}, 0]}},
        {{"type": "static", "size": [11, 1], "position": [0, {0}]}})",
                                 offset));
  }
  for (int x = -3; x <= 3; ++x) {
    bodies.push_back(fmt::format(R"({{"radius": 0.2, "restitution": 1, "friction": 0,
        "tags": ["ball"], "position": [{}, 0], "velocity": {}}})",
                                 x, draw_point(random, x < 0 ? 4 : 40)));
  }
  std::vector<std::string> teams;
  std::vector<std::string> zones;
  std::vector<std::string> rules;
  for (size_t index = 0; index < match::kTeamCountMax; ++index) {
    teams.push_back(fmt::format(R"({{"name": "{}", "color": "#000000"}})", index));
    zones.push_back(fmt::format(R"({{"name": "{}", {}}})", index, draw_zone_shape(random)));
    for (const char* trigger : {"enter", "leave"}) {
      rules.push_back(fmt::format(R"({{"when": "{0}", "body": "ball", "zone": "{1}",
          "actions": [{{"type": "add", "team": "{1}", "counter": "{0}"}}]}})",
                                  trigger, index));
    }
  }
  return fmt::format(R"({{"bodies": [{}], "match": {{"countdown_s": 0,
      "counters": ["enter", "leave"], "teams": [{}], "zones": [{}], "rules": [{}]}}}})",
                     fmt::join(bodies, ", "), fmt::join(teams, ", "), fmt::join(zones, ", "),
                     fmt::join(rules, ", "));
}

using ScoringTest = MatchTest;

TEST_F(ScoringTest, ScoresOfRandomScenesEqualThoseOfAGeometricReference) {
  int64_t crossing_count = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Random random(seed);
    ASSERT_NO_FATAL_FAILURE(start_document(draw_document(random)));
    start_round_without({});
    const MatchReference reference = get_world().find_match().value();
    const auto get_positions = [&] {
      std::vector<Point> positions;
      for (const auto& entry : reference.state.bodies.get_entries()) {
        positions.push_back(convert_point(
            get_world().get_engine().get_body_state(entry.value.index).pose.position));
      }
      return positions;
    };
    std::vector<match::Counters> expected = get_scoreboard().team_counters;
    for (int step = 0; step < 200; ++step) {
      const std::vector<Point> starts = get_positions();
      run_tick();
      const std::vector<Point> ends = get_positions();
      for (size_t zone = 0; zone < expected.size(); ++zone) {
        for (size_t body = 0; body < starts.size(); ++body) {
          const auto [enters, leaves] =
              find_crossings(reference.definition.zones[zone], starts[body], ends[body]);
          expected[zone][0] += enters ? 1 : 0;
          expected[zone][1] += leaves ? 1 : 0;
          crossing_count += enters ? 1 : 0;
        }
      }
      ASSERT_EQ(get_scoreboard().team_counters, expected) << "seed=" << seed << " step=" << step;
    }
  }
  EXPECT_GT(crossing_count, 10'000);
}

TEST_F(ScoringTest, NegativeThresholdIsReachedFromAbove) {
  create_match(
      R"("rules": [{"when": "player_counter", "value": -3, "actions": [{"type": "eliminate"}]},
      {"when": "team_counter", "value": -5, "actions": [{"type": "end_round"}]}])");
  start_round();
  for (int score = -1; score >= -5; --score) {
    send_command(kReferee, AdjustScoreCommand{.participant_id = {1}, .amount = -1});
    EXPECT_EQ(get_player(1).is_playing(), score > -3);
    EXPECT_EQ(get_phase() == match::Phase::kRunning, score > -5);
  }
}

TEST_F(ScoringTest, BodyThatNobodyGrippedAnnouncesNoScore) {
  create_match(R"("gripper": {"tags": ["crate"]},
      "zones": [{"name": "depot", "radius": 1, "position": [0, 5]}],
      "rules": [{"when": "enter", "body": "crate", "zone": "depot", "event": "Delivery",
                 "actions": [{"type": "add"}, {"type": "remove_body"}]}])",
               R"({"radius": 0.2, "tags": ["crate"], "velocity": [0, 10]})");
  start_round();
  run_ticks(60);
  EXPECT_EQ(get_world().get_engine().get_statistics().body_count, 2);
  EXPECT_EQ(get_scoreboard().recent_events.back().kind, match::EventKind::kRoundStart);
}

}  // namespace
}  // namespace tickarena::world
