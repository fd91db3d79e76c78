#include "roles/gateway/api/arena_creator.hpp"

#include "base/hash.hpp"
#include "cluster/sequencer_load.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

/// Only its own partition knows an idempotency key, so every gateway must choose the same one.
Result<PartitionId> select_partition_by_key(const pb::ClusterMap& map, std::string_view key) {
  const auto partition = std::ranges::max_element(
      map.partitions(), {},
      [&](const pb::PartitionEntry& entry) { return hash_bytes(key, entry.partition_id()); });
  if (partition == map.partitions().end()) {
    return make_no_partition_error();
  }
  return PartitionId{partition->partition_id()};
}

}  // namespace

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
  const bool has_key = !creation.idempotency_key().empty();
  const Result<PartitionId> partition_id =
      has_key ? select_partition_by_key(cluster_.get_map(), creation.idempotency_key())
              : select_partition();
  TICKARENA_RETURN_IF_ERROR(partition_id);
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, *partition_id));
  if (!has_key) {
    creation.set_idempotency_key(generate_identifier(environment_));
  }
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
