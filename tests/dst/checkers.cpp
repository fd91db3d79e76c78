#include "dst/checkers.hpp"

#include <algorithm>
#include <ranges>

#include "base/limits.hpp"
#include "simulation/replay/replayer.hpp"

namespace tickarena::dst {
namespace {

struct LogPosition {
  Tick tick;
  uint32_t index = 0;
  ByteView payload;
};

using CommandKey = std::pair<SessionId, uint64_t>;
using LogIndexByCommand = std::multimap<CommandKey, LogPosition>;

template <typename... Arguments>
Violation make_violation(std::string checker, const ArenaRecord& record,
                         fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {std::move(checker),
          fmt::format("arena {}: {}", record.arena_id,
                      fmt::format(format, std::forward<Arguments>(arguments)...))};
}

LogIndexByCommand index_log(const History& history) {
  LogIndexByCommand positions;
  for (const pb::HistoryPage& page : history) {
    for (const pb::LoggedTick& tick : page.ticks()) {
      uint32_t index = 0;
      for (const pb::LoggedCommand& command : tick.commands()) {
        positions.emplace(CommandKey{{command.session_id()}, command.sequence()},
                          LogPosition{Tick{tick.tick()}, index++, command.data()});
      }
    }
  }
  return positions;
}

std::vector<LogPosition> find_copies(const LogIndexByCommand& log, const CommandRecord& command) {
  std::vector<LogPosition> copies;
  for (const uint64_t sequence : command.sequences) {
    const auto [first, last] = log.equal_range({command.session_id, sequence});
    std::transform(first, last, std::back_inserter(copies),
                   [](const auto& entry) { return entry.second; });
  }
  return copies;
}

std::string describe_command(const CommandRecord& command) {
  return fmt::format("the command of session {:x} with sequences [{}]", command.session_id,
                     fmt::join(command.sequences, ", "));
}

std::optional<Violation> check_viewers_agree(const ArenaRecord& record) {
  std::map<Tick, view::FrameHeader> headers;
  std::map<Tick, uint64_t> frame_hashes;
  for (const ViewerRecord& viewer : record.viewers) {
    for (const Error& error : viewer.errors) {
      if (error.code == ErrorCode::kCorruptData) {
        return make_violation("identical", record, "{}: {}", viewer.name, error.message);
      }
    }
    for (const UpdateRecord& update : viewer.updates) {
      const Tick tick = update.header.tick;
      if (headers.try_emplace(tick, update.header).first->second != update.header ||
          (!update.is_snapshot &&
           frame_hashes.try_emplace(tick, update.payload_hash).first->second !=
               update.payload_hash)) {
        return make_violation("identical", record, "{} differs from another viewer at tick {}",
                              viewer.name, tick);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> check_saved_commands(const ArenaRecord& record, const History& history) {
  const LogIndexByCommand log = index_log(history);
  size_t copy_count = 0;
  for (const CommandRecord& command : record.commands) {
    const std::vector<LogPosition> copies = find_copies(log, command);
    copy_count += copies.size();
    if (command.acknowledgements.empty()) {
      continue;
    }
    const protocol::SavedCommand& saved = command.acknowledgements.front();
    if (copies.size() != 1) {
      return make_violation("saved", record, "{}, acknowledged at tick {}, is logged {} times",
                            describe_command(command), saved.tick, copies.size());
    }
    const LogPosition& copy = copies.front();
    if (copy.tick != saved.tick || copy.index != saved.index || copy.payload != command.payload ||
        (command.target_tick != Tick{} && command.target_tick != saved.tick)) {
      return make_violation(
          "saved", record,
          "{} (target tick {}), acknowledged at tick {} index {}, is logged at tick {} index {}",
          describe_command(command), command.target_tick, saved.tick, saved.index, copy.tick,
          copy.index);
    }
  }
  if (copy_count != log.size()) {
    return make_violation("saved", record, "the log has {} commands, of which clients sent {}",
                          log.size(), copy_count);
  }
  return std::nullopt;
}

std::optional<Violation> check_identical_state(const ArenaRecord& record, const History& history) {
  if (std::optional<Violation> violation = check_viewers_agree(record)) {
    return violation;
  }
  std::map<Tick, uint64_t> state_hashes;
  Replayer replayer(
      [&](const world::World& world) { state_hashes[world.get_tick()] = world.get_hash(); });
  for (const pb::HistoryPage& page : history) {
    if (const Result<void> result = replayer.replay_page(page); !result) {
      return make_violation("identical", record, "replay failed: {}", result.error().message);
    }
  }
  for (const ViewerRecord& viewer : record.viewers) {
    for (const UpdateRecord& update : viewer.updates) {
      const auto replayed = state_hashes.find(update.header.tick);
      if (update.header.tick != Tick{} &&
          (replayed == state_hashes.end() || replayed->second != update.header.state_hash)) {
        return make_violation("identical", record,
                              "{} saw a state at tick {} that the log of {} ticks does not yield",
                              viewer.name, update.header.tick, replayer.get_tick());
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_tick_order(const ArenaRecord& record) {
  for (const ViewerRecord& viewer : record.viewers) {
    for (const Error& error : viewer.errors) {
      if (error.code != ErrorCode::kCorruptData) {
        return make_violation("order", record, "{}: {}", viewer.name, error.message);
      }
    }
    std::optional<Tick> last_tick;
    for (const UpdateRecord& update : viewer.updates) {
      const Tick tick = update.header.tick;
      if (update.is_snapshot ? tick < last_tick : !last_tick || tick != last_tick->next()) {
        return make_violation("order", record, "{} received tick {} after tick {}", viewer.name,
                              tick, last_tick.value_or(Tick{}));
      }
      last_tick = tick;
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_outcomes(const ArenaRecord& record, const History& history) {
  const LogIndexByCommand log = index_log(history);
  for (const CommandRecord& command : record.commands) {
    if (command.acknowledgements.size() + command.refusals.size() != 1) {
      return make_violation("outcome", record, "{} has {} acknowledgements and {} refusals",
                            describe_command(command), command.acknowledgements.size(),
                            command.refusals.size());
    }
    if (command.refusals.empty()) {
      continue;
    }
    const ErrorCode code = command.refusals.front();
    if (!find_copies(log, command).empty()) {
      return make_violation("outcome", record, "{} was refused ({}) but is in the log",
                            describe_command(command), get_error_name(code));
    }
    if (code == ErrorCode::kRateLimited && command.is_within_rate_limit) {
      return make_violation("outcome", record, "{} was within the rate limit but refused for it",
                            describe_command(command));
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_staleness(const ArenaRecord& record) {
  // A committed tick implies all earlier ones.
  std::map<Tick, Instant> commit_times;
  Instant earliest_time = kNever;
  for (const auto& [tick, time] : std::views::reverse(record.commit_times)) {
    earliest_time = std::min(earliest_time, time);
    commit_times.emplace_hint(commit_times.begin(), tick, earliest_time);
  }
  for (const ViewerRecord& viewer : record.viewers) {
    for (const LiveSample& sample : viewer.live_samples) {
      const auto committed = commit_times.lower_bound(sample.tick);
      if (committed == commit_times.end() || sample.time - committed->second > limits::kStaleAge) {
        return make_violation(
            "stale", record, "{} was live at {:.0f} ms with tick {}, which was over 250 ms old",
            viewer.name, to_milliseconds(sample.time.time_since_epoch()), sample.tick);
      }
    }
  }
  return std::nullopt;
}

std::vector<Violation> check_promises(const ArenaRecord& record, const History& history) {
  std::vector<Violation> violations;
  for (const std::optional<Violation>& violation :
       {check_saved_commands(record, history), check_identical_state(record, history),
        check_tick_order(record), check_outcomes(record, history), check_staleness(record)}) {
    if (violation) {
      violations.push_back(*violation);
    }
  }
  return violations;
}

}  // namespace tickarena::dst
