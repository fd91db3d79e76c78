#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "app/local_cluster/local_cluster.hpp"
#include "base/random.hpp"
#include "base/text_file.hpp"
#include "history/experiment/experiment_file.hpp"
#include "history/records/blob_names.hpp"
#include "net/api_message.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/scene/scene_document.hpp"
#include "student_group.hpp"
#include "test_tools.hpp"

namespace tickarena {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using Arguments = std::vector<std::string>;

class StorageCluster {
 public:
  /// `archive` holds a data directory to start from.
  explicit StorageCluster(LocalClusterOptions options = {}, const fs::path& archive = {}) {
    options.data_directory = get_path("cluster");
    // An archive registers two of each, and finalize-upgrade needs all registered nodes.
    options.gateway_count = options.router_count = archive.empty() ? 1 : 2;
    if (!archive.empty()) {
      EXPECT_EQ(CommandProcess({"-xf", archive, "-C", get_path("")}, "/bin/tar")
                    .wait_for_exit()
                    .exit_cause,
                "exit code 0");
    }
    nodes = get_value(LocalCluster::start(options));
    get_value(nodes->wait_until_ready(kTestTimeout));
    admin = get_value(
        ApiClient::create(nodes->get_admin_endpoint(nodes->get_node_ids(NodeRole::kGateway)[0])));
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }
  [[nodiscard]] Arguments select_cluster(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--data-directory", get_path("cluster")});
    return arguments;
  }
  Json run_json(Arguments arguments) const {
    return run_json_command(select_cluster(std::move(arguments)));
  }
  [[nodiscard]] std::string get_failure(Arguments arguments) const {
    const CommandResult result = run_command(select_cluster(std::move(arguments)));
    return result.exit_cause == "exit code 1" ? result.output : "";
  }

  void finalize_upgrade() const {
    run_json({"finalize-upgrade"});
    EXPECT_EQ(run_command(select_cluster({"wait"})).exit_cause, "exit code 0");
  }

  [[nodiscard]] ApiEndpoint get_endpoint(const Json& arena, const char* role) const {
    const std::string link = arena.at("links").at(role);
    return {admin->get_endpoint().gateway_url, link.substr(link.find('=') + 1)};
  }

  /// Returns the result of replaying every experiment, by owner, arena and experiment name.
  [[nodiscard]] Json replay_experiments() const {
    Json replays = Json::object();
    for (const Json& arena : run_json({"arena", "list"})) {
      for (const Json& experiment : run_json({"experiment", "list", arena.at("id").dump()})) {
        const Json key = {arena.at("owner"), arena.at("name"), experiment.at("name")};
        replays[key.dump()] = run_json({"replay", experiment.at("source")});
      }
    }
    return replays;
  }

 private:
  TemporaryDirectory directory_;

 public:
  std::unique_ptr<LocalCluster> nodes;
  std::unique_ptr<ApiClient> admin;
};

std::string read_file(const fs::path& path) {
  return get_value(read_text_file(path, SIZE_MAX));
}

TEST(Storage, ExperimentFileIsDownloadedImportedAndForkedThroughTheApi) {
  StorageCluster cluster;
  const Json arena = cluster.run_json({"arena", "create", "Class", "--template", "field"});
  const std::string id = arena.at("id").dump();
  StudentGroup(cluster.get_endpoint(arena, "student"), 2).run_until_acknowledged(40);
  cluster.run_json({"experiment", "save", id, "Trial", "--first-tick", "20", "--last-tick", "60"});
  const auto spectator = get_value(ApiClient::create(cluster.get_endpoint(arena, "spectator")));
  const std::string path = "/v1/arenas/" + id + "/experiments/";
  const Bytes file = get_value(spectator->send_request("GET", path + "1/file"));
  for (const char* target : {"0/file", "0/history", "1/history?from_tick=19"}) {
    EXPECT_FALSE(spectator->send_request("GET", path + target)) << target;
  }

  const auto import_file = [&](const Bytes& content) {
    return cluster.admin->send_request("POST", "/v1/experiments", content);
  };
  const Error error = import_file(file.substr(0, file.size() - 1)).error();
  EXPECT_EQ(error.code, ErrorCode::kMalformed);
  EXPECT_THAT(error.message, HasSubstr("truncated"));
  const std::string imported_id = Json::parse(get_value(import_file(file))).at("arena_id").dump();
  for (const NodeId node_id : cluster.nodes->get_node_ids(NodeRole::kSequencer)) {
    get_value(cluster.nodes->restart_node(node_id));
  }
  wait_until("a leader",
             [&] { return cluster.get_failure({"arena", "show", imported_id}).empty(); });
  EXPECT_EQ(cluster.run_json({"arena", "show", imported_id}).at("state"), "imported");
  std::ofstream(cluster.get_path("file"), std::ios::binary)
      << get_value(cluster.admin->send_request("GET", "/v1/arenas/" + imported_id + "/file"));
  EXPECT_EQ(run_json_command({"replay", cluster.get_path("file")}),
            cluster.run_json({"replay", id + ":1"}));

  // An imported arena has the suspended state, so this also forks a suspended one.
  const auto read_fork_scene = [&](const std::string& source) {
    const Json fork = cluster.run_json({"arena", "fork", source, "--tick", "45"});
    const Result<Bytes> page =
        cluster.admin->send_request("GET", "/v1/arenas/" + fork.at("id").dump() + "/history");
    return get_value(page.and_then(parse_history_page)).scene();
  };
  cluster.run_json({"checkpoint", "save", id, cluster.get_path("45"), "--tick", "45"});
  for (const std::string& source : {id, id + ":1", imported_id, cluster.get_path("file")}) {
    EXPECT_TRUE(read_fork_scene(source) == read_file(cluster.get_path("45"))) << source;
  }
}

/// Writes a lesson in which each student steers 30 times a second. A `variant_tick` changes all
/// speeds from that tick on.
void write_lesson_file(const std::string& path, uint64_t tick_count, uint32_t student_count,
                       uint64_t variant_tick = 0) {
  constexpr uint32_t kPageTickCount = 100;
  pb::HistoryPage page;
  page.set_scene(get_value(scene::compile_scene(
      fmt::format(R"({{"kind": "field", "bodies": {}}})", 5 * student_count))));
  world::World world = get_value(world::World::create(page.scene()));
  pb::ExperimentHeader header;
  header.set_name("Lesson");
  header.set_engine_version(physics::kEngineVersion);
  header.set_first_tick(1);
  header.set_last_tick(tick_count);
  header.set_verified_tick(tick_count);
  ExperimentFileEncoder encoder;
  std::ofstream file(path, std::ios::binary);
  file << encoder.encode_header(header);
  Random random(1);
  const auto draw_speed = [&] { return static_cast<physics::Fixed>(random.draw_below(2 << 20)); };
  for (uint64_t tick = 1; tick <= tick_count; ++tick) {
    if (tick == variant_tick) {
      random = Random(2);
    }
    pb::LoggedTick& logged_tick = *page.add_ticks();
    logged_tick.set_tick(tick);
    for (uint32_t student = 1 + tick % 2; student <= student_count; student += 2) {
      pb::LoggedCommand& command = *logged_tick.add_commands();
      command.set_participant_id(student);
      command.set_session_id(Random(student).draw());
      command.set_sequence((tick + 1) / 2);
      command.set_data(
          tick <= 2
              ? world::encode_command(world::ClaimRoverCommand{})
              : world::encode_command(world::DriveCommand{
                    .left_speed = draw_speed(), .right_speed = draw_speed(), .duration_ticks = 2}));
    }
    std::vector<world::TickCommand> commands;
    convert_commands(logged_tick.commands(), commands);
    world.run_tick(commands);
    page.add_state_hashes(world.get_hash());
    if (tick % kPageTickCount == 0 || tick == tick_count) {
      page.set_first_tick(page.ticks(0).tick());
      page.set_tick_count(page.ticks_size());
      file << encoder.encode_page(std::exchange(page, {}));
    }
  }
}

TEST(Storage, ImportOfSeveralSegmentsResumesAndIsNotDuplicated) {
  StorageCluster cluster;
  const std::string path = cluster.get_path("lesson");
  write_lesson_file(path, /*tick_count=*/13'000, /*student_count=*/4);
  fs::copy_file(path, cluster.get_path("part"));
  fs::resize_file(cluster.get_path("part"), fs::file_size(path) - 1);
  EXPECT_THAT(cluster.get_failure({"experiment", "import", cluster.get_path("part")}),
              HasSubstr("truncated"));
  EXPECT_EQ(cluster.run_json({"arena", "list"}).size(), 0);

  const std::string variant_path = cluster.get_path("variant");
  write_lesson_file(variant_path, /*tick_count=*/13'000, /*student_count=*/4, /*variant_tick=*/200);
  EXPECT_THAT(cluster.get_failure({"experiment", "import", variant_path}),
              HasSubstr("the same beginning"));

  const Json imported = cluster.run_json({"experiment", "import", path});
  EXPECT_EQ(cluster.run_json({"experiment", "import", path}), imported);
  EXPECT_EQ(cluster.run_json({"arena", "list"}).size(), 1);
  const std::string id = imported.at("arena_id").dump();
  EXPECT_EQ(cluster.run_json({"arena", "show", id}).at("command_count"), 26'000);
  EXPECT_EQ(cluster.run_json({"experiment", "show", id + ":1"}), imported);
  std::ofstream(cluster.get_path("export"), std::ios::binary)
      << get_value(cluster.admin->send_request("GET", "/v1/arenas/" + id + "/file"));
  EXPECT_EQ(run_json_command({"replay", cluster.get_path("export")}),
            run_json_command({"replay", path}));
}

TEST(Storage, SaveWaitsForTheNewestTickAndMayBeRepeated) {
  StorageCluster cluster;
  const Json arena = cluster.run_json({"arena", "create", "Class", "--template", "pendulums"});
  const std::string path = "/v1/arenas/" + arena.at("id").dump();
  const auto post = [&](const std::string& suffix, const Json& body) {
    return Json::parse(get_value(cluster.admin->send_request("POST", path + suffix, body.dump())));
  };
  for (int index = 0; index < 10; ++index) {
    const auto get_tick = [&] { return post("/actions", {{"action", "resume"}}).at("tick"); };
    Json tick = get_tick();
    EXPECT_EQ(post("/experiments", {{"name", tick.dump()}, {"last_tick", tick}}).at("last_tick"),
              tick);
    tick = get_tick();
    const Json saved = post("/experiments", {{"name", tick.dump()}});
    EXPECT_GE(saved.at("last_tick"), tick);
    post("/fork", {{"tick", get_tick()}});
    EXPECT_EQ(post("/experiments", {{"name", tick.dump()}}), saved);
  }
}

TEST(Storage, SavesAndForksReplayFromAReplicasCheckpoint) {
  StorageCluster cluster;
  const Json arena = cluster.run_json({"arena", "create", "A"});
  const std::string id = arena.at("id").dump();
  cluster.run_json({"arena", "pause", id});
  uint64_t tick = 0;
  wait_until("a checkpoint", [&] {
    tick = cluster.run_json({"arena", "show", id}).at("checkpoint_tick");
    return tick != 0;
  });
  cluster.run_json({"arena", "resume", id});
  wait_until("later ticks", [&] {
    return cluster.run_json({"arena", "show", id}).at("verified_tick") > tick + 5;
  });
  cluster.run_json({"experiment", "save", id, "Late", "--first-tick", std::to_string(tick + 3)});
  EXPECT_GT(cluster.run_json({"replay", id + ":1"}).at("matched_hash_count"), 0);
  cluster.run_json({"arena", "fork", id, "--tick", std::to_string(tick)});
  cluster.run_json(
      {"checkpoint", "save", id, cluster.get_path("a"), "--tick", std::to_string(tick)});
  const std::string blob_path = fmt::format(
      "{}/blobs/{}/{}/{}.checkpoint.{}", cluster.nodes->get_node({1}).config.data_directory,
      arena.at("partition_id").dump(), get_shard({arena.at("id")}), id, tick);
  wait_until("the blob", [&] { return fs::exists(blob_path); });
  EXPECT_EQ(
      run_json_command({"checkpoint", "compare", cluster.get_path("a"), blob_path}).at("tick"),
      tick);
}

TEST(Storage, BackupUnderLoadRestoresIntoASmallerClusterAfterInterruptions) {
  StorageCluster source({.sequencer_count = 5});
  std::vector<Json> arenas;
  for (int index = 0; index < 12; ++index) {
    arenas.push_back(source.run_json({"arena", "create", std::to_string(index)}));
    source.run_json({"arena", "pause", arenas.back().at("id").dump()});
  }
  const std::string id = arenas[0].at("id").dump();
  StudentGroup students(source.get_endpoint(arenas[0], "student"), 5);
  students.run_until_acknowledged(20);
  for (const Json& arena : arenas) {
    source.run_json({"experiment", "save", arena.at("id").dump(), "First", "--first-tick", "1"});
  }
  const Json revocation = Json::parse(get_value(source.admin->send_request(
      "POST", "/v1/revocations", R"({"subject": "eve", "revoked_at": 1790000000})")));
  const std::string backup = source.get_path("backup");
  const Arguments backup_command = source.select_cluster({"backup", backup, "--json"});
  const auto run_backup = [&] {
    CommandProcess process(backup_command);
    students.run_until("the backup", [&] { return process.read_output().ends_with("\n"); });
    EXPECT_EQ(process.wait_for_exit().exit_cause, "exit code 0") << process.read_output();
    return process.wait_for_json();
  };
  {
    CommandProcess interrupted(backup_command);
    wait_until("the first files", [&] { return fs::exists(backup + "/arenas"); });
    interrupted.send_signal(SIGKILL);
    interrupted.wait_for_exit();
  }
  EXPECT_EQ(run_backup().at("arena_count"), 12);
  students.run_until_acknowledged(20);
  source.run_json({"experiment", "save", id, "Second", "--first-tick", "30"});
  source.run_json({"arena", "delete", arenas[11].at("id").dump(), "--delete-experiments"});
  source.nodes->kill_node({source.run_json({"arena", "show", id}).at("leader_node_id")});
  const Json summary = run_backup();
  EXPECT_EQ(summary.at("deleted_arena_count"), 1);
  EXPECT_EQ(summary.at("experiment_count"), 12);
  const Json expected_replays = source.replay_experiments();
  source.nodes->stop();

  StorageCluster target;
  EXPECT_THAT(target.get_failure({"backup", backup}), HasSubstr("needs a new directory"));
  {
    CommandProcess interrupted(target.select_cluster({"restore", backup}));
    wait_until("a restored arena", [&] {
      return get_value(target.admin->send_request("GET", "/v1/arenas")).find("name") != Bytes::npos;
    });
    interrupted.send_signal(SIGKILL);
    interrupted.wait_for_exit();
  }
  const Json restored = target.run_json({"restore", backup});
  EXPECT_EQ(target.run_json({"restore", backup}), restored);
  EXPECT_EQ(target.run_json({"arena", "list"}).size(), 11);
  EXPECT_EQ(target.replay_experiments(), expected_replays);

  EXPECT_EQ(Json::parse(get_value(target.admin->send_request("GET", "/v1/revocations")))
                .at("revocations"),
            Json::array({revocation}));
  const size_t partition_count =
      Json::parse(get_value(target.admin->send_request("GET", "/v1/cluster")))
          .at("partitions")
          .size() -
      1;
  std::string restored_id = id;
  for (const Json& change : restored.at("changed_ids")) {
    EXPECT_GT(get_partition_id({change.at("old_id")}).value, partition_count);
    restored_id = change.at("old_id").dump() == id ? change.at("new_id").dump() : restored_id;
  }
  const Json links = {{"links", target.run_json({"arena", "links", restored_id})}};
  StudentGroup(target.get_endpoint(links, "student"), 1).run_until_acknowledged(10);
  EXPECT_EQ(target.run_json({"arena", "show", restored_id}).at("participant_count"), 7);
  EXPECT_GT(target.run_json({"replay", restored_id}).at("command_count"), 200);
  target.run_json({"arena", "create", "New"});
  EXPECT_THAT(target.get_failure({"restore", backup}), HasSubstr("not from this backup"));
}

TEST(Storage, UnchangedArenaIsNotCopiedAndDamageIsReportedAndRepaired) {
  StorageCluster cluster;
  const std::string id = cluster.run_json({"arena", "create", "A"}).at("id").dump();
  const std::string backup = cluster.get_path("backup");
  EXPECT_EQ(cluster.run_json({"backup", backup}).at("copied_arena_count"), 1);
  EXPECT_EQ(cluster.run_json({"backup", backup}).at("copied_bytes"), 0);

  std::ofstream(fs::directory_iterator(backup + "/arenas")->path() / (id + ".scene"))
      << "damaged!!!!!";
  const StorageCluster target;
  EXPECT_THAT(target.get_failure({"restore", backup}), HasSubstr("wrong checksum"));
  cluster.run_json({"backup", backup, "--verify"});
  EXPECT_EQ(target.run_json({"restore", backup}).at("arena_count"), 1);

  std::ofstream(backup + "/format") << "tickarena backup 3\n";
  for (const char* command : {"backup", "restore"}) {
    EXPECT_THAT(cluster.get_failure({command, backup}), HasSubstr("backup of version 1"));
  }
  EXPECT_EQ(read_file(backup + "/format"), "tickarena backup 3\n");
}

TEST(Storage, OneDeletedArenaIsRestoredUntilItsCopyIsPruned) {
  StorageCluster cluster;
  const std::string backup = cluster.get_path("backup");
  cluster.run_json({"arena", "create", "Kept"});
  const std::string id = cluster.run_json({"arena", "create", "Deleted"}).at("id").dump();
  cluster.run_json({"backup", backup});
  cluster.run_json({"arena", "delete", id});
  EXPECT_EQ(cluster.run_json({"backup", backup}).at("pruned_arena_count"), 0);
  EXPECT_EQ(cluster.run_json({"restore", backup, "--merge"}).at("skipped_arena_count"), 1);
  const Json restored = cluster.run_json({"restore", "--arena", id, backup});
  EXPECT_EQ(cluster.run_json({"restore", backup, "--arena", id}), restored);
  const std::string new_id = restored.at("changed_ids").at(0).at("new_id").dump();
  EXPECT_EQ(cluster.run_json({"arena", "show", new_id}).at("name"), "Deleted");
  EXPECT_EQ(cluster.run_json({"arena", "list"}).size(), 2);
  EXPECT_EQ(
      cluster.run_json({"backup", backup, "--keep-deleted-days", "0"}).at("pruned_arena_count"), 1);
  EXPECT_THAT(cluster.get_failure({"restore", backup, "--arena", id}),
              HasSubstr("has no arena_id"));
}

TEST(Storage, ToolsDumpLogsAndCompareCheckpoints) {
  StorageCluster cluster;
  const Json arena = cluster.run_json({"arena", "create", "Dumped", "--template", "field"});
  const std::string id = arena.at("id").dump();
  StudentGroup(cluster.get_endpoint(arena, "student"), 1).run_until_acknowledged(20);
  EXPECT_THAT(run_command(cluster.select_cluster({"arena", "log", id})).output,
              HasSubstr(R"("participant_id":1,"is_teacher":false,"sequence":1,)"));
  const Json tick = cluster.run_json({"arena", "log", id, "--first-tick", "9", "--last-tick", "9"});
  const std::string first_path = cluster.get_path("9");
  const std::string second_path = cluster.get_path("10");
  cluster.run_json({"checkpoint", "save", id, first_path, "--tick", "9"});
  cluster.run_json({"checkpoint", "save", id, second_path, "--tick", "10"});
  EXPECT_THAT(run_command({"checkpoint", "compare", first_path, second_path}).output,
              HasSubstr("differ: "));
  cluster.run_json({"experiment", "save", id, "A", "--first-tick", "10"});

  const std::string directory = cluster.nodes->get_node({1}).config.data_directory;
  const std::string blob_path =
      fmt::format("{}/blobs/{}/{}/{}.start.10", directory, arena.at("partition_id").dump(),
                  get_shard({arena.at("id")}), id);
  wait_until("the blob", [&] { return fs::exists(blob_path); });
  EXPECT_EQ(run_json_command({"checkpoint", "compare", first_path, blob_path}).at("state_hash"),
            tick.at("state_hash"));
  EXPECT_THAT(run_command({"log", "dump", directory}).output, HasSubstr("in use"));
  cluster.nodes->stop();
  EXPECT_THAT(run_command({"log", "dump", directory}).output, HasSubstr(R"("name":"Dumped")"));
}

/// Checks the programs, results, names and revocations of a release that has recorded them.
void expect_recorded_responses(const StorageCluster& cluster, const fs::path& release) {
  const fs::path path = release / "responses.json";
  const Json responses = fs::exists(path) ? Json::parse(read_file(path)) : Json::object();
  for (const auto& [target, response] : responses.items()) {
    EXPECT_EQ(Json::parse(get_value(cluster.admin->send_request("GET", target))), response);
  }
}

void expect_running_arenas(const StorageCluster& cluster, physics::EngineVersion engine_version) {
  for (const Json& arena : cluster.run_json({"arena", "list"})) {
    if (const std::string id = arena.at("id").dump(); arena.at("state") != "imported") {
      cluster.run_json({"arena", "pause", id});
      EXPECT_GE(cluster.run_json({"replay", id}).at("matched_hash_count"), arena.at("tick"));
      EXPECT_EQ(cluster.run_json({"arena", "show", id}).at("engine_version"), engine_version);
    }
  }
}

/// A failure means that users' data no longer opens. A release's files must never be rewritten.
TEST(Storage, DataOfEveryReleaseOpensAndReplays) {
  ASSERT_FALSE(fs::is_empty(RELEASE_DIRECTORY));
  for (const fs::path& release : fs::directory_iterator(RELEASE_DIRECTORY)) {
    const Json expected_replays = Json::parse(read_file(release / "replays.json"));
    StorageCluster cluster({}, release / "data.tar.xz");
    EXPECT_EQ(cluster.replay_experiments(), expected_replays);
    expect_recorded_responses(cluster, release);
    const Json& lesson_replay = expected_replays.at(R"(["admin","Archived","Lesson"])");
    const physics::EngineVersion recorded_version = lesson_replay.at("engine_version");
    expect_running_arenas(cluster, std::max(recorded_version, physics::kOldestCurrentVersion));
    cluster.finalize_upgrade();
    expect_running_arenas(cluster, physics::kEngineVersion);
    EXPECT_EQ(cluster.replay_experiments(), expected_replays);
    cluster.nodes->stop();

    {
      const StorageCluster target;
      run_json_command({"log", "export", cluster.get_path("cluster/sequencer-1/data"),
                        target.get_path("export")});
      target.run_json({"restore", target.get_path("export")});
      EXPECT_EQ(target.replay_experiments(), expected_replays);
    }
    const StorageCluster target;
    target.run_json(
        {"restore", cluster.get_path("backup"), "--attest-complete", "--origin=this-cluster"});
    EXPECT_EQ(target.replay_experiments(), expected_replays);
    expect_recorded_responses(target, release);
    const Json imported = target.run_json({"experiment", "import", release / "lesson.experiment"});
    EXPECT_EQ(target.run_json({"replay", imported.at("source")}), lesson_replay);
  }
}

TEST(Storage, ExperimentAcrossEngineUpgradeIsExportedImportedAndForked) {
  const StorageCluster cluster({}, fs::path(RELEASE_DIRECTORY) / "0.1.0" / "data.tar.xz");
  cluster.finalize_upgrade();
  const Json arenas = cluster.run_json({"arena", "list"});
  const Json arena = *std::find_if(arenas.begin(), arenas.end(), [](const Json& entry) {
    return entry.at("name") == "Archived";
  });
  const std::string id = arena.at("id").dump();
  const std::string last_tick = cluster.run_json({"arena", "reset", id}).at("tick").dump();
  const std::string source = cluster
                                 .run_json({"experiment", "save", id, "Across", "--first-tick",
                                            "10", "--last-tick", last_tick})
                                 .at("source");
  const Json replay = cluster.run_json({"replay", source});
  EXPECT_EQ(replay.at("engine_version"), physics::kEngineVersion);
  EXPECT_EQ(replay.at("matched_hash_count"), replay.at("tick_count"));

  const std::string path = cluster.get_path("across.experiment");
  cluster.run_json({"experiment", "export", source, path});
  const std::string imported = cluster.run_json({"experiment", "import", path}).at("source");
  EXPECT_EQ(cluster.run_json({"replay", imported}), replay);
  for (const std::string& tick : {std::string("20"), last_tick}) {
    const std::string fork_id =
        cluster.run_json({"arena", "fork", imported, "--tick", tick}).at("id").dump();
    cluster.run_json({"arena", "pause", fork_id});
    EXPECT_EQ(cluster.run_json({"replay", fork_id}).at("engine_version"), physics::kEngineVersion);
  }
}

/// Restarts all nodes, the first `disk_count` sequencers on empty disks.
void lose_disks(LocalCluster& nodes, size_t disk_count) {
  std::vector<NodeId> node_ids = nodes.get_node_ids(NodeRole::kSequencer);
  node_ids.resize(disk_count);
  for (const NodeId node_id : node_ids) {
    nodes.kill_node(node_id);
    fs::remove_all(nodes.get_node(node_id).config.data_directory);
  }
  for (const LocalNode& node : nodes.get_nodes()) {
    get_value(nodes.restart_node(node.config.node_id));
  }
}

TEST(Storage, DataOfEveryReleaseSurvivesADiskLossAsSoonAsItIsServed) {
  for (const fs::path& release : fs::directory_iterator(RELEASE_DIRECTORY)) {
    const StorageCluster cluster({}, release / "data.tar.xz");
    lose_disks(*cluster.nodes, 1);
    get_value(cluster.nodes->wait_until_ready(kTestTimeout));
    EXPECT_EQ(cluster.replay_experiments(), Json::parse(read_file(release / "replays.json")));
  }
}

/// Release 0.1.0 wrote this data with replication_factor = 5. Sequencers 5, 4 and 3 were killed in
/// turn, which left two voters, and the experiment was saved afterwards. Its controller has the
/// voters 1 to 3.
class DemotedVoters : public testing::Test {
 protected:
  void expect_experiments_to_replay() const {
    get_value(cluster.nodes->wait_until_ready(kTestTimeout));
    EXPECT_EQ(cluster.replay_experiments(),
              Json::parse(read_file(release / "demoted-replays.json")));
  }

  const fs::path release = fs::path(RELEASE_DIRECTORY) / "0.1.0";
  const StorageCluster cluster{
      {.sequencer_count = 5,
       .customize_config = [](NodeConfig& config) { config.cluster.replication_factor = 5; }},
      release / "demoted.tar.xz"};
  const std::vector<NodeId> node_ids = cluster.nodes->get_node_ids(NodeRole::kSequencer);
};

TEST_F(DemotedVoters, ClusterSurvivesTwoLostDisksAsSoonAsWaitSucceeds) {
  for (const Json& member : run_json_command(
           {"log", "status", "--config", cluster.nodes->get_node(node_ids[0]).config_file})) {
    EXPECT_TRUE(member.at("voter_ids").size() == 5 || member.at("partition_id") == 0) << member;
  }
  EXPECT_EQ(cluster.get_failure({"wait"}), "");
  lose_disks(*cluster.nodes, 2);
  expect_experiments_to_replay();
}

TEST_F(DemotedVoters, ArenasSurviveTwoLostDisksAsSoonAsTheyAreServed) {
  lose_disks(*cluster.nodes, 2);
  expect_experiments_to_replay();
}

}  // namespace
}  // namespace tickarena
