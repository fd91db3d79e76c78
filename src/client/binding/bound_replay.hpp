#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client/binding/command_store.hpp"
#include "client/binding/handle.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::binding {

/// A history, and independent positions in it. Every step is compared with the logged hash.
class BoundReplay final : public Handle {
 public:
  /// One to show, one to verify and one to measure.
  static constexpr size_t kCursorCount = 3;

  /// The default leaves a quarter of the address space, which is 4 GiB in WebAssembly, for worlds.
  explicit BoundReplay(size_t history_bytes_max = SIZE_MAX / 4 * 3)
      : history_bytes_max_(history_bytes_max) {}

  /// Appends the verified ticks of an encoded HistoryPage. The first page has a scene or a
  /// checkpoint, and each later one starts after get_last_tick(). An error changes nothing.
  Result<void> add_page(ByteView bytes);
  /// The tick of the starting state.
  [[nodiscard]] Tick get_first_tick() const { return first_tick_; }
  [[nodiscard]] Tick get_last_tick() const { return {first_tick_.value + state_hashes_.size()}; }

  /// Jumps to the nearest keyframe if that helps, and otherwise steps once unless at `target`,
  /// which is from get_first_tick() to get_last_tick().
  Tick advance_cursor(size_t cursor, Tick target);
  [[nodiscard]] const world::World& get_world(size_t cursor) const { return cursors_.at(cursor); }
  [[nodiscard]] std::optional<Tick> get_differing_tick() const { return differing_tick_; }

  /// Returns, as a JSON array, the match's events in the ticks that any cursor has run.
  [[nodiscard]] Bytes format_match_events() const;

  const view::View* find_view() override;

 private:
  /// At this count every other keyframe is dropped, which bounds memory for any length.
  static constexpr size_t kKeyframeCountMax = 48;

  /// Later events are omitted.
  static constexpr size_t kEventCountMax = 100'000;

  void step_world(world::World& world);
  [[nodiscard]] bool is_keyframe_tick(Tick tick) const;
  void store_keyframe(const world::World& world);

  size_t history_bytes_max_;
  Tick first_tick_;
  CommandStore commands_;
  /// Of the ticks after `first_tick_`.
  std::vector<uint64_t> state_hashes_;
  std::map<Tick, world::World> keyframes_;
  uint64_t keyframe_interval_ticks_ = 60;
  std::vector<world::World> cursors_;
  std::optional<Tick> differing_tick_;
  std::optional<view::View> view_;
  /// By number.
  std::map<uint32_t, std::pair<Tick, match::Event>> match_events_;
};

}  // namespace tickarena::binding
