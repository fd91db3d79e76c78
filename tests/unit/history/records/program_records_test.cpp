#include "history/records/program_records.hpp"

#include <gmock/gmock.h>

#include "history/records/history_chunk.hpp"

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
    const uint64_t revision = base_revision.value_or(get_revision(arena_));
    arena_.set_change_count(arena_.change_count() + 1);
    const size_t byte_count = arena_.programs().ByteSizeLong();
    Result<pb::ProgramStore> result = change_programs(arena_, change, revision);
    EXPECT_TRUE(result || arena_.programs().ByteSizeLong() == byte_count);
    return result;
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
    return read_programs(arena_, query);
  }

  std::vector<uint32_t> list_versions(int participant_id, uint32_t program_id) {
    const pb::ProgramStore store = read_program(participant_id, program_id).value();
    std::vector<uint32_t> versions;
    for (const pb::ProgramVersion& version : store.participants(0).programs(0).versions()) {
      versions.push_back(version.version());
    }
    return versions;
  }

  pb::ArenaRecord arena_;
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
  EXPECT_EQ(apply_change(1, make_save(0, 0, "one"))->participants(0).programs(0).program_id(), 2);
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

}  // namespace
}  // namespace tickarena
