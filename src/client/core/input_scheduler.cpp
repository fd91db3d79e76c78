#include "client/core/input_scheduler.hpp"

#include <algorithm>
#include <utility>

namespace tickarena::client {
namespace {

constexpr uint32_t kWindowFrameCount = 30;
constexpr Duration kMarginIncrease = 500us;
constexpr size_t kSampleCountMax = 32;

}  // namespace

void InputScheduler::record_frame(Instant now, Tick tick) {
  if (++frame_count_ % kWindowFrameCount == 0) {
    origins_ = {kNever, origins_[0]};
  }
  origins_[0] = std::min(origins_[0], now - static_cast<int64_t>(tick.value) * kTickPeriod);
}

void InputScheduler::request_deadline(Instant now, Duration round_trip_time) {
  if (deadline_ != kNever) {
    return;
  }
  const Instant earliest = std::max(now, due_deadline_ + kTickPeriod * 3 / 2);
  const Instant origin = std::min({origins_[0], origins_[1], earliest}) - round_trip_time - margin_;
  const int64_t tick = (earliest - origin) / kTickPeriod + 1;
  deadline_ = origin + tick * kTickPeriod;
  deadline_tick_ = {frame_count_ == 0 ? 0 : static_cast<uint64_t>(tick)};
}

bool InputScheduler::take_due_deadline(Instant now) {
  if (now < deadline_) {
    return false;
  }
  due_deadline_ = std::exchange(deadline_, kNever);
  due_tick_ = deadline_tick_;
  return true;
}

void InputScheduler::record_command(Instant now, uint64_t command_id) {
  const Tick tick = std::exchange(due_tick_, {});
  if (tick == Tick{} || now > due_deadline_ + kTickPeriod / 2) {
    return;
  }
  if (samples_.size() == kSampleCountMax) {
    samples_.pop_front();
  }
  samples_.push_back({command_id, tick});
}

void InputScheduler::record_acknowledgement(uint64_t command_id, Tick tick) {
  const auto sample = std::ranges::find(samples_, command_id, &Sample::command_id);
  if (sample == samples_.end()) {
    return;
  }
  margin_ += tick > sample->expected_tick ? kMarginIncrease : -kMarginIncrease / kCommandsPerMiss;
  margin_ = std::clamp<Duration>(margin_, {}, kTickPeriod);
  samples_.erase(sample);
}

}  // namespace tickarena::client
