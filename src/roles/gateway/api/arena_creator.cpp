#include "roles/gateway/api/arena_creator.hpp"

#include "cluster/sequencer_load.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {

Result<PartitionId> ArenaCreator::select_partition() {
  const std::optional<PartitionId> partition_id =
      partition_selector_.select_partition(cluster_.get_map(), [this](PartitionId id) {
        return cluster_.find_leader(id) && check_sequencer_capacity(cluster_, id);
      });
  if (!partition_id) {
    return make_no_partition_error();
  }
  return *partition_id;
}

Result<void> ArenaCreator::submit_creation(const CallPointer& call,
                                           pb::CreateArenaRequest creation) {
  const Result<PartitionId> partition_id = select_partition();
  TICKARENA_RETURN_IF_ERROR(partition_id);
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, *partition_id));
  creation.set_idempotency_key(generate_identifier(environment_));
  creation.set_owner(call->claims.subject);
  creation.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ArenaRequest request;
  *request.mutable_create() = std::move(creation);
  requester_.send_request(
      *partition_id, std::move(request), [call](const Result<pb::ArenaResponse>& response) {
        call->respond(response.map(
            [](const auto& created) { return api::make_arena_response(201, created.arena()); }));
      });
  return {};
}

}  // namespace tickarena
