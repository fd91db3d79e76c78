#include "history/backup/backup_client.hpp"

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

namespace tickarena {
namespace {

constexpr int kRequestAttemptCountMax = 10;
constexpr Duration kRetryDelay = 500ms;
constexpr size_t kThreadCountMax = 8;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kNoQuorum || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kTimeout ||
         code == ErrorCode::kRateLimited;
}

}  // namespace

Result<Bytes> send_with_retries(ApiClient& client, const std::string& method,
                                const std::string& target, const Bytes& body) {
  for (int attempt = 1;; ++attempt) {
    Result<Bytes> response = client.send_request(method, target, body);
    if (response || !is_transient(response.error().code) || attempt == kRequestAttemptCountMax) {
      return response;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<std::vector<PartitionId>> list_partitions(ApiClient& client) {
  const Result<Bytes> response = send_with_retries(client, "GET", "/v1/cluster");
  TICKARENA_RETURN_IF_ERROR(response);
  const nlohmann::json cluster = nlohmann::json::parse(*response);
  std::vector<PartitionId> partition_ids;
  for (const nlohmann::json& partition : cluster.at("partitions")) {
    if (const PartitionId id{partition.at("id").get<uint32_t>()}; id != kControllerPartitionId) {
      partition_ids.push_back(id);
    }
  }
  if (partition_ids.empty()) {
    return make_error(ErrorCode::kUnavailable, "the gateway knows no partition yet");
  }
  return partition_ids;
}

Result<std::vector<pb::ArenaDescription>> list_stored_arenas(ApiClient& client) {
  const Result<std::vector<PartitionId>> partition_ids = list_partitions(client);
  TICKARENA_RETURN_IF_ERROR(partition_ids);
  std::vector<pb::ArenaDescription> arenas;
  for (const PartitionId partition_id : *partition_ids) {
    pb::ArenaList list;
    do {
      const Result<Bytes> response = send_with_retries(
          client, "GET",
          fmt::format("/v1/backup/arenas?partition_id={}&after={}", partition_id,
                      list.arenas().empty() ? 0 : list.arenas().rbegin()->arena_id()));
      TICKARENA_RETURN_IF_ERROR(response);
      if (!list.ParseFromString(*response)) {
        return make_error(ErrorCode::kMalformed, "the list of partition_id={} does not parse",
                          partition_id);
      }
      arenas.insert(arenas.end(), list.arenas().begin(), list.arenas().end());
    } while (list.has_more());
  }
  return arenas;
}

Result<void> run_in_parallel(const ApiEndpoint& endpoint, size_t item_count,
                             const std::function<Result<void>(ApiClient&, size_t)>& run_item) {
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  Result<void> first_failure;
  const auto run_items = [&](const std::unique_ptr<ApiClient>& client) -> Result<void> {
    for (size_t index = next_index++; index < item_count; index = next_index++) {
      TICKARENA_RETURN_IF_ERROR(run_item(*client, index));
    }
    return {};
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(item_count, kThreadCountMax)) {
    threads.emplace_back([&] {
      if (const Result<void> result = ApiClient::create(endpoint).and_then(run_items); !result) {
        next_index = item_count;
        const std::lock_guard lock(mutex);
        first_failure = first_failure ? result : first_failure;
      }
    });
  }
  threads.clear();
  return first_failure;
}

}  // namespace tickarena
