#include "client/core/result_matcher.hpp"

#include <algorithm>
#include <utility>

namespace tickarena::client {

std::vector<AppliedCommand> ResultMatcher::add_acknowledgement(
    CommandId id, const protocol::SavedCommand& command, LogGeneration generation) {
  waiting_[{generation, command.tick, command.index}] = id;
  return take_applied_commands();
}

std::vector<AppliedCommand> ResultMatcher::add_update(const ViewUpdate& update,
                                                      bool expects_acknowledgement) {
  view_tick_ = update.header.tick;
  if (std::exchange(view_generation_, update.generation) != update.generation ||
      !expects_acknowledgement) {
    frames_.clear();
  }
  if (!update.snapshot_reason && (expects_acknowledgement || !waiting_.empty())) {
    if (auto commands = view::parse_frame_commands(update.payload)) {
      frames_.push_back({view_tick_, std::move(*commands)});
    }
    if (frames_.size() > kFrameCountMax) {
      frames_.pop_front();
    }
  }
  return take_applied_commands();
}

std::vector<AppliedCommand> ResultMatcher::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  return take_applied_commands();
}

std::vector<AppliedCommand> ResultMatcher::take_applied_commands() {
  std::vector<AppliedCommand> applied;
  while (!waiting_.empty()) {
    const auto [position, id] = *waiting_.begin();
    const auto [generation, tick, index] = position;
    if (std::pair(generation, tick) > std::pair(view_generation_, view_tick_) &&
        waiting_.size() <= kWaitingCountMax && !is_suspended_) {
      break;
    }
    applied.push_back({id, tick,
                       generation == view_generation_ ? find_result(tick, index) : std::nullopt,
                       generation < view_generation_});
    waiting_.erase(waiting_.begin());
  }
  return applied;
}

std::optional<view::CommandResult> ResultMatcher::find_result(Tick tick, uint32_t index) const {
  const auto frame = std::ranges::lower_bound(frames_, tick, {}, &FrameResults::tick);
  if (frame == frames_.end() || frame->tick != tick || index >= frame->commands.command_count) {
    return std::nullopt;
  }
  const std::vector<view::CommandResult>& results = frame->commands.results;
  const auto result = std::ranges::lower_bound(results, index, {}, &view::CommandResult::index);
  return result != results.end() && result->index == index ? *result
                                                           : view::CommandResult{.index = index};
}

}  // namespace tickarena::client
