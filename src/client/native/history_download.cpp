#include "client/native/history_download.hpp"

#include <algorithm>
#include <optional>

#include "net/api_message.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {

Result<void> download_history(ApiClient& client, ArenaId arena_id, const HistoryConsumer& consumer,
                              Tick tick_max) {
  return download_range(client, fmt::format("/v1/arenas/{}", arena_id), {0}, tick_max, consumer);
}

Result<void> download_range(ApiClient& client, const std::string& path, Tick first_tick,
                            Tick tick_max, const HistoryConsumer& consumer) {
  std::optional<uint64_t> last_tick;
  for (uint64_t next_tick = first_tick.value; !last_tick || next_tick <= *last_tick;) {
    const auto page =
        client
            .send_request(
                "GET",
                fmt::format("{}/history?from_tick={}&from_checkpoint={}&engine_version_max={}",
                            path, next_tick, !last_tick, physics::kNewestEngineVersion))
            .and_then(parse_history_page);
    TICKARENA_RETURN_IF_ERROR(page);
    next_tick = last_tick ? next_tick : page->first_tick();
    last_tick = last_tick.value_or(std::min(page->committed_tick(), tick_max.value));
    if (page->first_tick() != next_tick || (page->tick_count() == 0 && next_tick <= *last_tick)) {
      return make_error(ErrorCode::kMalformed,
                        "history page has first_tick={} and tick_count={}; expected tick {}",
                        page->first_tick(), page->tick_count(), next_tick);
    }
    TICKARENA_RETURN_IF_ERROR(consumer(*page));
    next_tick += page->tick_count();
  }
  return {};
}

}  // namespace tickarena
