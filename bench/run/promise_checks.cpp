#include "bench/promise_checks.hpp"

#include <algorithm>
#include <limits>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "bench/workload.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::bench {
namespace {

constexpr int64_t kNeverUs = std::numeric_limits<int64_t>::max();

void add_detail(std::vector<std::string>& details, std::string detail) {
  if (details.size() < CheckResults::kDetailCountMax) {
    details.push_back(std::move(detail));
  }
}

/// Calls `visit` with the tick number and record of every tick that a block received.
template <typename Visitor>
void visit_seen_ticks(const ArenaRecords& records, Visitor visit) {
  for (const pb::BlockRecord* block : records.blocks) {
    for (int tick = 0; tick < block->ticks_size(); ++tick) {
      if (block->ticks(tick).first_seen_us() != 0) {
        visit(static_cast<size_t>(tick), block->ticks(tick));
      }
    }
  }
}

template <typename Visitor>
void visit_commands(const ArenaRecords& records, Visitor visit) {
  for (const pb::BlockRecord* block : records.blocks) {
    for (const pb::StudentRecord& student : block->students()) {
      for (const pb::CommandRecord& command : student.commands()) {
        visit(student, command);
      }
    }
  }
}

size_t get_tick_count(const ArenaRecords& records) {
  int tick_count = 0;
  for (const pb::BlockRecord* block : records.blocks) {
    tick_count = std::max(tick_count, block->ticks_size());
  }
  return tick_count;
}

/// `copies` are the log's entries with one of the command's sequence numbers.
std::optional<Violation> judge_command(const pb::CommandRecord& command, ArenaId arena_id,
                                       std::span<const ArenaLog::Command> copies) {
  if (copies.size() > 1) {
    return Violation::kDuplicateCommand;
  }
  if (command.resolved_us() == 0) {
    return Violation::kUnresolvedCommand;
  }
  if (command.refusal_code() != 0) {
    return copies.empty() ? std::nullopt : std::optional(Violation::kRefusedButApplied);
  }
  if (copies.empty() || copies[0].checksum != command.checksum()) {
    return Violation::kLostCommand;
  }
  if (copies[0].tick.value != command.tick() || copies[0].index != command.index() ||
      arena_id.value != command.arena_id()) {
    return Violation::kWrongTick;
  }
  return std::nullopt;
}

void check_repeated_outcomes(const pb::StudentRecord& student, ArenaId arena_id,
                             CheckResults& results) {
  if (student.repeated_outcomes().empty()) {
    return;
  }
  // Only a command's last sequence number can have been acknowledged.
  std::map<uint64_t, uint64_t> ticks_by_sequence;
  for (const pb::CommandRecord& command : student.commands()) {
    if (!command.sequences().empty()) {
      ticks_by_sequence[*command.sequences().rbegin()] = command.tick();
    }
  }
  for (const pb::RepeatedOutcome& outcome : student.repeated_outcomes()) {
    if (const uint64_t first_tick = ticks_by_sequence[outcome.sequence()];
        first_tick != outcome.tick()) {
      results.add_violation(
          Violation::kConflictingOutcome, arena_id,
          fmt::format("session={:x} sequence={} got tick={} and then tick={} (0: not saved)",
                      student.session_id(), outcome.sequence(), first_tick, outcome.tick()));
    }
  }
}

/// Returns, by tick, the first time at which any client knew of that tick or a later one. The last
/// element is for the tick after the last one that a viewer received.
std::vector<int64_t> find_first_known_times(const ArenaRecords& records) {
  std::vector<int64_t> known_us(get_tick_count(records) + 1, kNeverUs);
  const auto add_evidence = [&](uint64_t tick, int64_t time_us) {
    int64_t& earliest_us = known_us[std::min<uint64_t>(tick, known_us.size() - 1)];
    earliest_us = std::min(earliest_us, time_us);
  };
  visit_seen_ticks(records, [&](size_t tick, const pb::TickRecord& record) {
    add_evidence(tick, record.first_seen_us());
  });
  visit_commands(records, [&](const pb::StudentRecord&, const pb::CommandRecord& command) {
    if (command.tick() != 0) {
      add_evidence(command.tick(), command.resolved_us());
    }
  });
  for (size_t tick = known_us.size() - 1; tick > 0; --tick) {
    add_evidence(tick - 1, known_us[tick]);
  }
  return known_us;
}

}  // namespace

void CheckResults::add_violation(Violation violation, ArenaId arena_id, std::string_view detail,
                                 uint64_t count) {
  if (count > 0) {
    counts[static_cast<size_t>(violation)] += count;
    add_detail(details[static_cast<size_t>(violation)],
               fmt::format("arena={}: {}", arena_id, detail));
  }
}

void CheckResults::merge_results(const CheckResults& other) {
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index] += other.counts[index];
    for (const std::string& detail : other.details[index]) {
      add_detail(details[index], detail);
    }
  }
  command_count += other.command_count;
  frame_count += other.frame_count;
  view_hash_count += other.view_hash_count;
  replayed_tick_count += other.replayed_tick_count;
}

ArenaLogBuilder::ArenaLogBuilder()
    : replayer_(
          [this](const world::World& world) { log_.state_hashes.push_back(world.get_hash()); }) {}

void ArenaLogBuilder::add_page(const pb::HistoryPage& page) {
  for (const pb::LoggedTick& tick : page.ticks()) {
    uint32_t index = 0;
    for (const pb::LoggedCommand& command : tick.commands()) {
      // ClusterAccess::create_arena() starts a match's round before any client joins.
      if (log_.commands.empty() && command.is_teacher() &&
          command.data() == world::encode_command(world::StartRoundCommand{})) {
        ++index;
        continue;
      }
      log_.commands.insert(
          {{command.session_id(), command.sequence()},
           {{tick.tick()}, index++, static_cast<uint32_t>(hash_bytes(command.data()))}});
    }
  }
  if (log_.replay_error.empty()) {
    if (const Result<void> result = replayer_.replay_page(page); !result) {
      log_.replay_error = result.error().message;
    }
  }
}

void check_commands(const ArenaRecords& records, const ArenaLog& log, CheckResults& results) {
  size_t matched_count = 0;
  std::vector<ArenaLog::Command> copies;
  visit_commands(records, [&](const pb::StudentRecord& student, const pb::CommandRecord& command) {
    copies.clear();
    for (const uint64_t sequence : command.sequences()) {
      for (auto [copy, end] = log.commands.equal_range({student.session_id(), sequence});
           copy != end; ++copy) {
        copies.push_back(copy->second);
      }
    }
    matched_count += copies.size();
    ++results.command_count;
    if (const std::optional<Violation> violation =
            judge_command(command, records.arena_id, copies)) {
      results.add_violation(
          *violation, records.arena_id,
          fmt::format("session={:x} {{{}}} is in the log {} times, first at tick={}",
                      student.session_id(), command.ShortDebugString(), copies.size(),
                      copies.empty() ? Tick{} : copies[0].tick));
    }
  });
  for (const pb::BlockRecord* block : records.blocks) {
    for (const pb::StudentRecord& student : block->students()) {
      check_repeated_outcomes(student, records.arena_id, results);
    }
  }
  // A command that no client sent under that number was applied more often than it was sent.
  results.add_violation(Violation::kDuplicateCommand, records.arena_id,
                        "the log has commands that no client sent",
                        log.commands.size() - std::min(matched_count, log.commands.size()));
}

void check_views(const ArenaRecords& records, CheckResults& results) {
  for (const pb::BlockRecord* block : records.blocks) {
    results.add_violation(Violation::kTickOrder, records.arena_id, block->tick_order_detail(),
                          block->tick_order_count());
    results.add_violation(Violation::kViewMismatch, records.arena_id, block->view_mismatch_detail(),
                          block->view_mismatch_count());
    results.view_hash_count += block->view_hash_count();
  }
  std::vector<const pb::TickRecord*> references(get_tick_count(records));
  visit_seen_ticks(records, [&](size_t tick, const pb::TickRecord& record) {
    results.frame_count += record.frame_count();
    const pb::TickRecord* reference = references[tick] != nullptr ? references[tick] : &record;
    const bool are_both_frames = reference->frame_count() > 0 && record.frame_count() > 0;
    if (reference->state_hash() != record.state_hash() ||
        reference->view_hash() != record.view_hash() ||
        (are_both_frames && reference->frame_checksum() != record.frame_checksum())) {
      results.add_violation(Violation::kViewMismatch, records.arena_id,
                            fmt::format("two viewers received different bytes for tick={}", tick));
    }
    references[tick] = reference->frame_count() > 0 ? reference : &record;
  });
}

void check_staleness(const ArenaRecords& records, CheckResults& results) {
  const std::vector<int64_t> known_us = find_first_known_times(records);
  visit_seen_ticks(records, [&](size_t tick, const pb::TickRecord& record) {
    const int64_t age_us = record.live_until_us() - known_us[tick];
    if (age_us > to_microseconds(limits::kStaleAge) &&
        known_us[tick + 1] < record.live_until_us()) {
      results.add_violation(Violation::kMissedStale, records.arena_id,
                            fmt::format("a viewer was live at time_us={} with tick={} of age_us={}",
                                        record.live_until_us(), tick, age_us));
    }
  });
}

void check_replay(const ArenaRecords& records, const ArenaLog& log, CheckResults& results) {
  results.replayed_tick_count += log.state_hashes.size();
  if (!log.replay_error.empty()) {
    results.add_violation(Violation::kReplayMismatch, records.arena_id, log.replay_error);
    return;
  }
  const auto check_hash = [&](uint64_t tick, uint64_t state_hash) {
    if (tick > log.state_hashes.size() || (tick > 0 && log.state_hashes[tick - 1] != state_hash)) {
      results.add_violation(
          Violation::kReplayMismatch, records.arena_id,
          fmt::format("the replay of {} ticks does not reproduce state_hash={:x} at tick={}",
                      log.state_hashes.size(), state_hash, tick));
    }
  };
  visit_seen_ticks(records, [&](size_t tick, const pb::TickRecord& record) {
    check_hash(tick, record.state_hash());
  });
  for (const pb::ReplayRecord* replay : records.replays) {
    results.replayed_tick_count += replay->tick();
    if (replay->mismatch().empty()) {
      check_hash(replay->tick(), replay->state_hash());
    } else {
      results.add_violation(Violation::kReplayMismatch, records.arena_id, replay->mismatch());
    }
  }
}

}  // namespace tickarena::bench
