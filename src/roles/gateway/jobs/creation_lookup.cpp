#include "roles/gateway/jobs/creation_lookup.hpp"

namespace tickarena {

void find_created_arena(ArenaRequester& requester, CreationQuery query, CreationCallback callback) {
  if (query.partition_ids.empty()) {
    callback(query.unfinished_import);
    return;
  }
  const PartitionId partition_id = query.partition_ids.back();
  pb::ArenaRequest request;
  request.set_partition_count(query.partition_count);
  request.mutable_list()->set_owner(query.owner);
  request.mutable_list()->set_after_arena_id(query.after_arena_id);
  requester.send_request(partition_id, std::move(request),
                         [&requester, query = std::move(query), callback = std::move(callback)](
                             const Result<pb::ArenaResponse>& response) mutable {
                           if (!response) {
                             callback(tl::unexpected(response.error()));
                             return;
                           }
                           for (const pb::ArenaDescription& arena : response->list().arenas()) {
                             if (arena.idempotency_key().ends_with(query.idempotency_key)) {
                               if (arena.next_blob_name().empty()) {
                                 callback(arena);
                                 return;
                               }
                               query.unfinished_import = arena;
                             }
                             query.after_arena_id = arena.arena_id();
                           }
                           if (!response->list().has_more()) {
                             query.partition_ids.pop_back();
                             query.after_arena_id = 0;
                           }
                           find_created_arena(requester, std::move(query), std::move(callback));
                         });
}

}  // namespace tickarena
