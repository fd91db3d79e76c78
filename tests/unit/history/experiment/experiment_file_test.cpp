#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "app/cli/csv_command.hpp"
#include "base/compression.hpp"
#include "base/text_file.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "history/experiment/restore_validation.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/segment_limits.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena::cli {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr Tick kLastTick{40};

std::string get_error_message(const Result<void>& result) {
  return result ? "" : result.error().message;
}

Result<void> replay_file(const std::string& path) {
  return ExperimentSource::open({}, path).and_then([](const ExperimentSource& source) {
    Replayer replayer;
    return source.replay_ticks({source.get_header().last_tick()}, replayer);
  });
}

struct ImportedArena {
  pb::ArenaRecord record;
  std::map<std::string, Bytes> frames;
};

/// Delivers `content` in small parts.
Result<ImportedArena> import_file(ByteView content, const ImportLimits& limits = {}) {
  ExperimentImporter importer(limits);
  while (!importer.is_complete()) {
    while (importer.needs_input()) {
      const ByteView part = content.substr(0, 7);
      importer.add_input(part);
      content.remove_prefix(part.size());
    }
    TICKARENA_RETURN_IF_ERROR(importer.run_slice([] { return true; }));
  }
  ImportedArena arena{importer.get_record()};
  while (const auto blob = importer.take_blob()) {
    arena.record.set_missing_blob_count(1);
    record_uploaded_blob(arena.record, *blob);
    arena.frames[blob->name()] = blob->frame();
    arena.frames[get_checkpoint_name({}, {blob->checkpoint_tick()})] = blob->checkpoint_frame();
  }
  return arena;
}

/// Holds ticks 11 to 40 of an arena, as a checkpoint and two pages.
class ExperimentFile : public testing::Test {
 protected:
  ExperimentFile() {
    RecordedArena arena(R"({"kind": "pile", "bodies": 3, "rovers": 2})", 1);
    Bytes checkpoint;
    while (arena.get_tick() < kLastTick) {
      if (arena.get_tick() == Tick{10}) {
        arena.get_producer().get_world().save(checkpoint);
      }
      arena.run_tick(/*command_count_max=*/1);
    }
    last_state = arena.get_producer().get_world().get_engine().get_body_state(
        arena.get_producer().get_world().get_engine().get_body_index_limit() - 1);
    pages = {arena.make_page({11}, {25}, {25}), arena.make_page({26}, kLastTick, kLastTick)};
    pages[0].set_checkpoint(checkpoint);
    header.set_engine_version(physics::kEngineVersion);
    header.set_first_tick(11);
    header.set_last_tick(kLastTick.value);
    header.set_verified_tick(kLastTick.value);
  }

  ~ExperimentFile() override {
    std::filesystem::remove(path);
    std::filesystem::remove(csv_path);
  }

  Bytes write_file() {
    EXPECT_TRUE(write_experiment_file(path, header, [&](const HistoryConsumer& consumer) {
      return consumer(pages[0]).and_then([&] { return consumer(pages[1]); });
    }));
    return read_text_file(path, SIZE_MAX).value();
  }

  std::string get_replay_error(const Bytes& content) {
    std::filesystem::remove(path);
    std::ofstream(path, std::ios::binary) << content;
    return get_error_message(replay_file(path));
  }

  Result<void> write_csv(const CsvOptions& options) {
    write_file();
    return export_csv(ExperimentSource::open({}, path).value(), options, csv_path, true);
  }

  std::string path = fmt::format("{}experiment_{}", testing::TempDir(), getpid());
  std::string csv_path = path + ".csv";
  pb::ExperimentHeader header;
  std::vector<pb::HistoryPage> pages;
  /// The state at kLastTick of the body with the highest index.
  physics::BodyState last_state;
};

/// A failure means that users' files no longer replay. These files must never be rewritten.
TEST(StoredExperimentFile, ReplaysToItsHashes) {
  ASSERT_FALSE(std::filesystem::is_empty(FILE_DIRECTORY));
  for (const auto& entry : std::filesystem::directory_iterator(FILE_DIRECTORY)) {
    EXPECT_EQ(get_error_message(replay_file(entry.path())), "");
  }
}

TEST_F(ExperimentFile, EveryTruncationAndEveryAlteredByteIsRefused) {
  const Bytes content = write_file();
  ASSERT_EQ(get_replay_error(content), "");
  for (size_t offset = 0; offset < content.size(); ++offset) {
    const bool is_in_signature = offset <= content.find('\n');
    ASSERT_THAT(get_replay_error(content.substr(0, offset)),
                HasSubstr(is_in_signature ? "of version 1" : "is truncated"));
    Bytes altered = content;
    altered[offset] ^= 1;
    ASSERT_THAT(get_replay_error(altered),
                HasSubstr(is_in_signature ? "of version 1" : "at offset"));
  }
  EXPECT_THAT(get_replay_error(content + "x"), HasSubstr("data after its last record"));
}

TEST_F(ExperimentFile, ReplayNamesTheFirstDifferingTick) {
  pages[1].set_state_hashes(4, 1);
  pages[1].set_state_hashes(9, 1);
  EXPECT_THAT(get_replay_error(write_file()), HasSubstr("first differs at tick=30"));
}

TEST_F(ExperimentFile, MissingHashesAndOtherEnginesAreRefused) {
  pages[1].mutable_state_hashes()->RemoveLast();
  EXPECT_THAT(get_replay_error(write_file()), HasSubstr("lacks the hash of tick=40"));
  header.set_engine_version(999);
  EXPECT_THAT(get_replay_error(write_file()), HasSubstr("engine_version=999"));
}

TEST_F(ExperimentFile, ImportYieldsAValidArenaWithAllItsBlobs) {
  ImportedArena arena = import_file(write_file()).value();
  EXPECT_THAT(list_arena_blobs(arena.record), testing::ElementsAre("0.start.11", "0.history.11"));
  for (const std::string& name : list_arena_blobs(arena.record)) {
    EXPECT_TRUE(validate_restored_blob(name, arena.frames.at(name)));
  }
  arena.record.mutable_properties()->set_idempotency_key("key");
  EXPECT_TRUE(parse_restored_record(serialize_arena_record(arena.record)));
  EXPECT_EQ(
      parse_restored_record(serialize_arena_record(arena.record), kBackupRecordFormatVersion - 1)
          .error()
          .code,
      ErrorCode::kUnsupportedVersion);
  arena.record.add_segment_first_ticks(5);
  EXPECT_FALSE(parse_restored_record(serialize_arena_record(arena.record)));
}

TEST_F(ExperimentFile, ImportHasTheEngineVersionOfItsReplay) {
  header.set_engine_version(physics::kOldestEngineVersion);
  EXPECT_EQ(import_file(write_file()).value().record.properties().engine_version(),
            physics::kEngineVersion);
}

TEST_F(ExperimentFile, ImportKeepsACheckpointPerIntervalOfWork) {
  ImportedArena arena = import_file(write_file(), {.checkpoint_interval_work = 1}).value();
  EXPECT_THAT(list_arena_blobs(arena.record),
              testing::ElementsAre("0.checkpoint.40", "0.start.11", "0.history.11"));
  const Bytes checkpoint = decompress_blob(arena.frames.at("0.checkpoint.40")).value();
  EXPECT_EQ(world::World::load(checkpoint).value().get_hash(), *pages[1].state_hashes().rbegin());
  arena.record.set_missing_blob_count(1);
  EXPECT_EQ(get_next_blob_name(arena.record), "0.history.11");
}

TEST_F(ExperimentFile, ImportOfFewMovingBodiesKeepsACheckpointPerSegment) {
  RecordedArena arena(R"({"kind": "pendulums"})", 1);
  const Tick last_tick{2 * kDefaultSegmentTickCount + 10};
  while (arena.get_tick() < last_tick) {
    arena.run_tick(/*command_count_max=*/0);
  }
  header.set_first_tick(1);
  header.set_last_tick(last_tick.value);
  header.set_verified_tick(last_tick.value);
  pages = {arena.make_page({1}, {4000}, {4000}), arena.make_page({4001}, last_tick, last_tick)};
  pages[0].set_scene(arena.get_scene());
  EXPECT_THAT(list_arena_blobs(import_file(write_file()).value().record),
              testing::IsSupersetOf({"0.checkpoint.4096", "0.checkpoint.8192"}));
}

TEST_F(ExperimentFile, ImportRefusesAWrongHashAndEachExceededLimit) {
  const auto get_error = [&](const ImportLimits& limits) {
    return import_file(write_file(), limits).error().message;
  };
  EXPECT_THAT(get_error({.content_bytes_max = 100}), HasSubstr("decompresses to more than"));
  EXPECT_THAT(get_error({.tick_count_max = 29}), HasSubstr("tick_count=30"));
  EXPECT_THAT(get_error({.work_max = 20}), HasSubstr("maximum of 20 body steps"));
  EXPECT_THAT(get_error({.tick_command_count_max = 0}), HasSubstr("has 1 commands"));
  pages[1].set_state_hashes(4, 1);
  EXPECT_THAT(get_error({}), HasSubstr("first differs at tick=30"));
  pages[1].set_scene("scene");
  EXPECT_THAT(get_error({}), HasSubstr("misplaced starting state"));
  pages[1].set_scene(Bytes(size_t{9} << 20, '\0'));
  EXPECT_THAT(get_error({}), HasSubstr("oversized record"));
}

TEST_F(ExperimentFile, RecordWithTooManyElementsIsRefused) {
  pb::LoggedTick& tick = *pages[1].mutable_ticks(0);
  for (int index = 0; index < 1 << 19; ++index) {
    tick.add_commands();
  }
  EXPECT_THAT(get_replay_error(write_file()), HasSubstr("elements at offset"));
}

TEST_F(ExperimentFile, FailedExportKeepsTheExistingFile) {
  const Bytes content = write_file();
  EXPECT_FALSE(write_experiment_file(path, header, [](const HistoryConsumer&) -> Result<void> {
    return make_error(ErrorCode::kUnavailable, "the download failed");
  }));
  EXPECT_EQ(read_text_file(path, SIZE_MAX).value(), content);
}

TEST_F(ExperimentFile, CsvHasExactValuesAndKeepsAFormulaAsText) {
  header.set_name("=A1,\"教室\"");
  ASSERT_TRUE(write_csv({.first_tick = 20, .interval_ticks = 20}));
  const std::string text = read_text_file(csv_path, SIZE_MAX).value();
  EXPECT_THAT(text, EndsWith(",\"'=A1,\"\"教室\"\"\",\"\"\r\n"));

  std::istringstream lines(text.substr(text.find('\n') + 1));
  std::set<double> ticks;
  int match_count = 0;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::array<double, 10> values{};
    for (double& value : values) {
      (fields >> value).ignore();
    }
    ticks.insert(values[0]);
    const bool is_match = values[0] == 40 && values[3] * 0x1p20 == last_state.pose.position.x &&
                          values[4] * 0x1p20 == last_state.pose.position.y &&
                          values[7] * 0x1p20 == last_state.velocity.y;
    match_count += is_match ? 1 : 0;
  }
  EXPECT_THAT(ticks, testing::ElementsAre(20, 40));
  EXPECT_EQ(match_count, 1);
}

TEST_F(ExperimentFile, CsvRefusesUnknownBodiesAndTicksOutsideTheRange) {
  EXPECT_THAT(get_error_message(write_csv({.body_ids = {1, 9999}})), HasSubstr("body_id=9999"));
  EXPECT_THAT(get_error_message(write_csv({.first_tick = 10})), HasSubstr("within 11 to 40"));
  EXPECT_FALSE(std::filesystem::exists(csv_path));
}

}  // namespace
}  // namespace tickarena::cli
