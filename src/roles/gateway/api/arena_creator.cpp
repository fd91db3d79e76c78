#include "roles/gateway/api/arena_creator.hpp"

#include "base/hash.hpp"
#include "cluster/sequencer_load.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

/// Only its own partition knows an idempotency key, so every gateway must choose the same one.
/// Returns each partition that was that choice as the cluster grew from `initial_count` partitions.
/// The last is the present one.
std::vector<PartitionId> list_partitions_by_key(const pb::ClusterMap& map, std::string_view key,
                                                uint32_t initial_count) {
  std::vector<PartitionId> partition_ids;
  uint64_t hash_max = 0;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    if (const uint64_t hash = hash_bytes(key, partition.partition_id()); hash >= hash_max) {
      hash_max = hash;
      if (partition.partition_id() <= initial_count) {
        partition_ids.clear();
      }
      partition_ids.push_back({partition.partition_id()});
    }
  }
  return partition_ids;
}

}  // namespace

uint32_t compute_partition_count_max(const pb::ClusterMap& map, std::string_view key,
                                     PartitionId partition_id) {
  const std::vector<PartitionId> partition_ids = list_partitions_by_key(map, key, 0);
  const auto position = std::ranges::find(partition_ids, partition_id);
  return partition_ids.end() - position > 1 ? position[1].value - 1 : UINT32_MAX;
}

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
  if (creation.idempotency_key().empty()) {
    creation.set_idempotency_key(generate_identifier(environment_));
    return select_partition().and_then([&](PartitionId partition_id) {
      return send_creation(call, partition_id, std::move(creation));
    });
  }
  const std::string key = creation.idempotency_key();
  const uint32_t partition_count = cluster_.get_map().partitions_size();
  const std::vector<PartitionId> partition_ids = list_partitions_by_key(cluster_.get_map(), key, 0);
  find_arena(call, key, [=, this, creation = std::move(creation)](const auto& found) mutable {
    if (!found) {
      call->respond(tl::unexpected(found.error()));
    } else if (*found) {
      call->respond(api::make_arena_response(201, **found));
    } else if (const Result<void> sent =
                   send_creation(call, partition_ids.back(), std::move(creation), partition_count);
               !sent) {
      call->respond(tl::unexpected(sent.error()));
    }
  });
  return {};
}

void ArenaCreator::find_arena(const CallPointer& call, const std::string& key,
                              CreationCallback callback) {
  const pb::ClusterMap& map = cluster_.get_map();
  CreationQuery query{call->claims.subject, key,
                      list_partitions_by_key(map, key, map.initial_partition_count()),
                      static_cast<uint32_t>(map.partitions_size())};
  if (query.partition_ids.empty()) {
    callback(make_no_partition_error());
    return;
  }
  find_created_arena(requester_, std::move(query), std::move(callback));
}

void ArenaCreator::check_repeated_fork(const CallPointer& call, const std::string& key,
                                       Task on_new_key) {
  find_arena(call, key, [call, on_new_key = std::move(on_new_key)](const auto& found) {
    if (!found) {
      call->respond(tl::unexpected(found.error()));
    } else if (*found) {
      call->respond(api::make_arena_response(201, **found));
    } else {
      on_new_key();
    }
  });
}

Result<void> ArenaCreator::send_creation(const CallPointer& call, PartitionId partition_id,
                                         pb::CreateArenaRequest creation,
                                         uint32_t partition_count) {
  TICKARENA_RETURN_IF_ERROR(call->quota_result);
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, partition_id));
  creation.set_owner(call->claims.subject);
  creation.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ArenaRequest request;
  request.set_partition_count(partition_count);
  *request.mutable_create() = std::move(creation);
  requester_.send_request(
      partition_id, std::move(request), [call](const Result<pb::ArenaResponse>& response) {
        call->respond(response.map(
            [](const auto& created) { return api::make_arena_response(201, created.arena()); }));
      });
  return {};
}

}  // namespace tickarena
