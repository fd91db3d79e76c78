#pragma once

#include <string_view>
#include <vector>

#include "base/random.hpp"
#include "proto/history.pb.h"
#include "simulation/world/frame_producer.hpp"

namespace tickarena {

/// Runs an arena on random commands and records what a correct replica produces.
class RecordedArena {
 public:
  struct Record {
    pb::LoggedTick logged_tick;
    uint64_t state_hash = 0;
    Bytes frame;
  };

  /// `scene_document` must be valid.
  RecordedArena(std::string_view scene_document, uint64_t seed);

  /// Runs the next tick with up to `command_count_max` random commands.
  const Record& run_tick(uint32_t command_count_max = 3);

  /// Returns the ticks from `first_tick` to `last_tick`, with the hashes up to `verified_tick`.
  [[nodiscard]] pb::HistoryPage make_page(Tick first_tick, Tick last_tick,
                                          Tick verified_tick) const;

  [[nodiscard]] const Bytes& get_scene() const { return scene_; }
  [[nodiscard]] const FrameProducer& get_producer() const { return producer_; }
  [[nodiscard]] Tick get_tick() const { return {records_.size()}; }
  [[nodiscard]] const Record& get_record(Tick tick) const { return records_.at(tick.value - 1); }

 private:
  Bytes scene_;
  FrameProducer producer_;
  Random random_;
  std::vector<Record> records_;
};

}  // namespace tickarena
