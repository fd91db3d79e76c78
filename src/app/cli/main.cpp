#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include <functional>
#include <iostream>

#include "app/cli/access_commands.hpp"
#include "app/cli/admin_commands.hpp"
#include "app/cli/csv_command.hpp"
#include "app/cli/drain_commands.hpp"
#include "app/cli/experiment_commands.hpp"
#include "app/cli/init_command.hpp"
#include "app/cli/json_api.hpp"
#include "app/cli/key_commands.hpp"
#include "app/cli/log_commands.hpp"
#include "app/cli/log_export_command.hpp"
#include "app/cli/match_commands.hpp"
#include "app/cli/migrate_command.hpp"
#include "app/cli/node_command.hpp"
#include "app/cli/reload_command.hpp"
#include "app/cli/replay_command.hpp"
#include "app/cli/standard_streams.hpp"
#include "app/cli/status_command.hpp"
#include "app/cli/storage_commands.hpp"
#include "app/cli/table.hpp"
#include "app/cli/teacher_commands.hpp"
#include "app/cli/up_command.hpp"

namespace tickarena::cli {
namespace {

constexpr const char* kPartitionsHelp =
    "Least number of partitions: four per sequencer that the cluster may grow to";

constexpr int kExitCodeFailure = 1;
constexpr int kExitCodeUsage = 2;

/// Returns an error message, or an empty string. CLI11 alone reads 010 as 8, and an empty argument,
/// as from an unset shell variable, as 0 or as an absent value.
std::string normalize_integer(std::string& text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    return fmt::format("expected a number of decimal digits, not \"{}\"", text);
  }
  text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return {};
}

void require_decimal_integers(CLI::App& app) {
  for (std::vector<CLI::App*> commands{&app}; !commands.empty();) {
    CLI::App& command = *commands.back();
    commands.pop_back();
    std::ranges::copy(command.get_subcommands({}), std::back_inserter(commands));
    for (CLI::Option* option : command.get_options()) {
      if (const std::string type = option->get_type_name();
          option->get_expected_min() > 0 && (type.starts_with("UINT") || type.starts_with("INT"))) {
        option->transform(CLI::Validator(normalize_integer, ""));
      }
    }
  }
}

/// Declares the commands and holds the values of their options.
class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "tickarena " TICKARENA_VERSION);
    app_.require_subcommand(0, 1);
    app_.footer("Start with `tickarena up`. Each command has its own --help.");
    add_up_command();
    add_node_command();
    add_status_command();
    add_drain_commands();
    add_arena_commands();
    add_match_commands();
    add_experiment_commands();
    add_token_command();
    add_key_commands();
    add_replay_command();
    add_log_commands();
    add_backup_commands();
    add_migrate_command();
    add_checkpoint_commands();
    add_init_command();
    add_certificate_command();
    require_decimal_integers(app_);
  }

  int run(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      if (app_.exit(error) != 0) {
        return kExitCodeUsage;
      }
      action_ = [] { return Result<void>(); };
    }
    if (!action_) {
      fmt::print(stderr, "{}", app_.help());
      return kExitCodeUsage;
    }
    apply_environment(connection_);
    const Result<void> result = run_action().and_then(flush_standard_output);
    if (result) {
      return 0;
    }
    std::fflush(stdout);
    if (prints_json_) {
      const Json error = {{"code", get_error_name(result.error().code)},
                          {"message", result.error().message}};
      std::cerr << Json{{"error", error}}.dump(-1, ' ', false, Json::error_handler_t::replace)
                << '\n';
    } else {
      std::cerr << "tickarena: " << result.error().message << '\n';
    }
    return kExitCodeFailure;
  }

 private:
  using Action = std::function<Result<void>()>;

  Result<void> run_action() {
    try {
      return action_();
    } catch (const Json::exception& error) {
      // Input that is not UTF-8, or a response without a documented field.
      return make_error(ErrorCode::kMalformed, "{}", error.what());
    } catch (const std::system_error& error) {
      // fmt::print() throws this if it cannot write.
      return make_error(ErrorCode::kIoError, "{}", error.what());
    }
  }

  CLI::App& add_command(CLI::App& parent, const char* name, const char* summary, Action action) {
    return *parent.add_subcommand(name, summary)->callback([this, action = std::move(action)] {
      action_ = action;
    });
  }

  CLI::App& add_client_command(CLI::App& parent, const char* name, const char* summary,
                               Action action) {
    CLI::App& command = add_command(parent, name, summary, std::move(action));
    add_json_flag(command);
    const auto add_option = [&](const char* option_name, std::string& value, const char* help) {
      // An unset shell variable must not select the default cluster or role.
      const auto check_value = [](const std::string& text) {
        return text.empty() ? "the value is empty" : "";
      };
      return command.add_option(option_name, value, help)->group("Cluster")->check(check_value);
    };
    CLI::Option* directory =
        add_option("--data-directory", connection_.data_directory,
                   "Act as admin of the `tickarena up` cluster in this directory")
            ->default_str(kDefaultDataDirectory);
    add_option("--config", connection_.config_file, "Act as admin, with a gateway's configuration")
        ->excludes(directory);
    add_option("--url", connection_.url, "Base URL of a gateway; default: TICKARENA_URL");
    add_option("--token", connection_.token, "Admin or teacher token; default: TICKARENA_TOKEN");
    add_option("--ca-file", connection_.trusted_certificate_file, "PEM certificates to trust");
    return command;
  }

  CLI::App& add_api_command(CLI::App& parent, const char* name, const char* summary,
                            std::function<Result<void>(ApiClient&)> action) {
    return add_client_command(parent, name, summary, [this, action = std::move(action)] {
      return connect_to_cluster(connection_).and_then([&](const auto& client) {
        return action(*client);
      });
    });
  }

  CLI::App& add_arena_command(CLI::App& parent, const char* name, const char* summary,
                              std::function<Result<void>(ApiClient&)> action) {
    CLI::App& command = add_api_command(parent, name, summary, std::move(action));
    command.add_option("arena_id", arena_id_, "As shown by `arena list`")->required();
    return command;
  }

  CLI::App& add_source_command(CLI::App& parent, const char* name, const char* summary,
                               std::function<Result<void>(const ExperimentSource&)> action) {
    CLI::App& command =
        add_client_command(parent, name, summary, [this, action = std::move(action)] {
          return ExperimentSource::open(connection_, source_).and_then(action);
        });
    command
        .add_option("source", source_,
                    "An arena (10001), an experiment (10001:1) or an exported file")
        ->required();
    return command;
  }

  void add_export_command(CLI::App& parent) {
    add_source_command(
        parent, "export", "Write one self-contained file that `replay` verifies",
        [this](const auto& source) { return export_experiment(source, path_, prints_json_); })
        .add_option("file", path_, "Output file")
        ->required();
  }

  void add_json_flag(CLI::App& command) {
    command.add_flag("--json", prints_json_, "Print the result, or the error, as one JSON line");
  }

  void add_ttl_option(CLI::App& command) {
    command.add_option("--ttl-s", links_.ttl_s, "Seconds until the tokens expire")
        ->check(CLI::Range(1, 365 * 86'400))
        ->capture_default_str();
  }

  void add_link_options(CLI::App& command) {
    add_ttl_option(command);
    command.add_option("--participant-limit", links_.participant_limit, "Participants per link")
        ->check(CLI::Range(1, 1'000))
        ->capture_default_str();
  }

  void add_up_command() {
    CLI::App& command =
        add_command(app_, "up", "Run a cluster on this machine and print links to a demo arena",
                    [this] { return run_up(up_, prints_json_); });
    command.option_defaults()->always_capture_default();
    command
        .add_option("--data-directory", up_.data_directory,
                    "Directory for keys, arenas and logs; reused by the next start")
        ->type_name("DIR")
        ->default_str(kDefaultDataDirectory);
    command.add_option("--port", up_.port, "Port of the web app and API; 0 picks a free one");
    command.add_option("--sequencers", up_.sequencer_count, "Sequencer processes, at least 3");
    command.add_option("--simulators", up_.simulator_count, "Simulator processes, at least 2");
    command.add_option("--gateways", up_.gateway_count, "Gateway processes");
    command.add_option("--routers", up_.router_count, "Router processes");
    command.add_option("--partitions", up_.partition_count_min, kPartitionsHelp);
    add_json_flag(command);
  }

  void add_node_command() {
    CLI::App& command = add_command(app_, "node", "Run one node of a cluster", [this] {
      return is_check_only_ ? check_node_config(config_file_) : run_node(config_file_);
    });
    command.add_option("--config", config_file_, "TOML file; see docs/configuration.md")
        ->required();
    command.add_flag("--check", is_check_only_, "Only validate the configuration and its files");
    add_command(app_, "reload",
                "Have a node on this host read its certificates and token keys again",
                [this] { return reload_node(process_id_); })
        .add_option("process_id", process_id_, "Of the node")
        ->required()
        ->check(CLI::PositiveNumber);
  }

  void add_arena_commands() {
    CLI::App& arena = *app_.add_subcommand("arena", "Create, inspect, share and control arenas");
    arena.require_subcommand(1);
    CLI::App& create = add_api_command(
        arena, "create", "Create an arena and print its links",
        [this](ApiClient& client) { return create_arena(client, create_, links_, prints_json_); });
    create.add_option("name", create_.name, "Name that participants see")->required();
    CLI::Option* scene = create.add_option("--scene", create_.scene_file, "Scene file (JSON)");
    create.add_option("--template", create_.template_name, "Scene kind; see docs/scenes.md")
        ->capture_default_str()
        ->excludes(scene);
    create.add_option("--bodies", create_.body_count, "Bodies in the template")->excludes(scene);
    add_link_options(create);
    add_api_command(arena, "list", "List arenas",
                    [this](ApiClient& client) { return list_arenas(client, prints_json_); });

    add_arena_command(arena, "show", "Show an arena's state, log members and replicas",
                      [this](auto& client) { return show_arena(client, arena_id_, prints_json_); });
    add_link_options(add_arena_command(
        arena, "links", "Print new teacher, student and spectator links",
        [this](auto& client) { return create_links(client, arena_id_, links_, prints_json_); }));
    add_export_command(arena);
    CLI::App& fork = add_source_command(
        arena, "fork", "Create an arena from the state at a verified tick, and print its links",
        [this](const ExperimentSource& source) {
          return connect_to_cluster(connection_).and_then([&](const auto& client) {
            return fork_arena(*client, source, fork_, links_, prints_json_);
          });
        });
    fork.add_option("name", fork_.name, "Name of the new arena; default: that of the source");
    fork.add_option("--tick", fork_.tick, "Default: the last tick, once it is verified");
    add_link_options(fork);
    add_arena_command(arena, "keep-running", "Keep an arena running while it has no clients",
                      [this](auto& client) {
                        return set_keep_running(client, arena_id_, !allows_hibernation_,
                                                prints_json_);
                      })
        .add_flag("--off", allows_hibernation_, "Let it hibernate again");
    add_arena_command(arena, "delete", "Delete an arena and its history, irreversibly",
                      [this](auto& client) {
                        return delete_arena(client, arena_id_, deletes_experiments_, prints_json_);
                      })
        .add_flag("--delete-experiments", deletes_experiments_,
                  "Also delete its saved experiments");
    CLI::App& log =
        add_source_command(arena, "log", "Print each tick's hash and commands as a JSON line",
                           [this](const auto& source) { return dump_ticks(source, storage_); });
    log.add_option("--first-tick", storage_.first_tick);
    log.add_option("--last-tick", storage_.last_tick);
    add_teacher_commands(arena);
  }

  void add_teacher_commands(CLI::App& arena) {
    using Entry = std::tuple<const char*, const char*, world::Command>;
    for (const auto& [name, summary, command] : std::initializer_list<Entry>{
             {"pause", "Hold every body still; ticks continue", world::SetPausedCommand{true}},
             {"resume", "Continue a paused world", world::SetPausedCommand{false}},
             {"step", "Step a paused world once", world::SingleStepCommand{}},
             {"reset", "Restore the scene", world::ResetCommand{}},
             {"lock", "Stop students from spawning", world::SetSpawnLockedCommand{true}},
             {"unlock", "Let students spawn again", world::SetSpawnLockedCommand{false}}}) {
      add_arena_command(arena, name, summary, [this, command = command](ApiClient& client) {
        return send_teacher_command(client, arena_id_, command, prints_json_);
      });
    }
    add_permissions_command(arena);
    add_access_commands(arena);
  }

  void add_permissions_command(CLI::App& arena) {
    CLI::App& command = add_arena_command(
        arena, "permissions", "Change what students may do; an omitted option keeps its value",
        [this](ApiClient& client) {
          return send_teacher_command(client, arena_id_, permissions_, prints_json_);
        });
    const auto add_permission = [&](const char* names, std::optional<bool>& value,
                                    const char* description) {
      command.add_flag_function(names, [&value](int64_t count) { value = count > 0; }, description);
    };
    add_permission("--move-unowned,!--no-move-unowned", permissions_.can_move_unowned,
                   "Allow pushing and linking the bodies of the scene");
    add_permission("--move-others,!--no-move-others", permissions_.can_move_others,
                   "Allow pushing, driving and linking other participants' bodies");
    add_permission("--remove-others,!--no-remove-others", permissions_.can_remove_others,
                   "Allow removing any body or joint except a rover");
    add_permission("--drive-only,!--no-drive-only", permissions_.is_drive_only,
                   "Allow only driving one's own rover and returning it to its start");
    command.add_option("--body-quota", permissions_.body_quota, "Bodies per student");
    command.add_option("--joint-quota", permissions_.joint_quota, "Joints per student");
  }

  void add_access_commands(CLI::App& arena) {
    add_arena_command(arena, "roster", "List who is live, stale or offline", [this](auto& client) {
      return show_roster(client, arena_id_, prints_json_);
    });
    add_arena_command(arena, "list-links", "List share links and how many have joined with each",
                      [this](auto& client) { return list_links(client, arena_id_, prints_json_); });
    CLI::App& revoke = add_arena_command(
        arena, "revoke-link", "Revoke a link and disconnect all who joined with it",
        [this](auto& client) {
          return revoke_link(client, arena_id_, link_id_, removes_objects_, prints_json_);
        });
    revoke.add_option("link_id", link_id_, "From list-links")->required();
    revoke.add_flag("--remove-objects", removes_objects_, "Also remove their rovers and objects");
    add_arena_command(arena, "remove-student",
                      "Disconnect a student for good, and remove their rover and objects",
                      [this](auto& client) {
                        return remove_student(client, arena_id_, participant_id_, prints_json_);
                      })
        .add_option("participant_id", participant_id_, "From roster; the number on the rover")
        ->required();
    CLI::App& revoke_account = add_api_command(
        app_, "revoke", "Revoke a subject's present tokens, and the links made with them",
        [this](ApiClient& client) {
          return revoke_subject(client, revokes_token_ ? "token" : "subject", revoked_value_,
                                prints_json_);
        });
    revoke_account.add_option("subject", revoked_value_, "A teacher account, for example")
        ->required();
    revoke_account.add_flag("--by-token", revokes_token_, "The argument is a token, not a subject");
  }

  /// Adds an option whose value becomes the field `pointer` of `request_body_`.
  template <typename Value>
  CLI::Option* add_field_option(CLI::App& command, const char* name, const char* pointer,
                                const char* help) {
    return command.add_option_function<Value>(
        name,
        [this, pointer](const Value& value) { request_body_[Json::json_pointer(pointer)] = value; },
        help);
  }

  void add_match_commands() {
    CLI::App& match = *app_.add_subcommand("match", "Run the rounds of an arena that has a match");
    match.require_subcommand(1);
    const auto add_request = [&](const char* name, const char* summary, const char* path,
                                 const Json& fields) -> CLI::App& {
      return add_arena_command(match, name, summary, [=, this](ApiClient& client) {
        request_body_.update(fields);
        return post_match_request(client, arena_id_, path, request_body_, prints_json_);
      });
    };
    add_request("start", "Restore the scene and start a round", "actions",
                {{"action", "start_round"}});
    add_request("end", "End the running round", "actions", {{"action", "end_round"}});
    CLI::App& adjust =
        add_request("adjust", "Correct a score", "actions", {{"action", "adjust_score"}});
    add_field_option<uint32_t>(adjust, "--participant", "/participant_id",
                               "From `arena roster`, or an inherited_id from `match results`");
    add_field_option<std::string>(adjust, "--team", "/team", "Instead of --participant");
    add_field_option<std::string>(adjust, "--counter", "/counter", "Default: the first");
    add_field_option<uint32_t>(adjust, "--round", "/round", "Default: the latest");
    adjust
        .add_option_function<uint32_t>(
            "--subtract", [this](uint32_t amount) { request_body_["amount"] = -int64_t{amount}; },
            "Points")
        ->excludes(add_field_option<uint32_t>(adjust, "--add", "/amount", "Points"));
    CLI::App& link = add_request("link", "Print a team's student link", "links",
                                 {{"role", "student"}, {"participant_limit", 1000}});
    CLI::App& team = add_request("set-team", "Move a student to another team, in the lobby",
                                 "actions", {{"action", "set_team"}});
    add_field_option<uint32_t>(team, "participant_id", "/participant_id", "From `arena roster`")
        ->required();
    for (CLI::App* command : {&link, &team}) {
      add_field_option<std::string>(*command, "team", "/team", "As in the scene")->required();
    }
    CLI::App& approve =
        add_request("approve-name", "Show a name to spectators", "names", Json::object());
    add_field_option<uint32_t>(approve, "participant_id", "/names/0/id", "From `arena roster`")
        ->required();
    add_field_option<std::string>(approve, "name", "/names/0/name", "Empty withdraws it")
        ->required();
    add_arena_command(
        match, "results", "Print the ranking of each round",
        [this](auto& client) { return show_results(client, arena_id_, prints_csv_, prints_json_); })
        .add_flag("--csv", prints_csv_, "Print CSV")
        ->excludes("--json");
  }

  void add_token_command() {
    CLI::App& command = add_client_command(app_, "token", "Sign a token", [this] {
      return create_token(connection_, token_, links_.ttl_s, prints_json_);
    });
    command.add_option("--role", token_.role)
        ->required()
        ->check(CLI::IsMember({"admin", "teacher", "student", "spectator"}));
    command.add_option("--arena", token_.arena_id, "The only arena that the token opens");
    command.add_option("--subject", token_.subject, "Identity; required without --arena");
    add_ttl_option(command);
  }

  void add_experiment_commands() {
    CLI::App& experiment =
        *app_.add_subcommand("experiment", "Save, export and import tick ranges");
    experiment.require_subcommand(1);
    CLI::App& save = add_arena_command(
        experiment, "save", "Save a range of verified ticks under a name",
        [this](auto& client) { return save_experiment(client, arena_id_, save_, prints_json_); });
    save.add_option("name", save_.name, "Unique in the arena")->required();
    save.add_option("--first-tick", save_.first_tick, "Default: the oldest stored tick");
    save.add_option("--last-tick", save_.last_tick, "Default: the newest verified tick");
    add_arena_command(experiment, "list", "List an arena's experiments", [this](auto& client) {
      return list_experiments(client, arena_id_, prints_json_);
    });
    for (CLI::App* command :
         {&add_api_command(
              experiment, "show", "Show an experiment",
              [this](auto& client) { return show_experiment(client, source_, prints_json_); }),
          &add_api_command(
              experiment, "delete", "Delete an experiment; the arena keeps its history",
              [this](auto& client) { return delete_experiment(client, source_, prints_json_); })}) {
      command->add_option("experiment", source_, "ARENA:EXPERIMENT, such as 10001:1")->required();
    }
    add_export_command(experiment);
    add_api_command(experiment, "import", "Verify an exported file and store it as an experiment",
                    [this](auto& client) { return import_experiment(client, path_, prints_json_); })
        .add_option("file", path_, "An exported file")
        ->required();
    add_csv_command(experiment);
  }

  void add_csv_command(CLI::App& parent) {
    CLI::App& command = add_source_command(
        parent, "csv", "Write exact positions and velocities in SI units",
        [this](const auto& source) { return export_csv(source, csv_, path_, prints_json_); });
    command.add_option("file", path_, "Output file")->required();
    command
        .add_option("--bodies", csv_.body_ids,
                    "Body ids, such as 3,7; default: all but static ones")
        ->delimiter(',')
        ->allow_extra_args(false);
    command.add_option("--first-tick", csv_.first_tick, "Default: the source's first tick");
    command.add_option("--last-tick", csv_.last_tick, "Default: the source's last verified tick");
    command.add_option("--interval-ticks", csv_.interval_ticks, "Distance between sampled ticks")
        ->check(CLI::Range(1, INT32_MAX))
        ->capture_default_str();
  }

  void add_replay_command() {
    add_source_command(
        app_, "replay", "Re-run a log and compare every hash with the one verified live",
        [this](const auto& source) { return verify_experiment(source, prints_json_); });
  }

  void add_log_commands() {
    CLI::App& log = *app_.add_subcommand("log", "Inspect or rescue the logs of one sequencer");
    log.require_subcommand(1);
    const auto add_log_command = [&](const char* name, const char* summary,
                                     Action action) -> CLI::App& {
      CLI::App& command = add_command(log, name, summary, std::move(action));
      command.add_option("--config", config_file_, "The running sequencer's configuration")
          ->required();
      add_json_flag(command);
      return command;
    };
    add_log_command("status", "Show each partition's state on the sequencer, and what it waits for",
                    [this] { return show_log_status(config_file_, prints_json_); });
    CLI::App& dump = add_command(log, "dump", "Print a stopped sequencer's logs as JSON lines",
                                 [this] { return dump_data_directory(storage_); });
    dump.add_option("directory", storage_.directory, "The sequencer's data directory")->required();
    dump.add_option("--partition", storage_.partition_id, "Default: all");
    CLI::App& export_log =
        add_command(log, "export", "Write the arenas of a stopped or quarantined log into a backup",
                    [this] { return run_log_export(storage_, path_, config_file_, prints_json_); });
    export_log
        .add_option("directory", storage_.directory,
                    "A data directory, or its quarantine/lost-PARTITION-N")
        ->required();
    export_log.add_option("backup", path_, "An empty directory, for `restore`")->required();
    export_log.add_option("--partition", storage_.partition_id, "Default: all");
    export_log.add_option("--config", config_file_, "A sequencer's file, for its object store");
    add_json_flag(export_log);
    CLI::App& declare = add_log_command(
        "declare-lost", "Resume partitions whose recovery waits for lost sequencers; may lose data",
        [this] { return declare_lost(config_file_, recovery_, prints_json_); });
    declare.add_option("nodes", recovery_.lost_node_ids, "Ids of the lost sequencers")
        ->required()
        ->delimiter(',');
    declare.add_flag("--accept-data-loss", recovery_.accepts_data_loss,
                     "Without this flag, only report the effect and the risk");
    CLI::App& recover = add_log_command(
        "force-recovery", "Continue partitions whose majority is lost for good; may lose data",
        [this] { return force_recovery(config_file_, recovery_, prints_json_); });
    recover.add_option("--partition", recovery_.partition_id, "Default: all without a leader");
    recover.add_flag("--accept-data-loss", recovery_.accepts_data_loss,
                     "Without this flag, only report what may be lost");
  }

  void add_key_commands() {
    CLI::App& key = *app_.add_subcommand("key", "Manage token keys and sign-in keys");
    key.require_subcommand(1);
    const auto add_key_command = [&](const char* name, const char* summary,
                                     Action action) -> CLI::App& {
      CLI::App& command = add_command(key, name, summary, std::move(action));
      CLI::Option* directory = command
                                   .add_option("--data-directory", key_.data_directory,
                                               "The directory of `tickarena up`")
                                   ->capture_default_str();
      command.add_option("--config", key_.config_file, "A running sequencer's configuration")
          ->check(CLI::ExistingFile)
          ->excludes(directory);
      add_json_flag(command);
      return command;
    };
    const auto add_change_command = [&](const char* name, const char* summary,
                                        pb::KeyAction action) -> CLI::App& {
      CLI::App& command = add_key_command(
          name, summary, [this, action] { return change_key(key_, action, prints_json_); });
      command.add_option("fingerprint", key_.fingerprint, "As in `tickarena key list`")->required();
      return command;
    };
    add_key_command("list", "Show each key's state, and the nodes that have or lack it",
                    [this] { return list_keys(key_, prints_json_); });
    add_change_command("enable", "Accept a new or disabled key, once every running node has it",
                       pb::KEY_ACTION_ENABLE);
    add_change_command("disable", "Refuse a key's tokens until it is enabled again",
                       pb::KEY_ACTION_DISABLE);
    add_change_command("delete", "Refuse a key's tokens for good", pb::KEY_ACTION_DELETE)
        .add_flag("--yes", key_.is_confirmed, "Confirm that the deletion cannot be undone");
    CLI::App& fingerprint =
        add_command(key, "fingerprint", "Print the fingerprint of each key in a file",
                    [this] { return print_fingerprints(path_, prints_json_); });
    fingerprint.add_option("file", path_, "Token keys, or PEM sign-in keys")->required();
    add_json_flag(fingerprint);
  }

  void add_drain_commands() {
    CLI::App& drain = add_api_command(
        app_, "drain", "Move all work off a node, and wait until it is empty",
        [this](ApiClient& client) { return drain_node(client, drain_, prints_json_); });
    drain.add_flag("--undo", drain_.cancels, "Return the node to service");
    drain.add_flag("--no-wait", drain_.returns_at_once, "Only start the drain");
    CLI::App& remove = add_api_command(
        app_, "remove", "Remove a drained and stopped node from the cluster",
        [this](ApiClient& client) { return remove_node(client, drain_.node_id, prints_json_); });
    CLI::App& replace = add_api_command(
        app_, "replace-controller", "Move a node's member of the controller to another sequencer",
        [this](ApiClient& client) { return replace_controller(client, drain_, prints_json_); });
    CLI::App& wait = add_api_command(
        app_, "wait", "Wait for full redundancy, as between the steps of a rolling restart",
        [this](ApiClient& client) {
          return wait_for_redundancy(client, drain_.timeout_s, prints_json_);
        });
    add_api_command(
        app_, "finalize-upgrade",
        "Enable the formats of the release that all nodes run; older ones are then refused",
        [this](ApiClient& client) {
          return print_object(request_json(client, "POST", "/v1/cluster/finalize-upgrade"),
                              prints_json_);
        });
    for (CLI::App* command : {&drain, &remove, &replace}) {
      command->add_option("node", drain_.node_id, "Node id, as in `tickarena status`")->required();
    }
    replace.add_option("replacement", drain_.replacement_node_id, "Id of a running sequencer")
        ->required();
    for (CLI::App* command : {&drain, &replace, &wait}) {
      command->add_option("--timeout-s", drain_.timeout_s, "Fail after this many seconds")
          ->capture_default_str();
    }
  }

  void add_backup_commands() {
    CLI::App& backup = add_api_command(
        app_, "backup", "Copy a running cluster's arenas to a directory, or update that copy",
        [this](ApiClient& client) { return run_backup(client, storage_, prints_json_); });
    backup.add_option("directory", storage_.directory, "Empty, or an earlier backup")->required();
    backup.add_flag("--verify", storage_.verifies, "Reread earlier files, and repair damaged ones");
    backup
        .add_option("--keep-deleted-days", storage_.keep_deleted_days,
                    "Days until the copy of a deleted arena is erased")
        ->capture_default_str();
    CLI::App& restore =
        add_api_command(app_, "restore", "Create the arenas of a backup in an empty cluster",
                        [this](ApiClient& client) { return restore_backup(client); });
    restore.add_option("directory", storage_.directory, "Written by `backup`")->required();
    restore.add_flag("--merge", storage_.merges, "Accept a cluster that has other arenas");
    restore.add_flag("--attest-complete", storage_.is_attested_complete,
                     "State that a backup of release 0.1.0 or 0.2.0 is whole and unchanged");
    restore
        .add_option("--origin", storage_.origin,
                    "Whose arena ids of those releases these are; another cluster's are replaced")
        ->check(CLI::IsMember({"this-cluster", "other-cluster"}));
    restore
        .add_option("--arena", storage_.arena_ids,
                    "Restore only this arena, even a deleted one; may be repeated")
        ->allow_extra_args(false)
        ->delimiter(',');
  }

  /// A backup may revoke kAdminSubject until a time that this host's clock has not reached.
  Result<void> restore_backup(ApiClient& client) {
    Result<void> result = run_restore(client, storage_, prints_json_);
    if (result || result.error().code != ErrorCode::kTokenRevoked || !connection_.token.empty()) {
      return result;
    }
    connection_.admin_subject = "admin-restore";
    return connect_to_cluster(connection_).and_then([&](const auto& new_client) {
      return run_restore(*new_client, storage_, prints_json_);
    });
  }

  void add_migrate_command() {
    CLI::App& command = add_command(
        app_, "migrate", "Prepare stopped sequencers' data of an earlier release for this one",
        [this] { return run_migrate(migrate_, prints_json_); });
    command
        .add_option("--config", migrate_.config_files,
                    "The configuration of each sequencer on this host")
        ->required();
    command.add_option("--inventory", migrate_.inventory_files,
                       "The inventory files of the other hosts");
    command
        .add_option("--missing-node", migrate_.missing_node_ids,
                    "Sequencers that will start on an empty directory")
        ->delimiter(',');
    command.add_flag("--attest-blobs", migrate_.are_blobs_attested,
                     "Repair lost blobs from copies whose origin is unproven");
    command.add_option("--confirm", migrate_.confirmation_code,
                       "The printed code; without it, only report the plan and the risk");
    command
        .add_option("--write-inventory", migrate_.inventory_directory,
                    "Only write this host's inventory files into this directory")
        ->excludes("--inventory", "--missing-node", "--attest-blobs", "--confirm");
    add_json_flag(command);
  }

  void add_checkpoint_commands() {
    CLI::App& checkpoint = *app_.add_subcommand("checkpoint", "Save and compare world states");
    checkpoint.require_subcommand(1);
    CLI::App& save = add_source_command(
        checkpoint, "save", "Write the state after a verified tick",
        [this](const auto& source) { return save_checkpoint(source, storage_, prints_json_); });
    save.add_option("file", storage_.first_file, "Output file")->required();
    save.add_option("--tick", storage_.last_tick, "Default: the last verified tick");
    CLI::App& compare =
        add_command(checkpoint, "compare", "Fail, naming the first difference, unless equal",
                    [this] { return compare_checkpoints(storage_, prints_json_); });
    compare.add_option("first", storage_.first_file, "From `save`, a data directory or a backup")
        ->required();
    compare.add_option("second", storage_.second_file)->required();
    add_json_flag(compare);
  }

  void add_init_command() {
    CLI::App& command = add_command(
        app_, "init", "Generate keys, certificates and configurations for a list of hosts",
        [this] { return initialize_cluster(init_, prints_json_); });
    command.add_option("hosts", init_.hosts, "Names or IP addresses; each runs all four roles");
    command
        .add_option("--output-directory", init_.output_directory,
                    "Must not exist, unless with --add")
        ->required();
    for (const NodeRole role : kNodeRoles) {
      command
          .add_option(fmt::format("--{}s", get_role_name(role)), init_.role_hosts[role],
                      "Comma-separated hosts that run this role instead")
          ->delimiter(',')
          ->allow_extra_args(false);
    }
    command.option_defaults()->always_capture_default();
    command
        .add_option("--replication-factor", init_.replication_factor,
                    "Members of each partition and of the controller; default: 5 from five "
                    "sequencers on, else 3")
        ->check(CLI::IsMember({3, 5}));
    command.add_option("--partitions", init_.partition_count_min, kPartitionsHelp);
    command.add_option("--state-directory", init_.state_directory,
                       "Parent of each sequencer's data directory, on its host");
    command
        .add_option("--peer-port", init_.peer_port, "First of four ports for links between nodes")
        ->check(CLI::Range(1, 65'532));
    command.add_option("--metrics-port", init_.metrics_port, "First of four ports for metrics")
        ->check(CLI::Range(1, 65'532));
    command.add_flag(
        "--metrics-trusted-network", init_.is_metrics_network_trusted,
        "Serve metrics on each host's address instead of loopback, without authentication");
    command.add_option("--gateway-port", init_.gateway_port, "Port of the web app and API");
    CLI::Option* domain = command.add_option(
        "--domain", init_.domain, "NAME[:PORT]; clients need only port 443 of NAME and *.NAME");
    command
        .add_option("--proxy-address", init_.proxy_address,
                    "HOST[:PORT] of a proxy through which all clients connect")
        ->excludes(domain);
    command.add_option("--router-port", init_.router_port, "Port of the view WebSocket");
    CLI::Option* adds_nodes =
        command.add_flag("--add", init_.adds_nodes,
                         "Add the nodes to the cluster in --output-directory, with its settings");
    for (const char* name : {"--partitions", "--state-directory", "--peer-port", "--metrics-port",
                             "--metrics-trusted-network", "--gateway-port", "--router-port",
                             "--domain", "--proxy-address", "--replication-factor"}) {
      adds_nodes->excludes(name);
    }
    add_json_flag(command);
  }

  void add_status_command() {
    CLI::App& command = add_api_command(
        app_, "status", "Show the nodes, partitions and redundancy, or one arena",
        [this](ApiClient& client) {
          return status_arena_id_
                     ? show_arena_status(client, connection_, *status_arena_id_, prints_json_)
                     : show_cluster_status(client, connection_, prints_json_);
        });
    command.add_option("arena", status_arena_id_, "Show where this arena runs, and its problems");
  }

  void add_certificate_command() {
    CLI::App& command =
        add_command(app_, "certificate", "Issue a key and certificate for one node",
                    [this] { return issue_certificate(certificate_, prints_json_); });
    command
        .add_option("--ca-directory", certificate_.ca_directory, "The output directory of `init`")
        ->required();
    command.add_option("--node", certificate_.node_id.value, "The node's id")->required();
    command
        .add_option("--output-prefix", certificate_.output_prefix,
                    "Writes PREFIX.crt and PREFIX.key, which must not exist")
        ->required();
    add_json_flag(command);
  }

  CLI::App app_{"Shared physics arenas on a replicated, deterministic simulation.", "tickarena"};
  Action action_;
  bool prints_json_ = false;
  bool prints_csv_ = false;
  Json request_body_ = Json::object();
  ConnectionOptions connection_;
  LocalClusterOptions up_{.data_directory = kDefaultDataDirectory, .port = 8080};
  std::string config_file_;
  pid_t process_id_ = 0;
  bool is_check_only_ = false;
  CreateArenaOptions create_;
  TokenOptions token_;
  KeyOptions key_;
  DrainOptions drain_;
  RecoveryOptions recovery_;
  InitOptions init_;
  std::optional<uint64_t> status_arena_id_;
  CertificateOptions certificate_;
  world::ChangePermissionsCommand permissions_;
  uint32_t participant_id_ = 0;
  uint64_t link_id_ = 0;
  bool removes_objects_ = false;
  std::string revoked_value_;
  bool revokes_token_ = false;
  uint64_t arena_id_ = 0;
  LinkOptions links_;
  std::string path_;
  std::string source_;
  bool deletes_experiments_ = false;
  bool allows_hibernation_ = false;
  SaveExperimentOptions save_;
  ForkOptions fork_;
  CsvOptions csv_;
  StorageOptions storage_;
  MigrateOptions migrate_;
};

}  // namespace
}  // namespace tickarena::cli

int main(int argument_count, char** arguments) {
  tickarena::cli::reserve_standard_descriptors();
  // The library's default logger writes to standard output, which carries the command's result.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tickarena"));
  return tickarena::cli::CommandLine().run(argument_count, arguments);
}
