#include "dst/store_faults.hpp"

#include <spdlog/spdlog.h>

#include "dst/random_choice.hpp"

namespace tickarena::dst {

void draw_object_store(uint64_t seed, bool may_force_recovery, ClusterShape& shape) {
  // Separate numbers leave the runs without a store as they are.
  Random random(mix_bits(seed) ^ seed);
  if (random.draw_below(4) != 0) {
    return;
  }
  shape.object_store = {
      .endpoint = "https://bucket",
      .local_period_s = draw_choice(random, {0U, 0U, 2U, 3600U}),
      .deletion_delay_s = may_force_recovery ? UINT32_MAX : draw_choice(random, {0U, 0U, 2U})};
  OffloadOptions& offload = shape.resources.sequencer_options.offload;
  offload.segment_count_min = draw_choice(random, {1, 2, 8});
  offload.pack_bytes = draw_choice(random, {1 << 10, 4 << 20});
}

void StoreFaults::advance(Instant now) {
  if (cluster_.get_shape().object_store.endpoint.empty() || now < next_change_time_) {
    return;
  }
  using enum BucketFault;
  next_change_time_ = now + random_.draw_duration(100ms, 3s);
  const BucketFault fault =
      random_.draw_below(2) == 0
          ? kNone
          : draw_choice(random_, {kDown, kHung, kSlow, kFull, kCorruptsReads, kCorruptsWrites});
  spdlog::info("FAULT the object store has fault {}", static_cast<int>(fault));
  cluster_.get_bucket().fault = fault;
}

}  // namespace tickarena::dst
