#include "history/records/program_records.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/program_store.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;

/// The subject of participant n is n in decimal.
class ProgramRecords : public testing::Test {
 protected:
  ProgramRecords() {
    arena_.mutable_tail()->set_first_tick(1);
    for (int id = 1; id <= 300; ++id) {
      arena_.add_participants()->set_subject(std::to_string(id));
    }
  }

  /// Also checks that an error changes nothing.
  Result<pb::ProgramStore> apply_change(int participant_id, pb::ProgramChange change,
                                        std::optional<uint64_t> base_revision = {}) {
    change.set_subject(std::to_string(participant_id));
    change.set_has_reserves(has_reserves_);
    pb::AccessChange access_change;
    access_change.set_base_revision(base_revision.value_or(get_revision(arena_)));
    *access_change.mutable_program_change() = std::move(change);
    arena_.set_change_count(arena_.change_count() + 1);
    const size_t byte_count = arena_.programs().ByteSizeLong();
    Result<pb::ProgramStore> result =
        change_programs(arena_, evictor_, access_change, entry_version_);
    EXPECT_TRUE(result || arena_.programs().ByteSizeLong() == byte_count);
    return result;
  }

  static pb::Program get_program(const Result<pb::ProgramStore>& store) {
    return parse_participant_programs(store.value().participants(0)).programs(0);
  }

  static pb::ProgramChange make_save(uint32_t program_id, uint32_t base_version,
                                     const std::string& frame, const std::string& name = "a") {
    pb::ProgramChange change;
    pb::Program& program = *change.mutable_saved_program();
    program.set_program_id(program_id);
    program.set_name(name);
    program.add_versions()->set_version(base_version);
    program.mutable_versions(0)->set_frame(frame);
    return change;
  }

  static pb::ProgramChange make_run(uint32_t round, uint32_t program_id, uint32_t version) {
    pb::ProgramChange change;
    change.mutable_round_input()->set_round(round);
    pb::ProgramRun& run = *change.mutable_round_input()->add_runs();
    run.set_program_id(program_id);
    run.set_version(version);
    return change;
  }

  static pb::ProgramChange make_deletion(uint32_t program_id, bool is_teacher = false) {
    pb::ProgramChange change;
    change.set_deleted_program_id(program_id);
    change.set_is_teacher(is_teacher);
    return change;
  }

  Result<pb::ProgramStore> read_program(int participant_id, uint32_t program_id) {
    pb::ProgramQuery query;
    query.set_subject(std::to_string(participant_id));
    query.set_program_id(program_id);
    return answer_program_query(select_program_entries(arena_, query), query);
  }

  std::vector<uint32_t> list_versions(int participant_id, uint32_t program_id) {
    const pb::Program program = get_program(read_program(participant_id, program_id));
    std::vector<uint32_t> versions;
    for (const pb::ProgramVersion& version : program.versions()) {
      versions.push_back(version.version());
    }
    return versions;
  }

  /// Returns the versions that participant 1 ran in `round`.
  std::vector<uint32_t> list_runs(uint32_t round) {
    const auto owner = parse_participant_programs(read_program(1, 0).value().participants(0));
    std::vector<uint32_t> versions;
    for (const pb::RoundInput& input : owner.rounds()) {
      for (int index = 0; input.round() == round && index < input.runs_size(); ++index) {
        versions.push_back(input.runs(index).version());
      }
    }
    return versions;
  }

  /// Each participant saves and runs the next version of the program that has their id.
  void play_round(uint32_t round, size_t frame_bytes) {
    for (uint32_t id = 1; id <= 300; ++id) {
      const std::string frame(frame_bytes, static_cast<char>(round));
      ASSERT_TRUE(
          apply_change(static_cast<int>(id), make_save(round == 1 ? 0 : id, round - 1, frame)));
      ASSERT_TRUE(apply_change(static_cast<int>(id), make_run(round, id, round)));
    }
  }

  /// Reports runs for future rounds until a limit refuses one. A teacher then deletes the programs.
  void fill_with_inputs(int participant_id) {
    std::vector<uint32_t> program_ids;
    for (int index = 0; index < kProgramCountMax; ++index) {
      const std::string name(64, static_cast<char>('a' + index));
      if (apply_change(participant_id, make_save(0, 0, "x", name))) {
        program_ids.push_back(arena_.programs().last_program_id());
      }
    }
    for (const uint32_t program_id : program_ids) {
      for (uint32_t round = 1000; round < 1000 + kRoundInputCountMax; ++round) {
        if (!apply_change(participant_id, make_run(round, program_id, 1))) {
          break;
        }
      }
    }
    for (const uint32_t program_id : program_ids) {
      ASSERT_TRUE(apply_change(participant_id, make_deletion(program_id, /*is_teacher=*/true)));
    }
  }

  /// The copies stand for the requests of further identities, which have the next ids.
  void copy_last_entry_until_full() {
    auto& entries = *arena_.mutable_programs()->mutable_participants();
    pb::ParticipantPrograms owner = parse_participant_programs(*entries.rbegin());
    size_t byte_count = 0;
    for (const Bytes& entry : entries) {
      byte_count += entry.size();
    }
    while (byte_count < kArenaProgramBytesMax) {
      owner.set_participant_id(owner.participant_id() + 1);
      entries.Add(owner.SerializeAsString());
      byte_count += entries.rbegin()->size();
    }
  }

  /// Reaches each limit: participants up to 4 are far more active than the others.
  void apply_random_change(Random& random) {
    const auto draw = [&](uint64_t count) {
      return static_cast<uint32_t>(random.draw_below(count));
    };
    const int id = 1 + static_cast<int>(draw(draw(3) == 0 ? 4 : 200));
    const pb::ProgramStore listing = read_program(id, 0).value();
    const pb::ParticipantPrograms owner =
        parse_participant_programs(listing.participants().empty() ? "" : listing.participants(0));
    const uint32_t kind = owner.programs().empty() ? 0 : draw(20);
    const std::string frame = std::to_string(draw(1000)).append(draw(id <= 2 ? 150 : 7'000), 'x');
    if (kind == 0) {
      std::ignore = apply_change(id, make_save(0, 0, frame, std::to_string(draw(20))));
      return;
    }
    const pb::Program& program =
        owner.programs(static_cast<int>(draw(2) * draw(owner.programs_size())));
    const uint32_t version = program.versions(0).version() - (draw(8) == 0 ? 1 : 0);
    if (kind == 1) {
      std::ignore = apply_change(id, make_deletion(program.program_id(), draw(4) == 0));
    } else if (kind < 10) {
      std::ignore =
          apply_change(id, make_run(1 + draw(2) * draw(60), program.program_id(), version));
    } else {
      std::ignore = apply_change(id, make_save(program.program_id(), version, frame));
    }
  }

  pb::ArenaRecord arena_;
  ProgramEvictor evictor_;
  uint32_t entry_version_ = kPartitionFormatVersion;
  bool has_reserves_ = true;
};

TEST_F(ProgramRecords, SaveReplacesOnlyTheVersionThatItNames) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  EXPECT_TRUE(apply_change(1, make_save(0, 0, "one")));
  EXPECT_EQ(apply_change(1, make_save(0, 0, "other")).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(apply_change(1, make_save(1, 1, "two")));
  EXPECT_TRUE(apply_change(1, make_save(1, 1, "two")));
  EXPECT_EQ(apply_change(1, make_save(1, 1, "other")).error().code, ErrorCode::kConflict);
  EXPECT_THAT(list_versions(1, 1), ElementsAre(1, 2));
}

TEST_F(ProgramRecords, StudentReachesOnlyTheirOwnPrograms) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  for (const auto& change : {make_save(1, 1, "two"), make_run(1, 1, 1), make_deletion(1)}) {
    EXPECT_EQ(apply_change(2, change).error().code, ErrorCode::kNotFound);
  }
  EXPECT_EQ(read_program(2, 1).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(read_program(2, 0)->participants_size(), 0);
  EXPECT_EQ(apply_change(999, make_save(0, 0, "x")).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(ProgramRecords, DelayedCreationDoesNotUndoADeletion) {
  const uint64_t revision = get_revision(arena_);
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one"), revision));
  ASSERT_TRUE(apply_change(1, make_deletion(1)));
  EXPECT_TRUE(apply_change(1, make_deletion(1)));
  EXPECT_FALSE(apply_change(1, make_save(0, 0, "one"), revision));
  EXPECT_EQ(get_program(apply_change(1, make_save(0, 0, "one"))).program_id(), 2);
}

TEST_F(ProgramRecords, VersionThatRanOutlastsLaterOnes) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "first")));
  ASSERT_TRUE(apply_change(1, make_run(1, 1, 1)));
  for (uint32_t version = 1; version < 100; ++version) {
    ASSERT_TRUE(apply_change(1, make_save(1, version, std::to_string(version))));
  }
  EXPECT_EQ(list_versions(1, 1).size(), kProgramVersionCountMax);
  for (uint32_t version = 100; version < 110; ++version) {
    ASSERT_TRUE(apply_change(1, make_save(1, version, std::string(16'000 + version, 'x'))));
  }
  EXPECT_THAT(list_versions(1, 1), ElementsAre(1, 108, 109, 110));
  EXPECT_EQ(apply_change(1, make_deletion(1)).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(apply_change(2, make_deletion(1, /*is_teacher=*/true)));
}

TEST_F(ProgramRecords, LimitsRefuseASaveInsteadOfDroppingANewestVersion) {
  for (int index = 0; index <= kProgramCountMax; ++index) {
    EXPECT_EQ(apply_change(1, make_save(0, 0, "x", std::to_string(index))).has_value(),
              index < kProgramCountMax);
  }
  for (int index = 0; index < 4; ++index) {
    const auto change = make_save(0, 0, std::string(16'000, 'x'), std::to_string(index));
    EXPECT_EQ(apply_change(2, change).has_value(), index < 3);
  }
}

TEST_F(ProgramRecords, FullArenaDropsOldVersionsOfOthersBeforeItRefuses) {
  const auto make_frame = [](uint32_t number) { return std::string(16'000 + number, 'x'); };
  uint32_t saved_count = 0;
  for (int id = 1; id <= 300 && apply_change(id, make_save(0, 0, make_frame(0))); ++id) {
    ++saved_count;
    ASSERT_TRUE(apply_change(id, make_save(id, 1, make_frame(1))));
    ASSERT_LT(arena_.programs().ByteSizeLong(), kArenaProgramBytesMax + 2000);
  }
  EXPECT_EQ(saved_count, kArenaProgramBytesMax / 16'025);
  for (uint32_t id = 1; id <= saved_count; ++id) {
    EXPECT_EQ(list_versions(static_cast<int>(id), id).back(), 2);
  }
}

TEST_F(ProgramRecords, ResentSaveSucceedsAfterALaterOne) {
  const uint64_t revision = get_revision(arena_);
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  ASSERT_TRUE(apply_change(1, make_save(1, 1, "two")));
  ASSERT_TRUE(apply_change(1, make_save(1, 2, "three")));
  EXPECT_EQ(get_program(apply_change(1, make_save(0, 0, "one"), revision)).versions(0).version(),
            1);
  EXPECT_EQ(get_program(apply_change(1, make_save(1, 1, "two"))).versions(0).version(), 2);
  EXPECT_EQ(apply_change(1, make_save(0, 0, "one")).error().code, ErrorCode::kConflict);
  EXPECT_EQ(apply_change(1, make_save(1, 1, "one")).error().code, ErrorCode::kConflict);
  EXPECT_THAT(list_versions(1, 1), ElementsAre(1, 2, 3));
}

TEST_F(ProgramRecords, RoundKeepsEveryVersionThatRan) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "0")));
  for (uint32_t version = 1; version < 50; ++version) {
    ASSERT_TRUE(version > 6 || apply_change(1, make_run(1, 1, version)));
    ASSERT_TRUE(apply_change(1, make_save(1, version, std::to_string(version))));
  }
  EXPECT_THAT(list_versions(1, 1), testing::IsSupersetOf({1, 2, 3, 4, 5, 6}));
  // The source of version 7 has been dropped.
  ASSERT_TRUE(apply_change(1, make_run(1, 1, 7)));
  EXPECT_FALSE(apply_change(1, make_run(1, 1, 51)));
  EXPECT_THAT(list_runs(1), ElementsAre(1, 2, 3, 4, 5, 6, 7));
}

TEST_F(ProgramRecords, ReportsOfOtherRoundsEraseNoInput) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  ASSERT_TRUE(apply_change(1, make_run(100, 1, 1)));
  for (uint32_t round = 1; round < 200; ++round) {
    pb::ProgramChange change;
    change.mutable_round_input()->set_round(round);
    change.set_played_round_count(131);
    std::ignore = apply_change(1, change);
  }
  EXPECT_THAT(list_runs(100), ElementsAre(1));
  EXPECT_EQ(apply_change(1, make_deletion(1)).error().code, ErrorCode::kConflict);
}

TEST_F(ProgramRecords, InputsExpireOnceLaterRoundsHaveRun) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  for (uint32_t round = 1; round <= 64; ++round) {
    ASSERT_TRUE(apply_change(1, make_run(round, 1, 1)));
  }
  pb::ProgramChange report = make_run(65, 1, 1);
  EXPECT_EQ(apply_change(1, report).error().code, ErrorCode::kLimitExceeded);
  report.set_played_round_count(65);
  ASSERT_TRUE(apply_change(1, report));
  EXPECT_THAT(list_runs(33), ElementsAre());
  EXPECT_THAT(list_runs(34), ElementsAre(1));

  pb::ProgramChange deletion = make_deletion(1);
  deletion.set_played_round_count(96);
  EXPECT_EQ(apply_change(1, deletion).error().code, ErrorCode::kConflict);
  deletion.set_played_round_count(97);
  EXPECT_TRUE(apply_change(1, deletion));
}

TEST_F(ProgramRecords, InputsOfFutureRoundsLeaveTheirParticipantSpace) {
  fill_with_inputs(1);
  EXPECT_TRUE(apply_change(1, make_save(0, 0, std::string(16'000, 'x'))));
}

TEST_F(ProgramRecords, RemovalOfStudentsFreesAnArenaThatTheirInputsHaveFilled) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, "one")));
  ASSERT_TRUE(apply_change(1, make_run(1, 1, 1)));
  fill_with_inputs(2);
  copy_last_entry_until_full();
  const pb::ProgramChange save = make_save(0, 0, std::string(16'000, 'x'));
  const Result<pb::ProgramStore> refusal = apply_change(300, save);
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().code, ErrorCode::kLimitExceeded);
  for (int index = 1; index < 100; ++index) {
    arena_.mutable_participants(index)->set_is_removed(true);
  }
  EXPECT_TRUE(apply_change(300, save));
  EXPECT_THAT(list_runs(1), ElementsAre(1));
  EXPECT_NEAR(arena_.programs().ByteSizeLong(), kArenaProgramBytesMax, 2 * kInputBytesMax);
}

TEST_F(ProgramRecords, ClassSavesInAnArenaThatFurtherIdentitiesHaveFilled) {
  for (const char* name : {"a", "b", "c"}) {
    ASSERT_TRUE(apply_change(1, make_save(0, 0, std::string(16'000, 'x'), name)));
  }
  copy_last_entry_until_full();
  for (int id = 101; id <= 300; ++id) {
    const Result<pb::ProgramStore> saved =
        apply_change(id, make_save(0, 0, std::string(3'000, 'x')));
    ASSERT_TRUE(saved);
    const uint32_t program_id = get_program(saved).program_id();
    ASSERT_TRUE(apply_change(id, make_save(program_id, 1, std::string(3'500, 'y'))));
    ASSERT_TRUE(apply_change(id, make_run(1, program_id, 2)));
    ASSERT_FALSE(apply_change(id, make_save(program_id, 2, std::string(5'000, 'z'))));
  }
  // An entry beyond its reserve can still change, but not grow.
  EXPECT_TRUE(apply_change(1, make_save(1, 1, std::string(15'990, 'y'))));
  EXPECT_FALSE(apply_change(1, make_save(1, 2, std::string(16'000, 'z'))));
}

TEST_F(ProgramRecords, KnownErrorStudentCannotSaveAfterAllReservedEntriesAreFull) {
  ASSERT_TRUE(apply_change(1, make_save(0, 0, std::string(13'000, 'x'))));
  copy_last_entry_until_full();
  ASSERT_GE(arena_.programs().participants_size(), kReservedEntryCount);
  for (int id = arena_.participants_size(); id < 1000; ++id) {
    arena_.add_participants()->set_subject(std::to_string(id + 1));
  }
  const bool is_saved = apply_change(999, make_save(0, 0, "x")).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_saved), "is_saved");
}

TEST_F(ProgramRecords, EntriesWithoutReservesApplyAsTheyDid) {
  has_reserves_ = false;
  fill_with_inputs(1);
  EXPECT_FALSE(apply_change(1, make_save(0, 0, std::string(16'000, 'x'))));
  copy_last_entry_until_full();
  arena_.mutable_participants(0)->set_is_removed(true);
  EXPECT_FALSE(apply_change(300, make_save(0, 0, "x")));
}

TEST_F(ProgramRecords, FullArenaDropsVersionsThatRanLast) {
  for (uint32_t round = 1; round <= 12; ++round) {
    ASSERT_NO_FATAL_FAILURE(play_round(round, 1'000));
  }
  for (uint32_t version = 12; version < 16; ++version) {
    for (uint32_t id = 1; id <= 100; ++id) {
      const std::string frame(2'000, static_cast<char>(version));
      ASSERT_TRUE(apply_change(static_cast<int>(id), make_save(id, version, frame)));
    }
  }
  for (uint32_t id = 1; id <= 300; ++id) {
    EXPECT_EQ(list_versions(static_cast<int>(id), id).front(), 1);
  }

  ASSERT_TRUE(apply_change(300, make_save(300, 12, "x")));
  for (uint32_t id = 101; id < 300; ++id) {
    ASSERT_TRUE(apply_change(static_cast<int>(id), make_save(id, 12, std::string(8'000, 'x'))));
    ASSERT_LT(arena_.programs().ByteSizeLong(), kArenaProgramBytesMax + 2000);
  }
  EXPECT_GT(list_versions(200, 200).front(), 1);
  EXPECT_THAT(list_runs(1), ElementsAre(1));
}

TEST_F(ProgramRecords, ChangeParsesOnlyTheEntriesThatItAlters) {
  for (uint32_t round = 1; round <= 12; ++round) {
    ASSERT_NO_FATAL_FAILURE(play_round(round, 1'000));
  }
  EXPECT_EQ(evictor_.get_parse_count(), 0);
  for (uint32_t round = 13; round <= 20; ++round) {
    const uint64_t parse_count = evictor_.get_parse_count();
    ASSERT_NO_FATAL_FAILURE(play_round(round, 1'000));
    EXPECT_LE(evictor_.get_parse_count() - parse_count, 3 * 600);
  }
}

/// A member that has just loaded a snapshot must agree with one that applied every entry.
TEST_F(ProgramRecords, EvictionDoesNotDependOnTheCache) {
  for (uint32_t round = 1; round <= 3; ++round) {
    ASSERT_NO_FATAL_FAILURE(play_round(round, 4'000));
  }
  const pb::ArenaRecord start = arena_;
  const auto run_changes = [&](bool keeps_cache) {
    arena_ = start;
    evictor_ = {};
    Random random(1);
    for (int count = 0; count < 600; ++count) {
      evictor_ = keeps_cache ? evictor_ : ProgramEvictor();
      apply_random_change(random);
    }
    return arena_.SerializeAsString();
  };
  EXPECT_EQ(hash_bytes(run_changes(true)), hash_bytes(run_changes(false)));
}

TEST_F(ProgramRecords, EntriesOfFormat3ApplyAsInRelease040) {
  entry_version_ = 3;
  Random random(1);
  uint64_t digest = 0;
  for (int count = 1; count <= 12'000; ++count) {
    apply_random_change(random);
    digest = count % 500 == 0 ? hash_bytes(arena_.SerializeAsString(), digest) : digest;
  }
  // Computed by the code of release 0.4.0.
  EXPECT_EQ(digest, 10733271621698843786U);
}

}  // namespace
}  // namespace tickarena
