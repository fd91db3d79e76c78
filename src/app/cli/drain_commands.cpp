#include "app/cli/drain_commands.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "app/cli/table.hpp"

namespace tickarena::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kDrainPollInterval = 200ms;
/// Longer than the age of a load in the map, so that no result predates the command.
constexpr Duration kConfirmationDuration = 1s;

/// Polls `target` until `find_obstacle` has returned an empty string for kConfirmationDuration, and
/// returns the last response. A gateway that does not answer may be the node that restarts.
Result<Json> poll_until_clear(
    ApiClient& client, const std::string& target, uint32_t timeout_s,
    const std::function<Result<std::string>(const Json&)>& find_obstacle) {
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(timeout_s);
  Clock::time_point blocked_at = Clock::now();
  std::string printed_obstacle;
  for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
    Result<Json> response = request_json(client, "GET", target);
    if (!response && response.error().code != ErrorCode::kUnavailable &&
        response.error().code != ErrorCode::kNoQuorum &&
        response.error().code != ErrorCode::kTimeout &&
        response.error().code != ErrorCode::kIoError) {
      return response;
    }
    const Result<std::string> obstacle =
        response ? find_obstacle(*response) : response.error().message;
    TICKARENA_RETURN_IF_ERROR(obstacle);
    if (obstacle->empty()) {
      if (Clock::now() - blocked_at >= kConfirmationDuration) {
        return response;
      }
      continue;
    }
    blocked_at = Clock::now();
    if (blocked_at >= deadline) {
      return make_error(ErrorCode::kTimeout, "after timeout_s={}: {}", timeout_s, *obstacle);
    }
    if (std::exchange(printed_obstacle, *obstacle) != *obstacle) {
      fmt::print(stderr, "waiting: {}\n", *obstacle);
    }
  }
}

Result<std::string> find_drain_obstacle(const Json& drain) {
  if (drain.at("state") == "in_service") {
    return make_error(ErrorCode::kConflict, "the drain of node_id={} was cancelled",
                      drain.at("node_id").dump());
  }
  return drain.at("state") == "drained" ? ""
                                        : "remaining_count=" + drain.at("remaining_count").dump();
}

Result<std::string> find_redundancy_obstacle(const Json& redundancy) {
  const Json& problems = redundancy.at("problems");
  if (problems.size() > 1) {
    return fmt::format("{} (and {} more)", format_value(problems.front()), problems.size() - 1);
  }
  return problems.empty() ? "" : format_value(problems.front());
}

}  // namespace

Result<void> drain_node(ApiClient& client, const DrainOptions& options, bool prints_json) {
  const std::string target = fmt::format("/v1/nodes/{}/drain", options.node_id);
  const Result<Json> drain = request_json(client, options.cancels ? "DELETE" : "POST", target);
  if (!drain || options.cancels || options.returns_at_once) {
    return print_object(drain, prints_json);
  }
  return print_object(poll_until_clear(client, target, options.timeout_s, find_drain_obstacle),
                      prints_json);
}

Result<void> remove_node(ApiClient& client, uint32_t node_id, bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(request_json(client, "DELETE", fmt::format("/v1/nodes/{}", node_id)));
  return print_object(Json{{"node_id", node_id}, {"state", "removed"}}, prints_json);
}

Result<void> replace_controller(ApiClient& client, const DrainOptions& options, bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(
      request_json(client, "POST", fmt::format("/v1/nodes/{}/replace-controller", options.node_id),
                   Json{{"replacement_node_id", options.replacement_node_id}}));
  const auto get_host_ids = [](const Json& cluster) {
    return cluster.at("partitions").at(0).at("member_node_ids").get<std::vector<uint32_t>>();
  };
  const auto find_obstacle = [&](const Json& cluster) {
    const std::vector<uint32_t> host_ids = get_host_ids(cluster);
    return std::ranges::count(host_ids, options.node_id) > 0 ||
                   std::ranges::count(host_ids, options.replacement_node_id) == 0
               ? fmt::format("the controller's members are [{}]", fmt::join(host_ids, ", "))
               : "";
  };
  return print_object(poll_until_clear(client, "/v1/cluster", options.timeout_s, find_obstacle)
                          .map([&](const Json& cluster) {
                            return Json{{"controller_node_ids", get_host_ids(cluster)}};
                          }),
                      prints_json);
}

Result<void> wait_for_redundancy(ApiClient& client, uint32_t timeout_s, bool prints_json) {
  return print_object(
      poll_until_clear(client, "/v1/cluster/redundancy", timeout_s, find_redundancy_obstacle),
      prints_json);
}

}  // namespace tickarena::cli
