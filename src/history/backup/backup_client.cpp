#include "history/backup/backup_client.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "net/api_message.hpp"

namespace tickarena {
namespace {

constexpr Duration kRequestTimeout = 30s;
/// The timeout also covers a request's body at this rate, since the threads share one link.
constexpr size_t kUploadBytesPerSecondMin = 16 << 10;
constexpr Duration kRetryDelay = 500ms;
/// Each thread mostly waits for a commit, a sync or the object store.
constexpr size_t kThreadCountMin = 8;
constexpr size_t kThreadCountMax = 48;
/// Creating a thread's client takes about 60 ms of CPU time, which a small backup would not regain.
constexpr size_t kArenasPerThread = 128;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kNoQuorum || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kTimeout ||
         code == ErrorCode::kRateLimited;
}

std::string format_position(const pb::LineagePosition& position) {
  return fmt::format("leadership_id={}&log_index={}", position.leadership_id(),
                     position.log_index());
}

Result<void> add_partition_arenas(ApiClient& client, PartitionId partition_id,
                                  const pb::LineagePosition& position, ClusterListing& listing) {
  pb::ArenaList list;
  do {
    const Result<Bytes> response = send_with_retries(
        client, "GET",
        fmt::format("/v1/backup/arenas?partition_id={}&after={}&{}", partition_id,
                    list.arenas().empty() ? 0 : list.arenas().rbegin()->arena_id(),
                    format_position(position)));
    TICKARENA_RETURN_IF_ERROR(response);
    if (!list.ParseFromString(*response)) {
      return make_error(ErrorCode::kMalformed, "the list of partition_id={} does not parse",
                        partition_id);
    }
    listing.arenas.insert(listing.arenas.end(), list.arenas().begin(), list.arenas().end());
    listing.served_generation = std::max(listing.served_generation, list.served_generation());
    if (list.disk_available_bytes() != 0) {
      listing.disk_available_bytes =
          std::min(listing.disk_available_bytes, list.disk_available_bytes());
    }
  } while (list.has_more());
  return {};
}

}  // namespace

Result<Bytes> send_with_retries(ApiClient& client, const std::string& method,
                                const std::string& target, const Bytes& body,
                                int attempt_count_max) {
  HttpRequest request = make_api_request(method, target, client.get_endpoint().token, body);
  request.headers.push_back({"Connection", "keep-alive"});
  for (int attempt = 1;; ++attempt) {
    Result<Bytes> response = client.send_request(
        request, kRequestTimeout + std::chrono::seconds(body.size() / kUploadBytesPerSecondMin));
    if (response || !is_transient(response.error().code) || attempt == attempt_count_max) {
      return response;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<ClusterListing> list_stored_arenas(ApiClient& client, LineagePositions positions) {
  // A gateway's map may be outdated, but the controller confirms each kNotFound.
  ClusterListing listing;
  for (int attempt_count = 0;;) {
    const PartitionId partition_id{listing.partition_count + 1};
    const Result<void> added =
        add_partition_arenas(client, partition_id, positions[partition_id], listing);
    if (added) {
      ++listing.partition_count;
      continue;
    }
    if (added.error().code == ErrorCode::kConflict) {
      return make_error(ErrorCode::kConflict, "{}; {}", added.error().message, kNewDirectoryAdvice);
    }
    if (added.error().code != ErrorCode::kNotFound) {
      return tl::unexpected(added.error());
    }
    if (listing.partition_count != 0) {
      return listing;
    }
    if (++attempt_count == kPartitionAttemptCountMax) {
      return make_error(ErrorCode::kUnavailable, "the cluster has no partition yet");
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<RevocationTimes> list_revocations(ApiClient& client) {
  return send_with_retries(client, "GET", "/v1/revocations?is_confirmed=true")
      .and_then([](const Bytes& text) { return decode_revocations(text, /*has_checksum=*/false); });
}

std::string make_data_target(ArenaId arena_id, const std::string& name, uint64_t log_generation,
                             const pb::LineagePosition& position) {
  return fmt::format("/v1/backup/data?arena_id={}&name={}&log_generation={}&{}", arena_id, name,
                     log_generation, format_position(position));
}

Result<void> run_in_parallel(const ApiEndpoint& endpoint, size_t item_count,
                             const std::function<Result<void>(ApiClient&, size_t)>& run_item,
                             size_t arenas_per_item) {
  const size_t thread_count =
      std::clamp(item_count * arenas_per_item / kArenasPerThread, kThreadCountMin, kThreadCountMax);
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
  while (threads.size() < std::min(item_count, thread_count)) {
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
