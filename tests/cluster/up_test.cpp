#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "app/local_cluster/cluster_directory.hpp"
#include "base/text_file.hpp"
#include "student_group.hpp"
#include "test_tools.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;

/// A zombie counts as ended: an orphan stays one until the init process reaps it.
bool is_process_running(pid_t process_id) {
  const auto status = read_text_file(fmt::format("/proc/{}/stat", process_id), SIZE_MAX);
  return status && status->find(") Z ") == std::string::npos;
}

bool is_any_node_running(const Json& description) {
  return std::ranges::any_of(description.at("nodes"), [](const Json& node) {
    return is_process_running(node.at("process_id"));
  });
}

ApiEndpoint get_student_endpoint(const Json& description) {
  const std::string link = description.at("links").at("student");
  return {link.substr(0, link.find("/#")), link.substr(link.find('=') + 1)};
}

void expect_failure(const CommandResult& result, const std::string& expected_text) {
  EXPECT_EQ(result.exit_cause, "exit code 1");
  EXPECT_THAT(result.output, HasSubstr(expected_text));
}

class Up : public ::testing::Test {
 protected:
  std::vector<std::string> add_directory(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-directory", directory_.get_path() / "data"});
    return arguments;
  }

  Json start_up() {
    up_ = std::make_unique<CommandProcess>(add_directory({"up", "--port", "0", "--json"}));
    return up_->wait_for_json();
  }

  void stop_up() {
    up_->send_signal(SIGINT);
    EXPECT_EQ(up_->wait_for_exit().exit_cause, "exit code 0");
  }

  TemporaryDirectory directory_;
  std::unique_ptr<CommandProcess> up_;
};

TEST_F(Up, SecondStartHasTheSameArenasStateAndLinks) {
  const Json first = start_up();
  EXPECT_EQ(first.at("nodes").size(), 10);
  run_json_command(add_directory({"arena", "create", "教室 <b>1</b>", "--template", "maze"}));
  StudentGroup students(get_student_endpoint(first), 2);
  students.run_until_acknowledged(10);
  stop_up();
  EXPECT_FALSE(is_any_node_running(first));

  const Json second = start_up();
  EXPECT_EQ(second.at("arena_id"), first.at("arena_id"));
  std::vector<std::string> names;
  for (const Json& arena : run_json_command(add_directory({"arena", "list"}))) {
    names.push_back(arena.at("name"));
  }
  EXPECT_THAT(names, ::testing::UnorderedElementsAre("Demo arena", "教室 <b>1</b>"));
  students.run_until_acknowledged(10);
  students.run_until_resolved();
  const NodeConfig gateway = get_value(load_gateway_config(directory_.get_path() / "data"));
  const auto admin = get_value(ApiClient::create(get_value(make_admin_endpoint(gateway, 1h))));
  students.check_history(*admin, ArenaId{first.at("arena_id").get<uint64_t>()});
  StudentGroup(get_student_endpoint(first), 1).run_until_acknowledged(1);
  stop_up();
}

TEST_F(Up, RestartsDeadNodesAndLeavesNoneWhenKilled) {
  const Json description = start_up();
  for (const Json& node : description.at("nodes")) {
    if (node.at("name") == "gateway-1") {
      kill(node.at("process_id"), SIGKILL);
    }
  }
  wait_until("the restart", [&] {
    return up_->read_output().find("gateway-1 ended with signal 9") != std::string::npos &&
           run_command(add_directory({"status"})).exit_cause == "exit code 0";
  });
  kill(description.at("nodes").at(0).at("process_id"), SIGSTOP);
  up_->send_signal(SIGKILL);
  wait_until("the end of all nodes", [&] { return !is_any_node_running(description); });
}

TEST_F(Up, NamesABusyPortOrDirectory) {
  const std::string url = start_up().at("url");
  const std::string port = url.substr(url.rfind(':') + 1);
  expect_failure(run_command(add_directory({"up", "--port", "0"})), "is in use by another");
  expect_failure(
      run_command({"up", "--port", port, "--data-directory", directory_.get_path() / "other"}),
      "cannot listen on 127.0.0.1:" + port);
  expect_failure(run_command(add_directory({"up", "--sequencers", "2"})), "sequencer_count=2");
  EXPECT_EQ(run_command({"up", "--port", "eighty"}).exit_cause, "exit code 2");
}

TEST_F(Up, ExportedHistoryReplaysWithoutAClusterUnlessDamaged) {
  const Json description = start_up();
  StudentGroup(get_student_endpoint(description), 2).run_until_acknowledged(25);
  const std::string path = directory_.get_path() / "demo.history";
  const Json saved =
      run_json_command(add_directory({"arena", "export", description.at("arena_id").dump(), path}));
  stop_up();

  const Json replay = run_json_command({"replay", path});
  EXPECT_EQ(replay.at("tick_count"), saved.at("tick_count"));
  EXPECT_GE(replay.at("command_count"), 50);
  EXPECT_GT(replay.at("matched_hash_count"), 0);

  std::string content = get_value(read_text_file(path, SIZE_MAX));
  get_value(write_private_file(path, content.substr(0, content.size() - 1)));
  expect_failure(run_command({"replay", path}), "is truncated");
  content[content.size() / 2] ^= 1;
  get_value(write_private_file(path, content));
  expect_failure(run_command({"replay", path}), "checksum mismatch");
}

TEST_F(Up, ExperimentSurvivesARestartAndIsExportedForkedAndImported) {
  const Json description = start_up();
  const std::string id = description.at("arena_id").dump();
  StudentGroup(get_student_endpoint(description), 2).run_until_acknowledged(40);
  const Json saved =
      run_json_command(add_directory({"experiment", "save", id, "実験 <b>", "--first-tick", "20"}));
  const std::string source = saved.at("source");
  stop_up();
  start_up();
  EXPECT_EQ(run_json_command(add_directory({"experiment", "list", id})), Json::array({saved}));

  const std::string path = directory_.get_path() / "trial.experiment";
  run_json_command(add_directory({"experiment", "export", source, path}));
  const Json replay = run_json_command({"replay", path});
  EXPECT_EQ(replay, run_json_command(add_directory({"replay", source})));
  EXPECT_EQ(replay.at("matched_hash_count"), saved.at("last_tick").get<int>() - 19);
  EXPECT_GT(replay.at("command_count"), 0);

  expect_failure(run_command(add_directory({"arena", "fork", source, "--tick", "18"})), "tick=18");
  const Json fork = run_json_command(add_directory({"arena", "fork", source, "Fork"}));
  StudentGroup(get_student_endpoint(fork), 2).run_until_acknowledged(20);
  EXPECT_GT(
      run_json_command(add_directory({"replay", fork.at("id").dump()})).at("matched_hash_count"),
      0);

  expect_failure(run_command(add_directory({"arena", "delete", id})), "experiment_count=1");
  run_json_command(add_directory({"arena", "delete", id, "--delete-experiments"}));
  expect_failure(run_command(add_directory({"experiment", "show", source})), "does not exist");
  const Json imported = run_json_command(add_directory({"experiment", "import", path}));
  EXPECT_EQ(imported.at("name"), saved.at("name"));
  const std::string imported_source = imported.at("source");
  EXPECT_EQ(run_json_command(add_directory({"replay", imported_source})), replay);
  const Json imported_fork = run_json_command(add_directory({"arena", "fork", imported_source}));
  StudentGroup(get_student_endpoint(imported_fork), 1).run_until_acknowledged(5);
}

TEST_F(Up, TokenOfAnArenaIsListedAndRevocable) {
  const std::string id = start_up().at("arena_id").dump();
  const std::string token =
      run_json_command(add_directory({"token", "--role", "teacher", "--arena", id})).at("token");
  const Json links = run_json_command(add_directory({"arena", "list-links", id})).at("links");
  run_json_command(add_directory({"arena", "show", id, "--token", token}));
  run_json_command(add_directory({"arena", "revoke-link", id, links.back().at("id").dump()}));
  expect_failure(run_command(add_directory({"arena", "show", id, "--token", token})),
                 "was revoked");
}

TEST_F(Up, ExperimentsAreReadByTheirArenaAndChangedByItsTeachers) {
  const Json description = start_up();
  const std::string id = description.at("arena_id").dump();
  StudentGroup(get_student_endpoint(description), 1).run_until_acknowledged(20);
  const auto run_with_token = [&](const std::vector<std::string>& token_options,
                                  std::vector<std::string> arguments) {
    std::vector<std::string> token_command = add_directory({"token"});
    token_command.insert(token_command.end(), token_options.begin(), token_options.end());
    const std::string token = run_json_command(token_command).at("token");
    arguments.insert(arguments.end(), {"--url", description.at("url"), "--token", token, "--json"});
    return run_command(arguments);
  };
  const std::vector<std::string> teacher_link = {"--role", "teacher", "--arena", id};
  EXPECT_EQ(run_with_token(teacher_link, {"experiment", "save", id, "a"}).exit_cause,
            "exit code 0");
  expect_failure(run_with_token(teacher_link, {"experiment", "save", id, "a", "--first-tick", "2"}),
                 "conflict");
  const std::string source = id + ":1";
  expect_failure(run_with_token(teacher_link, {"experiment", "delete", source}),
                 "permission_denied");

  using Arguments = std::vector<std::string>;
  for (const Arguments& token_options :
       {Arguments{"--role", "teacher", "--subject", "bob"},
        Arguments{"--role", "teacher", "--arena", "990001", "--subject", "eve"},
        Arguments{"--role", "student", "--arena", "990001", "--subject", "eve"}}) {
    for (const Arguments& command :
         {Arguments{"experiment", "save", id, "b"}, Arguments{"experiment", "list", id},
          Arguments{"experiment", "show", source}, Arguments{"experiment", "delete", source},
          Arguments{"arena", "fork", source}}) {
      expect_failure(run_with_token(token_options, command), "permission_denied");
    }
  }
  for (const char* role : {"student", "spectator"}) {
    const Arguments link = {"--role", role, "--arena", id};
    for (const Arguments& command :
         {Arguments{"experiment", "list", id}, Arguments{"replay", source}}) {
      EXPECT_EQ(run_with_token(link, command).exit_cause, "exit code 0");
    }
    for (const Arguments& command :
         {Arguments{"experiment", "save", id, "b"}, Arguments{"experiment", "delete", source},
          Arguments{"replay", id}, Arguments{"arena", "fork", source}}) {
      expect_failure(run_with_token(link, command), "permission_denied");
    }
  }
  run_json_command(add_directory({"experiment", "delete", source}));
  expect_failure(run_command(add_directory({"experiment", "delete", source})),
                 "no experiment_id=1");
}

TEST_F(Up, TeacherCommandsReportTheirTickOrFailure) {
  const Json description = start_up();
  const std::string id = description.at("arena_id").dump();
  const auto step_command = add_directory({"arena", "step", id});
  expect_failure(run_command(step_command), "status=not_paused");
  const Json pause = run_json_command(add_directory({"arena", "pause", id}));
  EXPECT_GT(run_json_command(step_command).at("tick"), pause.at("tick"));
  run_json_command(add_directory({"arena", "resume", id}));
  expect_failure(run_command(step_command), "status=not_paused");
  expect_failure(run_command(add_directory({"arena", "remove-student", id, "7"})),
                 "participant_id=7");
  EXPECT_EQ(run_json_command(add_directory({"arena", "permissions", id, "--body-quota", "5"}))
                .at("status"),
            "applied");
  EXPECT_EQ(
      run_json_command(add_directory({"arena", "roster", id})).at("participants").at(0).at("role"),
      "teacher");
  StudentGroup(get_student_endpoint(description), 1).run_until_acknowledged(1);
  const auto get_student = [&] {
    return run_json_command(add_directory({"arena", "roster", id})).at("participants").back();
  };
  ASSERT_EQ(get_student().at("role"), "student");
  run_json_command(add_directory({"arena", "remove-student", id, get_student().at("id").dump()}));
  EXPECT_EQ(get_student().at("status"), "removed");
  run_json_command(add_directory({"arena", "links", id}));
  run_json_command(add_directory({"arena", "revoke-link", id, "2"}));
  EXPECT_EQ(run_json_command(add_directory({"arena", "list-links", id}))
                .at("links")
                .at(1)
                .at("is_revoked"),
            true);
  EXPECT_EQ(run_json_command(add_directory({"revoke", "ada"})).at("subject"), "ada");
}

TEST_F(Up, LinksHaveTheRequestedParticipantLimit) {
  const std::string id = start_up().at("arena_id").dump();
  const auto get_newest_limit = [&] {
    const Json links = run_json_command(add_directory({"arena", "list-links", id})).at("links");
    return links.back().at("participant_limit");
  };
  run_json_command(add_directory({"arena", "links", id}));
  EXPECT_EQ(get_newest_limit(), 300);
  run_json_command(add_directory({"arena", "links", id, "--participant-limit", "7"}));
  EXPECT_EQ(get_newest_limit(), 7);
  const CommandResult result =
      run_command(add_directory({"arena", "links", id, "--participant-limit", "1001"}));
  EXPECT_EQ(result.exit_cause, "exit code 2");
}

TEST_F(Up, TeacherTokenManagesOnlyItsOwnArenas) {
  const Json description = start_up();
  const std::string token =
      run_json_command(add_directory({"token", "--role", "teacher", "--subject", "ada"}))
          .at("token");
  const auto as_teacher = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--url", description.at("url"), "--token", token});
    return arguments;
  };
  const std::string scene_file = directory_.get_path() / "scene.json";
  std::ofstream(scene_file) << "{\r\n\"kind\": \"field\",\r\n\"bodys\": 5\r\n}";
  const auto create_command = as_teacher({"arena", "create", "Mine", "--scene", scene_file});
  expect_failure(run_command(create_command), "line 3");
  std::ofstream(scene_file) << R"({"kind": "field", "bodies": 5})";
  const std::string id = run_json_command(create_command).at("id").dump();

  EXPECT_EQ(run_json_command(as_teacher({"arena", "list"})).size(), 1);
  EXPECT_EQ(run_json_command(as_teacher({"arena", "links", id})).size(), 3);
  EXPECT_EQ(
      run_command(as_teacher({"arena", "delete", description.at("arena_id").dump()})).exit_cause,
      "exit code 1");
  run_json_command(as_teacher({"arena", "delete", id}));
  expect_failure(run_command(as_teacher({"arena", "show", id, "--json"})), "not_found");
}

}  // namespace
}  // namespace tickarena
