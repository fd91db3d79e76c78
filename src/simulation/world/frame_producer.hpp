#pragma once

#include <optional>
#include <span>
#include <string>

#include "simulation/view/view.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {

/// A world and the encoder of its frames: all the state of one replica. Performs no I/O. One
/// thread at a time may use it. A copy is cheap, so save() can run on one elsewhere.
class FrameProducer {
 public:
  /// Returns the state at tick 0 of a binary scene.
  [[nodiscard]] static Result<FrameProducer> create(ByteView scene);
  /// Starts an encoder at the present tick of `world`. Its view shows the same world as that of a
  /// replica, but has another predictor state and so another hash.
  [[nodiscard]] static FrameProducer create_from_world(world::World world);
  /// Loads the untrusted output of save().
  [[nodiscard]] static Result<FrameProducer> load(ByteView checkpoint);
  /// Equal states give equal bytes.
  [[nodiscard]] Bytes save() const;

  /// Runs the next tick of the world and replaces the contents of `frame` with its encoding.
  void run_tick(std::span<const world::TickCommand> commands, Bytes& frame);
  /// The second half of run_tick(), for a caller that ran the tick through get_world().
  void encode_tick(Bytes& frame);
  /// Prefetches what the next run_tick() will probably read.
  void prefetch(PrefetchStage stage) const;

  [[nodiscard]] world::World& get_world() { return world_; }
  [[nodiscard]] const world::World& get_world() const { return world_; }
  [[nodiscard]] view::View& get_view() { return view_; }
  [[nodiscard]] const view::View& get_view() const { return view_; }

  /// Names the first body and field in which the worlds, or else the encoders, differ.
  [[nodiscard]] std::optional<std::string> find_difference(const FrameProducer& other) const;

 private:
  FrameProducer(world::World world, view::View view)
      : world_(std::move(world)), view_(std::move(view)) {}

  /// The result is valid until the thread's next call.
  [[nodiscard]] const view::TickChanges& collect_changes(bool is_reset) const;

  world::World world_;
  view::View view_;
};

}  // namespace tickarena
