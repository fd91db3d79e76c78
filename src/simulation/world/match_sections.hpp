#pragma once

#include "simulation/view/view.hpp"
#include "simulation/world/match_state.hpp"

/// Carries a match in the extensions of a view.
namespace tickarena::world {

/// Unless `is_complete`, appends nothing if the last tick left the scoreboard unchanged.
inline void append_match_extensions(const MatchReference& reference, bool is_complete,
                                    std::vector<view::Extension>& extensions) {
  const auto add_section = [&](uint8_t id, Bytes data) {
    extensions.push_back({view::ExtensionId{id}, std::move(data)});
  };
  if (is_complete) {
    Bytes data;
    ByteWriter writer(data);
    match::write_definition(writer, reference.definition);
    add_section(match::kDefinitionSectionId, std::move(data));
  }
  if (is_complete || reference.state.has_scoreboard_changed) {
    match::encode_sections(reference.state.scoreboard,
                           is_complete || reference.state.has_player_changed, add_section);
  }
}

/// Returns nothing if the arena has no match.
[[nodiscard]] inline std::optional<match::ViewedMatch> decode_match(const view::View& view) {
  return match::decode_sections(
      [&](uint8_t id) { return view.get_extension(view::ExtensionId{id}); });
}

}  // namespace tickarena::world
