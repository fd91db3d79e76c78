#include "roles/gateway/jobs/history_origin.hpp"

#include "net/api_message.hpp"

namespace tickarena {

pb::ExportHistoryRequest HistoryOrigin::make_request(Tick first_tick,
                                                     bool is_from_checkpoint) const {
  pb::ExportHistoryRequest request;
  request.set_arena_id(arena_id.value);
  request.set_experiment_id(experiment_id);
  request.set_first_tick(first_tick.value);
  request.set_is_from_checkpoint(is_from_checkpoint);
  return request;
}

void request_page(ArenaRequester& requester, const pb::ExportHistoryRequest& history,
                  ResultCallback<Bytes> callback, Task on_store_failure) {
  pb::ArenaRequest request;
  *request.mutable_export_history() = history;
  requester.send_request(
      get_partition_id({history.arena_id()}), std::move(request),
      [callback = std::move(callback)](Result<pb::ArenaResponse> response) {
        callback(response.map([](auto& page) { return std::move(*page.mutable_history()); }));
      },
      std::move(on_store_failure));
}

Result<pb::HistoryPage> parse_page(ByteView bytes, Tick last_tick) {
  Result<pb::HistoryPage> page = parse_history_page(bytes);
  if (page && page->tick_count() == 0 && page->first_tick() <= last_tick.value) {
    return make_error(ErrorCode::kNotFound, "the history ends before tick={}", page->first_tick());
  }
  return page;
}

}  // namespace tickarena
