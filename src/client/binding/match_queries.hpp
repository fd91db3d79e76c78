#pragma once

#include "simulation/match/scoreboard.hpp"
#include "simulation/view/view.hpp"

namespace tickarena::binding {

/// Answers queries about the match of a view with the JSON of match/report.hpp, or with no bytes if
/// there is no match. Decodes the match only when it changes.
class MatchQueries {
 public:
  /// `view` may be null.
  void update_match(const view::View* view);

  /// Changes whenever the definition or the scoreboard does. Exact as a double.
  [[nodiscard]] uint64_t get_revision() const { return extension_hash_ >> 11; }
  [[nodiscard]] const Bytes& get_definition();
  [[nodiscard]] const Bytes& get_scoreboard();
  [[nodiscard]] Bytes format_clock() const;
  /// Returns the color below each floor sensor of a rover at `pose`; null for the bare floor.
  [[nodiscard]] Bytes format_floor_colors(const view::Pose& pose) const;

 private:
  uint64_t extension_hash_ = 0;
  uint64_t step_count_ = 0;
  std::optional<match::ViewedMatch> match_;
  // Empty until requested.
  Bytes definition_text_;
  Bytes scoreboard_text_;
};

}  // namespace tickarena::binding
