// The members of ArenaService that send an arena's history and stored data.
#include <algorithm>

#include "history/records/copy_lineages.hpp"
#include "history/records/experiment_records.hpp"
#include "log/consensus/configuration.hpp"
#include "roles/sequencer/administration/arena_service.hpp"
#include "roles/sequencer/state/history_reader.hpp"

namespace tickarena {
namespace {

/// Moves the start of `page` back to the nearest stored state that is not before `tick_min`.
void start_at_checkpoint(const pb::ArenaRecord& arena, Tick tick_min, PageRequest& page) {
  const ArenaId arena_id{arena.arena_id()};
  const Tick tick_max = std::exchange(page.first_tick, tick_min);
  for (const Tick start_tick : get_start_ticks(arena)) {
    if (start_tick >= page.first_tick && start_tick <= tick_max) {
      page.first_tick = start_tick;
    }
  }
  page.state_name = get_start_name(arena_id, page.first_tick);
  for (const auto* checkpoints : {&arena.kept_checkpoints(), &arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : *checkpoints) {
      if (const Tick tick{checkpoint.tick()}; tick >= page.first_tick && tick < tick_max) {
        page.first_tick = tick.next();
        page.state_name = get_checkpoint_name(arena_id, tick);
      }
    }
  }
}

Result<PageRequest> plan_page(const pb::ArenaRecord& arena,
                              const pb::ExportHistoryRequest& request) {
  // The upper bound keeps the sums below from overflowing.
  Tick tick_min{arena.first_tick()};
  Tick tick_max{INT64_MAX};
  if (request.experiment_id() != 0) {
    const pb::Experiment* experiment = find_experiment(arena, request.experiment_id());
    if (experiment == nullptr) {
      return make_error(ErrorCode::kNotFound, "arena_id={} has no experiment_id={}",
                        arena.arena_id(), request.experiment_id());
    }
    tick_min = {experiment->first_tick()};
    tick_max = {experiment->last_tick()};
  }
  PageRequest page{.first_tick = request.first_tick() == 0 ? tick_min : Tick{request.first_tick()}};
  if (page.first_tick < tick_min || page.first_tick > tick_max.next()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tick={} is not in the history, which {} tick {}", page.first_tick,
                      page.first_tick < tick_min ? "begins at" : "ends at",
                      page.first_tick < tick_min ? tick_min : tick_max);
  }
  page.first_tick =
      request.is_from_checkpoint() ? std::min(page.first_tick, tick_max) : page.first_tick;
  if (request.is_from_checkpoint() || page.first_tick == tick_min) {
    start_at_checkpoint(arena, tick_min, page);
  }
  const uint32_t tick_count = request.tick_count_max() != 0 ? request.tick_count_max() : UINT32_MAX;
  page.last_tick = std::min(tick_max, Tick{page.first_tick.value + tick_count - 1});
  return page;
}

void send_data(const ArenaResponder& responder, Result<Bytes> data) {
  responder.send(data.map([](Bytes& bytes) {
    pb::ArenaResponse response;
    response.set_data(std::move(bytes));
    return response;
  }));
}

}  // namespace

void ArenaService::export_history(const pb::ExportHistoryRequest& request,
                                  const ArenaResponder& responder) {
  const pb::ArenaRecord* arena = context_.state.find_arena({request.arena_id()});
  const Result<PageRequest> page = arena != nullptr
                                       ? plan_page(*arena, request)
                                       : context_.state.make_lookup_error({request.arena_id()});
  if (!page) {
    responder.send(tl::unexpected(page.error()));
    return;
  }
  read_history_page(
      context_.blobs, *arena, *page,
      [responder](Result<Bytes> bytes) {
        responder.send(bytes.map([](Bytes& history) {
          pb::ArenaResponse response;
          response.set_history(std::move(history));
          return response;
        }));
      },
      [this, token = lifetime_.get_token(), partition_id = context_.partition_id,
       earlier_request = request, responder, first_tick = page->first_tick]() mutable {
        if (token.expired()) {
          responder.send(make_not_leader_error(partition_id));
          return;
        }
        earlier_request.set_first_tick(first_tick.value - 1);
        export_history(earlier_request, responder);
      });
}

void ArenaService::read_stored_data(const pb::ReadStoredDataRequest& request,
                                    const ArenaResponder& responder) {
  const ArenaId arena_id{request.arena_id()};
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  const auto archived = context_.state.get_catalog().find_arena(arena_id);
  const ArenaTable& table = context_.state.get_table();
  pb::ArenaRecord trailer;
  *trailer.mutable_lineage_position() = table.get_lineage().get_position();
  const auto serialize_record =
      [trailer, format = context_.get_record_format(),
       version = context_.node.cluster.get_version(),
       lineage = make_copy_lineage(table.get_lineage().get_positions())](pb::ArenaRecord record) {
        append_copy_lineage(record, lineage, version);
        // A backup has every blob itself.
        record.clear_packs();
        return serialize_arena_record(record, format) + trailer.SerializeAsString();
      };
  if (request.log_generation() != raft::get_generation(context_.term)) {
    responder.send(make_error(ErrorCode::kConflict,
                              "log_generation={} of partition_id={} ended in a forced recovery",
                              request.log_generation(), context_.partition_id));
  } else if (request.was_created() && !table.has_used_id(arena_id)) {
    responder.send(make_error(ErrorCode::kConflict, "partition_id={} never had arena_id={}",
                              context_.partition_id, arena_id));
  } else if (arena == nullptr && !archived) {
    responder.send(make_arena_not_found_error(arena_id));
  } else if (!request.name().empty()) {
    context_.blobs.read_frame(request.name(), [responder](Result<Bytes> frame) {
      // kUnavailable would make the gateway repeat the request for a replaced checkpoint.
      send_data(responder, std::move(frame).map_error([](const Error& error) {
        return error.code == ErrorCode::kCorruptData || is_object_store_error(error.message)
                   ? error
                   : Error{ErrorCode::kNotFound, error.message};
      }));
    });
  } else if (arena != nullptr) {
    send_data(responder, serialize_record(*arena));
  } else {
    context_.blobs.read_record(arena_id, archived->archival_count(),
                               [=](const Result<pb::ArenaRecord>& record) {
                                 send_data(responder, record.map(serialize_record));
                               });
  }
}

}  // namespace tickarena
