#include "app/cli/experiment_commands.hpp"

#include <random>

#include "app/cli/experiment_source.hpp"
#include "app/cli/table.hpp"

namespace tickarena::cli {
namespace {

constexpr int kSaveAttemptCountMax = 3;

std::string get_list_path(uint64_t arena_id) {
  return fmt::format("/v1/arenas/{}/experiments", arena_id);
}

Result<std::string> get_experiment_path(const std::string& id_text) {
  const std::optional<HistoryId> id = HistoryId::parse(id_text);
  if (!id || !id->experiment_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "experiment={} is not ARENA:EXPERIMENT, such as 10001:1", id_text);
  }
  return id->get_path();
}

}  // namespace

Json add_source(Json experiment) {
  experiment["source"] = experiment.at("arena_id").dump() + ":" + experiment.at("id").dump();
  return experiment;
}

Result<void> save_experiment(ApiClient& client, uint64_t arena_id,
                             const SaveExperimentOptions& options, bool prints_json) {
  std::random_device random_device;
  Json body = {{"name", options.name},
               {"idempotency_key", fmt::format("{}-{}", random_device(), random_device())}};
  if (options.first_tick) {
    body["first_tick"] = *options.first_tick;
  }
  if (options.last_tick) {
    body["last_tick"] = *options.last_tick;
  }
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<Json> saved = request_json(client, "POST", get_list_path(arena_id), body);
    if (saved || saved.error().code != ErrorCode::kTimeout ||
        attempt_count == kSaveAttemptCountMax) {
      return print_object(saved.map(add_source), prints_json);
    }
  }
}

Result<void> list_experiments(ApiClient& client, uint64_t arena_id, bool prints_json) {
  const Result<Json> list = request_json(client, "GET", get_list_path(arena_id));
  TICKARENA_RETURN_IF_ERROR(list);
  Json experiments = Json::array();
  for (const Json& experiment : list->at("experiments")) {
    experiments.push_back(add_source(experiment));
  }
  if (prints_json) {
    return print_object(experiments, prints_json);
  }
  print_table(experiments, {"source", "first_tick", "last_tick", "name"});
  return {};
}

Result<void> show_experiment(ApiClient& client, const std::string& id_text, bool prints_json) {
  const Result<std::string> path = get_experiment_path(id_text);
  TICKARENA_RETURN_IF_ERROR(path);
  return print_object(request_json(client, "GET", *path).map(add_source), prints_json);
}

Result<void> delete_experiment(ApiClient& client, const std::string& id_text, bool prints_json) {
  const Result<std::string> path = get_experiment_path(id_text);
  TICKARENA_RETURN_IF_ERROR(path);
  TICKARENA_RETURN_IF_ERROR(client.send_request("DELETE", *path));
  return print_object(Json{{"deleted_source", id_text}}, prints_json);
}

}  // namespace tickarena::cli
