#include "bench/promise_checks.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "bench/view_recorder.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/scene/scene_document.hpp"

namespace tickarena::bench {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr ArenaId kArenaId{10001};
constexpr uint64_t kSessionId = 77;
constexpr int kTickCount = 30;

/// A correct run: two blocks saw every tick, and a student's one command was lost under sequence 1
/// and then applied at tick 5 under sequence 2. Each test plants one defect.
class PromiseChecksTest : public ::testing::Test {
 protected:
  PromiseChecksTest() {
    const Bytes payload = world::encode_command(world::ClaimRoverCommand{});
    page.set_scene(scene::compile_scene(R"({"kind": "field", "bodies": 10})").value());
    page.set_first_tick(1);
    page.set_tick_count(kTickCount);
    page.add_ticks()->set_tick(5);
    pb::LoggedCommand& logged = *page.mutable_ticks(0)->add_commands();
    logged.set_participant_id(1);
    logged.set_session_id(kSessionId);
    logged.set_sequence(2);
    logged.set_data(payload);

    blocks[0].add_students()->set_session_id(kSessionId);
    command = blocks[0].mutable_students(0)->add_commands();
    command->set_checksum(static_cast<uint32_t>(hash_bytes(payload)));
    command->add_sequences(1);
    command->add_sequences(2);
    command->set_resolved_us(to_microseconds(5 * kTickPeriod));
    command->set_arena_id(kArenaId.value);
    command->set_tick(5);

    ArenaLogBuilder builder;
    builder.add_page(page);
    state_hashes = builder.get_log().state_hashes;
    page.mutable_state_hashes()->Add(state_hashes.begin(), state_hashes.end());
    for (uint64_t tick = 1; tick <= kTickCount; ++tick) {
      receive_frame(0, tick - 1, tick);
      receive_frame(1, tick - 1, tick);
    }
  }

  client::ViewUpdate make_update(uint64_t tick, ByteView payload = "frame") const {
    return {.header = {{tick}, state_hashes[tick - 1], tick}, .payload = payload};
  }

  void receive_frame(size_t block_index, uint64_t previous_tick, uint64_t tick,
                     ByteView payload = "frame") {
    ViewRecorder recorder(blocks[block_index]);
    const Duration now = static_cast<int>(tick) * kTickPeriod;
    if (recorder.record_update(now, Tick{previous_tick}, make_update(tick, payload))) {
      recorder.record_live_status(now, {tick});
    }
  }

  /// Logs a second copy of the command, which leaves the state hashes of earlier ticks intact.
  void log_copy(uint64_t sequence) {
    pb::LoggedTick& tick = *page.add_ticks();
    tick = page.ticks(0);
    tick.set_tick(kTickCount + 1);
    tick.mutable_commands(0)->set_sequence(sequence);
    page.set_tick_count(kTickCount + 1);
  }

  std::vector<std::string> find_violations() {
    const ArenaRecords records{0, kArenaId, {&blocks[0], &blocks[1]}, {&replay}};
    ArenaLogBuilder builder;
    builder.add_page(page);
    results = {};
    check_commands(records, builder.get_log(), results);
    check_views(records, results);
    check_staleness(records, results);
    check_replay(records, builder.get_log(), results);
    std::vector<std::string> names;
    for (size_t index = 0; index < kViolationNames.size(); ++index) {
      if (results.counts[index] != 0) {
        names.emplace_back(kViolationNames[index]);
      }
    }
    return names;
  }

  pb::HistoryPage page;
  std::array<pb::BlockRecord, 2> blocks;
  pb::ReplayRecord replay;
  pb::CommandRecord* command = nullptr;
  std::vector<uint64_t> state_hashes;
  CheckResults results;
};

TEST_F(PromiseChecksTest, CorrectRunHasNoViolation) {
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(results.command_count, 1);
  EXPECT_EQ(results.frame_count, 2 * kTickCount);
  EXPECT_EQ(results.replayed_tick_count, kTickCount);
}

TEST_F(PromiseChecksTest, AcknowledgedCommandMissingFromTheLog) {
  pb::CommandRecord& missing = *blocks[0].mutable_students(0)->add_commands() = *command;
  missing.clear_sequences();
  missing.add_sequences(3);
  EXPECT_THAT(find_violations(), ElementsAre("lost_command"));
}

TEST_F(PromiseChecksTest, LoggedCommandWithOtherBytes) {
  command->set_checksum(command->checksum() + 1);
  EXPECT_THAT(find_violations(), ElementsAre("lost_command"));
}

TEST_F(PromiseChecksTest, CommandLoggedUnderItsEarlierSequenceToo) {
  log_copy(1);
  EXPECT_THAT(find_violations(), ElementsAre("duplicate_command"));
}

TEST_F(PromiseChecksTest, CommandLoggedTwiceUnderOneSequence) {
  log_copy(2);
  EXPECT_THAT(find_violations(), ElementsAre("duplicate_command"));
}

TEST_F(PromiseChecksTest, LoggedCommandThatNobodySent) {
  log_copy(9);
  EXPECT_THAT(find_violations(), ElementsAre("duplicate_command"));
}

TEST_F(PromiseChecksTest, AcknowledgementWithAnotherTickIndexOrArena) {
  const pb::CommandRecord original = *command;
  command->set_tick(4);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_tick"));
  (*command = original).set_index(1);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_tick"));
  (*command = original).set_arena_id(20001);
  EXPECT_THAT(find_violations(), ElementsAre("wrong_tick"));
}

TEST_F(PromiseChecksTest, RefusedCommandInTheLog) {
  command->clear_tick();
  command->set_refusal_code(static_cast<uint32_t>(ErrorCode::kNoQuorum));
  EXPECT_THAT(find_violations(), ElementsAre("refused_but_applied"));
}

TEST_F(PromiseChecksTest, RefusalAfterAcknowledgement) {
  pb::RepeatedOutcome& outcome = *blocks[0].mutable_students(0)->add_repeated_outcomes();
  outcome.set_sequence(*command->sequences().rbegin());
  outcome.set_tick(command->tick());
  EXPECT_THAT(find_violations(), ElementsAre());
  outcome.clear_tick();
  EXPECT_THAT(find_violations(), ElementsAre("conflicting_outcome"));
}

TEST_F(PromiseChecksTest, CommandWithoutOutcome) {
  command->clear_tick();
  command->clear_resolved_us();
  EXPECT_THAT(find_violations(), ElementsAre("unresolved_command"));
}

TEST_F(PromiseChecksTest, ViewersOfOneBlockReceiveDifferentFrames) {
  receive_frame(1, 6, 7, "other");
  EXPECT_THAT(find_violations(), ElementsAre("view_mismatch"));
}

TEST_F(PromiseChecksTest, BlocksReceiveDifferentFrames) {
  blocks[1].mutable_ticks(7)->Clear();
  receive_frame(1, 6, 7, "other");
  EXPECT_THAT(find_violations(), ElementsAre("view_mismatch"));
}

TEST_F(PromiseChecksTest, SnapshotDiffersFromTheFrameOfItsTick) {
  client::ViewUpdate snapshot = make_update(7);
  snapshot.snapshot_reason = protocol::SnapshotReason::kJoin;
  ++snapshot.header.view_hash;
  ViewRecorder(blocks[1]).record_update(1s, std::nullopt, snapshot);
  EXPECT_THAT(find_violations(), ElementsAre("view_mismatch"));
}

TEST_F(PromiseChecksTest, DecoderReportsAViewHashMismatch) {
  ViewRecorder(blocks[0]).record_error({ErrorCode::kCorruptData, "view hash differs"});
  EXPECT_THAT(find_violations(), ElementsAre("view_mismatch"));
}

TEST_F(PromiseChecksTest, SkippedRepeatedAndUnannouncedTicks) {
  receive_frame(0, 5, 7);
  receive_frame(0, 7, 7);
  ViewRecorder(blocks[0]).record_update(1s, std::nullopt, make_update(7));
  client::ViewUpdate snapshot = make_update(7);
  snapshot.snapshot_reason = protocol::SnapshotReason::kSlowViewer;
  ViewRecorder(blocks[0]).record_update(1s, Tick{8}, snapshot);
  EXPECT_THAT(find_violations(), ElementsAre("tick_order"));
  EXPECT_EQ(results.get_count(Violation::kTickOrder), 4);
}

TEST_F(PromiseChecksTest, ViewerStaysLiveOnAnOldTick) {
  ViewRecorder(blocks[1]).record_live_status(7 * kTickPeriod + 249ms, {7});
  EXPECT_THAT(find_violations(), IsEmpty());
  ViewRecorder(blocks[1]).record_live_status(7 * kTickPeriod + 251ms, {7});
  EXPECT_THAT(find_violations(), ElementsAre("missed_stale"));
}

TEST_F(PromiseChecksTest, AllViewersAreLiveOnFramesThatTrailTheAcknowledgements) {
  for (pb::BlockRecord& block : blocks) {
    for (pb::TickRecord& tick : *block.mutable_ticks()) {
      if (tick.first_seen_us() != 0) {
        tick.set_first_seen_us(tick.first_seen_us() + 300'000);
        tick.set_live_until_us(tick.first_seen_us());
      }
    }
  }
  EXPECT_THAT(find_violations(), ElementsAre("missed_stale"));
}

TEST_F(PromiseChecksTest, LiveHashDiffersFromTheReplay) {
  for (pb::BlockRecord& block : blocks) {
    block.mutable_ticks(7)->set_state_hash(1);
  }
  EXPECT_THAT(find_violations(), ElementsAre("replay_mismatch"));
}

TEST_F(PromiseChecksTest, LoggedHashDiffersFromTheReplay) {
  page.set_state_hashes(7, 1);
  EXPECT_THAT(find_violations(), ElementsAre("replay_mismatch"));
}

TEST_F(PromiseChecksTest, ViewersSawATickThatTheLogLacks) {
  page.set_tick_count(kTickCount - 1);
  page.mutable_state_hashes()->RemoveLast();
  EXPECT_THAT(find_violations(), ElementsAre("replay_mismatch"));
}

TEST_F(PromiseChecksTest, ReplayDuringTheRunDiffers) {
  replay.set_tick(7);
  replay.set_state_hash(state_hashes[6]);
  EXPECT_THAT(find_violations(), IsEmpty());
  replay.set_state_hash(1);
  EXPECT_THAT(find_violations(), ElementsAre("replay_mismatch"));
}

}  // namespace
}  // namespace tickarena::bench
