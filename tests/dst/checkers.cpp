#include "dst/checkers.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "client/core/command_session.hpp"
#include "simulation/replay/replayer.hpp"

namespace tickarena::dst {
namespace {

struct LogPosition {
  Tick tick;
  uint32_t index = 0;
  ByteView payload;
  const pb::LoggedCommand* command = nullptr;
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
        // check_attendance() checks what the leader appends to a start_round.
        const ByteView data = command.data();
        const ByteView payload =
            data.starts_with(world::StartRoundCommand::kType) ? data.substr(0, 1) : data;
        positions.emplace(CommandKey{{command.session_id()}, command.sequence()},
                          LogPosition{Tick{tick.tick()}, index++, payload, &command});
      }
    }
  }
  return positions;
}

/// Returns true if an entry that a forced recovery abandoned may have decided the copy of `command`
/// at `copy_index`.
bool is_decision_revocable(const ArenaRecord& record, const CommandRecord& command,
                           size_t copy_index) {
  const Instant decision_time = copy_index + 1 < command.copies.size()
                                    ? command.copies[copy_index + 1].time
                                    : command.outcome_time;
  return record.rollback && record.rollback->complete_time < record.rollback->loss_time &&
         command.copies[copy_index].time < record.rollback->loss_time &&
         decision_time > record.rollback->complete_time;
}

/// Returns true if a forced recovery may have abandoned a tick with the number `tick`.
bool is_tick_revocable(const ArenaRecord& record, Tick tick) {
  return record.rollback && record.rollback->complete_time < record.rollback->loss_time &&
         tick <= record.rollback->last_tick &&
         std::all_of(
             record.commit_times.lower_bound(tick), record.commit_times.end(),
             [&](const auto& entry) { return entry.second > record.rollback->complete_time; });
}

std::vector<LogPosition> find_copies(const LogIndexByCommand& log, const CommandRecord& command) {
  std::vector<LogPosition> positions;
  for (const SentCopy& copy : command.copies) {
    const auto [first, last] = log.equal_range({command.session_id, copy.sequence});
    std::transform(first, last, std::back_inserter(positions),
                   [](const auto& entry) { return entry.second; });
  }
  return positions;
}

std::string describe_command(const CommandRecord& command) {
  std::vector<uint64_t> sequences;
  std::ranges::transform(command.copies, std::back_inserter(sequences), &SentCopy::sequence);
  return fmt::format("the command of session {:x} with sequences [{}]", command.session_id,
                     fmt::join(sequences, ", "));
}

struct ReplayedTick {
  uint64_t state_hash = 0;
  uint32_t command_count = 0;
  uint64_t scoreboard_hash = 0;
};

using ReplayedTicks = std::map<Tick, ReplayedTick>;

bool is_logged(const ReplayedTicks& replayed_ticks, const view::FrameHeader& header,
               std::optional<uint32_t> command_count = {}) {
  const auto replayed = replayed_ticks.find(header.tick);
  return header.tick == Tick{} ||
         (replayed != replayed_ticks.end() && replayed->second.state_hash == header.state_hash &&
          (!command_count || command_count == replayed->second.command_count));
}

/// Returns true if no tick of the generation before a forced recovery can be live at `time`.
bool is_after_rollback(const ArenaRecord& record, Instant time) {
  return record.rollback && time > record.rollback->loss_time + limits::kStaleAge;
}

std::optional<Violation> check_viewed_ticks(const ArenaRecord& record, const ViewerRecord& viewer,
                                            const ReplayedTicks& replayed_ticks) {
  for (const UpdateRecord& update : viewer.updates) {
    if (is_logged(replayed_ticks, update.header, update.command_count)) {
      if (update.header.tick != Tick{} &&
          update.scoreboard_hash != replayed_ticks.at(update.header.tick).scoreboard_hash) {
        return make_violation("identical", record,
                              "{} saw another scoreboard than the replay's at tick {}", viewer.name,
                              update.header.tick);
      }
      continue;
    }
    if (update.generation != LogGeneration{} || !is_tick_revocable(record, update.header.tick)) {
      return make_violation("identical", record,
                            "{} saw a tick {} that the log of {} ticks does not yield", viewer.name,
                            update.header.tick, replayed_ticks.size());
    }
    record_coverage("dst.viewed_tick_rolled_back");
  }
  for (const LiveSample& sample : viewer.live_samples) {
    if (is_after_rollback(record, sample.time) && !is_logged(replayed_ticks, sample.header)) {
      return make_violation("identical", record, "{} was live with the abandoned tick {}",
                            viewer.name, sample.header.tick);
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_viewers_agree(const ArenaRecord& record) {
  using TickKey = std::pair<LogGeneration, Tick>;
  std::map<TickKey, view::FrameHeader> headers;
  std::map<TickKey, uint64_t> frame_hashes;
  for (const ViewerRecord& viewer : record.viewers) {
    for (const Error& error : viewer.errors) {
      if (error.code == ErrorCode::kCorruptData) {
        return make_violation("identical", record, "{}: {}", viewer.name, error.message);
      }
    }
    for (const UpdateRecord& update : viewer.updates) {
      const Tick tick = update.header.tick;
      const TickKey key(update.generation, tick);
      if (headers.try_emplace(key, update.header).first->second != update.header ||
          (!update.is_snapshot &&
           frame_hashes.try_emplace(key, update.payload_hash).first->second !=
               update.payload_hash)) {
        return make_violation("identical", record, "{} differs from another viewer at tick {}",
                              viewer.name, tick);
      }
    }
  }
  return std::nullopt;
}

using CommitTimes = std::map<Tick, Instant>;

/// A committed tick implies all earlier ones.
CommitTimes propagate_commit_times(CommitTimes commit_times) {
  Instant earliest_time = kNever;
  for (auto& [tick, time] : std::views::reverse(commit_times)) {
    time = earliest_time = std::min(earliest_time, time);
  }
  return commit_times;
}

/// Dates each tick that both generations may have by its first live sample in the new one.
CommitTimes find_new_generation_commit_times(const ArenaRecord& record) {
  CommitTimes commit_times = record.commit_times;
  for (auto& [tick, time] : commit_times) {
    if (is_tick_revocable(record, tick)) {
      time = kNever;
    }
  }
  for (const ViewerRecord& viewer : record.viewers) {
    for (const LiveSample& sample : viewer.live_samples) {
      if (is_after_rollback(record, sample.time)) {
        Instant& time = commit_times.at(sample.header.tick);
        time = std::min(time, sample.time);
      }
    }
  }
  return commit_times;
}

/// True if the leader may count an epoch as silent during `interval`. Each of its `round_trips`, in
/// the order of sending, proves that the relay received a command within it.
bool may_be_silent(const std::vector<TimeInterval>& round_trips, const TimeInterval& interval) {
  constexpr Duration kSilenceMin = 5s;
  // The relay checks every 250 ms for the end of a silence.
  constexpr Duration kReportDelayMax = 300ms;
  for (size_t index = 1; index < round_trips.size(); ++index) {
    const Instant end_time = round_trips[index].end_time;
    const TimeInterval after_report{end_time + kReportDelayMax, interval.start_time};
    if (std::min(end_time, interval.end_time) - round_trips[index - 1].start_time >= kSilenceMin &&
        std::ranges::none_of(round_trips, [&](const TimeInterval& round_trip) {
          return after_report.contains(round_trip);
        })) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<Violation> check_saved_commands(const ArenaRecord& record, const History& history) {
  const LogIndexByCommand log = index_log(history);
  // The sequencer logs the change of engine version as one command.
  size_t copy_count = record.starts_with_old_engine && history.front().tick_count() > 0 ? 1 : 0;
  std::optional<Tick> first_lost_tick;
  Tick last_surviving_tick;
  for (const CommandRecord& command : record.commands) {
    const std::vector<LogPosition> copies = find_copies(log, command);
    copy_count += copies.size();
    if (command.acknowledgements.empty()) {
      continue;
    }
    const protocol::SavedCommand& saved = command.acknowledgements.front();
    const bool is_revocable = is_decision_revocable(record, command, command.copies.size() - 1);
    // A scheduled command is saved by an earlier entry than its tick.
    if (is_revocable && command.target_tick == Tick{}) {
      if (copies.empty()) {
        first_lost_tick = std::min(saved.tick, first_lost_tick.value_or(saved.tick));
      } else {
        last_surviving_tick = std::max(saved.tick, last_surviving_tick);
      }
    }
    // The run failed before a scheduled tick.
    const bool is_tick_open =
        !record.is_complete && command.target_tick.value > history.front().committed_tick();
    if (copies.empty() && (is_revocable || is_tick_open)) {
      continue;
    }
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
  if (first_lost_tick && *first_lost_tick <= last_surviving_tick) {
    return make_violation("saved", record,
                          "a forced recovery lost a command of tick {}, but kept one of tick {}",
                          *first_lost_tick, last_surviving_tick);
  }
  if (copy_count != log.size()) {
    return make_violation("saved", record, "the log has {} commands, of which clients sent {}",
                          log.size(), copy_count);
  }
  return std::nullopt;
}

std::optional<Violation> check_identical_state(const ArenaRecord& record, const History& history) {
  ReplayedTicks replayed_ticks;
  Replayer replayer([&](const world::World& world) {
    replayed_ticks[world.get_tick()].state_hash = world.get_hash();
    if (const auto match = world.find_match()) {
      replayed_ticks[world.get_tick()].scoreboard_hash = match->state.scoreboard.compute_hash();
      if (std::ranges::count(match->state.tick_events, match::EventKind::kRule,
                             &match::Event::kind) > 0) {
        record_coverage("dst.match_rule_checked");
      }
    }
  });
  for (const pb::HistoryPage& page : history) {
    for (const pb::LoggedTick& tick : page.ticks()) {
      replayed_ticks[Tick{tick.tick()}].command_count = tick.commands_size();
    }
    if (const Result<void> result = replayer.replay_page(page); !result) {
      return make_violation("identical", record, "replay failed: {}", result.error().message);
    }
  }
  if (record.starts_with_old_engine && !replayed_ticks.empty()) {
    record_coverage("dst.engine_upgrade_checked");
    if (replayer.find_world()->get_engine().get_version() != physics::kEngineVersion) {
      return make_violation("identical", record, "it did not change to engine version {}",
                            physics::kEngineVersion);
    }
  }
  for (const ViewerRecord& viewer : record.viewers) {
    if (std::optional<Violation> violation = check_viewed_ticks(record, viewer, replayed_ticks)) {
      return violation;
    }
  }
  return check_viewers_agree(record);
}

std::optional<Violation> check_tick_order(const ArenaRecord& record) {
  for (const ViewerRecord& viewer : record.viewers) {
    for (const Error& error : viewer.errors) {
      if (error.code != ErrorCode::kCorruptData) {
        return make_violation("order", record, "{}: {}", viewer.name, error.message);
      }
    }
    std::optional<Tick> last_tick;
    LogGeneration generation;
    for (const UpdateRecord& update : viewer.updates) {
      const Tick tick = update.header.tick;
      if (update.is_snapshot && update.generation > generation && record.rollback) {
        generation = update.generation;
        last_tick.reset();
      }
      if (update.generation != generation) {
        return make_violation("order", record,
                              "{} received tick {} of generation {} in generation {}", viewer.name,
                              tick, update.generation, generation);
      }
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
    const size_t outcome_count = command.acknowledgements.size() + command.refusals.size();
    if (outcome_count > 1 || (outcome_count == 0 && record.is_complete)) {
      return make_violation("outcome", record, "{} has {} acknowledgements and {} refusals",
                            describe_command(command), command.acknowledgements.size(),
                            command.refusals.size());
    }
    if (command.refusals.empty()) {
      continue;
    }
    const ErrorCode code = command.refusals.front();
    // Only the last copy can be the one whose outcome a forced recovery left unknown.
    const bool has_undecided_copy =
        code == ErrorCode::kOutcomeUnknown && !command.copies.empty() &&
        is_decision_revocable(record, command, command.copies.size() - 1) &&
        log.contains({command.session_id, command.copies.back().sequence});
    if (find_copies(log, command).size() > (has_undecided_copy ? 1U : 0U)) {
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

std::optional<Violation> check_expiry(const ArenaRecord& record, const History& history) {
  const LogIndexByCommand log = index_log(history);
  for (const CommandRecord& command : record.commands) {
    for (const SentCopy& copy : command.copies) {
      if (const auto logged = log.find({command.session_id, copy.sequence});
          logged != log.end() && copy.expiry_tick != Tick{} &&
          logged->second.tick > copy.expiry_tick) {
        return make_violation("expiry", record, "{} has expiry_tick={} but is logged at tick {}",
                              describe_command(command), copy.expiry_tick, logged->second.tick);
      }
    }
    if (command.target_tick == Tick{} &&
        std::ranges::count(command.refusals, ErrorCode::kTickClosed) > 0 &&
        command.outcome_time <
            command.submission_time + client::CommandSessionOptions{}.send_timeout) {
      return make_violation("expiry", record, "{} expired {:.0f} ms after its submission",
                            describe_command(command),
                            to_milliseconds(command.outcome_time - command.submission_time));
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_staleness(const ArenaRecord& record) {
  const CommitTimes old_times = propagate_commit_times(record.commit_times);
  const CommitTimes new_times = propagate_commit_times(find_new_generation_commit_times(record));
  for (const ViewerRecord& viewer : record.viewers) {
    for (const LiveSample& sample : viewer.live_samples) {
      const CommitTimes& commit_times =
          is_after_rollback(record, sample.time) ? new_times : old_times;
      const auto committed = commit_times.lower_bound(sample.header.tick);
      if (committed == commit_times.end() || sample.time - committed->second > limits::kStaleAge) {
        return make_violation(
            "stale", record, "{} was live at {:.0f} ms with tick {}, which was over 250 ms old",
            viewer.name, to_milliseconds(sample.time.time_since_epoch()), sample.header.tick);
      }
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_attendance(const ArenaRecord& record, const History& history) {
  // Each log generation numbers its participants independently.
  if (!record.has_match || record.rollback) {
    return std::nullopt;
  }
  const LogIndexByCommand log = index_log(history);
  // From an epoch's first acknowledgement until its last saved command was sent.
  std::map<std::tuple<ParticipantId, SessionId, uint32_t>, TimeInterval> open_epochs;
  std::map<std::tuple<ParticipantId, SessionId, uint32_t>, std::vector<TimeInterval>> round_trips;
  std::vector<std::pair<TimeInterval, LogPosition>> round_starts;
  std::set<ParticipantId> student_ids;
  for (const CommandRecord& command : record.commands) {
    const std::vector<LogPosition> copies = find_copies(log, command);
    if (copies.empty() || command.acknowledgements.empty()) {
      continue;
    }
    const SentCopy& copy = command.copies.back();
    const ParticipantId sender_id{copies[0].command->participant_id()};
    const std::tuple key(sender_id, command.session_id, copy.epoch);
    round_trips[key].push_back({copy.time, command.outcome_time});
    TimeInterval& interval = open_epochs[key];
    interval = {std::min(interval.start_time, command.outcome_time),
                std::max(interval.end_time, copy.time)};
    if (!copies[0].command->is_teacher()) {
      student_ids.insert(sender_id);
    } else if (command.payload.starts_with(world::StartRoundCommand::kType)) {
      round_starts.emplace_back(TimeInterval{copy.time, command.outcome_time}, copies[0]);
    }
  }
  for (const auto& [start_interval, position] : round_starts) {
    const auto start =
        std::get<world::StartRoundCommand>(world::decode_command(position.command->data()).value());
    const auto is_absent = [&](ParticipantId id) {
      return std::ranges::any_of(start.absent_participants,
                                 [&](const auto& range) { return range.contains(id); });
    };
    for (const auto& [key, interval] : open_epochs) {
      if (const ParticipantId id = std::get<0>(key);
          interval.contains(start_interval) && is_absent(id) &&
          !may_be_silent(round_trips.at(key), start_interval)) {
        return make_violation("attendance", record,
                              "tick {} lists the connected participant {} as absent", position.tick,
                              id);
      }
    }
    const bool is_vacant =
        record.student_absence && record.student_absence->contains(start_interval);
    for (const ParticipantId id : student_ids) {
      if (std::ranges::count(start.teacher_ids, id) != 0 || (is_vacant && !is_absent(id))) {
        return make_violation("attendance", record,
                              "tick {} lists student {} as a teacher, or omits their absence",
                              position.tick, id);
      }
    }
  }
  return std::nullopt;
}

std::vector<Violation> check_promises(const ArenaRecord& record, const History& history) {
  std::vector<Violation> violations;
  for (const std::optional<Violation>& violation :
       {check_saved_commands(record, history), check_identical_state(record, history),
        check_tick_order(record), check_outcomes(record, history), check_expiry(record, history),
        check_staleness(record), check_attendance(record, history)}) {
    if (violation) {
      violations.push_back(*violation);
    }
  }
  return violations;
}

}  // namespace tickarena::dst
