#include "client/binding/match_queries.hpp"

#include "simulation/formats/fixed_math.hpp"
#include "simulation/match/report.hpp"
#include "simulation/world/match_sections.hpp"

namespace tickarena::binding {

void MatchQueries::update_match(const view::View* view) {
  if (view == nullptr || view->get_extension_hash() != extension_hash_) {
    *this = {};
  }
  if (view == nullptr) {
    return;
  }
  step_count_ = view->get_step_count();
  extension_hash_ = view->get_extension_hash();
  if (!match_) {
    match_ = world::decode_match(*view);
  }
}

const Bytes& MatchQueries::get_definition() {
  if (match_ && definition_text_.empty()) {
    definition_text_ = match::format_definition(match_->definition);
  }
  return definition_text_;
}

const Bytes& MatchQueries::get_scoreboard() {
  if (match_ && scoreboard_text_.empty()) {
    scoreboard_text_ = match::format_scoreboard(match_->definition, match_->scoreboard);
  }
  return scoreboard_text_;
}

Bytes MatchQueries::format_clock() const {
  return match_ ? match::format_clock(match_->definition, match_->scoreboard, step_count_)
                : Bytes();
}

Bytes MatchQueries::format_floor_colors(const view::Pose& pose) const {
  if (!match_) {
    return {};
  }
  const physics::Vector2 center{physics::clamp_magnitude(pose.x, physics::kCoordinateMax),
                                physics::clamp_magnitude(pose.y, physics::kCoordinateMax)};
  std::vector<std::string> colors;
  for (const physics::Vector2 offset : match_->definition.floor_sensors) {
    const match::Zone* zone = match::find_visible_zone(
        match_->definition.zones,
        center + physics::rotate(offset, physics::compute_rotation(pose.angle)));
    colors.push_back(zone != nullptr ? fmt::format("\"#{:06x}\"", *zone->color) : "null");
  }
  return fmt::format("[{}]", fmt::join(colors, ","));
}

}  // namespace tickarena::binding
