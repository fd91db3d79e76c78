#pragma once

#include <deque>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "client/core/command_session.hpp"
#include "client/core/view_session.hpp"

namespace tickarena::client {

/// An acknowledged command whose tick the view has reached, or may never reach.
struct AppliedCommand {
  CommandId id;
  Tick tick;
  /// Absent if a snapshot skipped the frame of `tick`, or if the arena was suspended before it.
  std::optional<view::CommandResult> result;
  /// The view is of a later log generation, which may lack `tick`.
  bool may_be_abandoned = false;
};

/// Joins acknowledgements with the results in frames. Either may arrive first.
class ResultMatcher {
 public:
  /// Frames that are kept for acknowledgements yet to arrive; the oldest is dropped.
  static constexpr size_t kFrameCountMax = 10 * kTicksPerSecond;
  /// Commands that may wait for their frame; the oldest is reported without a result.
  static constexpr size_t kWaitingCountMax = 4096;

  /// Each returns the commands that became applied, in log order.
  [[nodiscard]] std::vector<AppliedCommand> add_acknowledgement(
      CommandId id, const protocol::SavedCommand& command, LogGeneration generation = {});
  /// `expects_acknowledgement` is false if no command is unresolved, so that none can be in it.
  [[nodiscard]] std::vector<AppliedCommand> add_update(const ViewUpdate& update,
                                                       bool expects_acknowledgement);
  /// While the arena is suspended, no command waits for its frame.
  [[nodiscard]] std::vector<AppliedCommand> set_suspended(bool is_suspended);

 private:
  struct FrameResults {
    Tick tick;
    view::FrameCommands commands;
  };

  std::vector<AppliedCommand> take_applied_commands();
  [[nodiscard]] std::optional<view::CommandResult> find_result(Tick tick, uint32_t index) const;

  LogGeneration view_generation_;
  Tick view_tick_;
  bool is_suspended_ = false;
  std::deque<FrameResults> frames_;
  /// By generation, tick and index.
  std::map<std::tuple<LogGeneration, Tick, uint32_t>, CommandId> waiting_;
};

}  // namespace tickarena::client
