#include "roles/sequencer/state/history_reader.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "base/wire_fields.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"
#include "simulation/formats/replica_checkpoint.hpp"

namespace tickarena {
namespace {

constexpr uint64_t kPageTickCountMax = 4096;
/// Per partition. Further page reads fail with kOverloaded.
constexpr size_t kActiveReadCountMax = 256;

/// Returns the number of segments that begin at or before `tick`.
int count_segments_through(const pb::ArenaRecord& arena, Tick tick) {
  const auto& first_ticks = arena.segment_first_ticks();
  return static_cast<int>(std::upper_bound(first_ticks.begin(), first_ticks.end(), tick.value) -
                          first_ticks.begin());
}

/// Returns true if `error`, from the read of a checkpoint, calls for an earlier state. An outage of
/// the object store does not, because the checkpoint returns with it.
bool is_checkpoint_missing(const Error& error) {
  return error.code == ErrorCode::kCorruptData || !is_object_store_error(error.message);
}

/// Tries `candidates`, pairs of a blob name and a state without data, from the last to the first.
void load_base_state(const std::shared_ptr<PartitionBlobs>& blobs,
                     std::vector<std::pair<std::string, pb::BaseState>> candidates,
                     std::function<void(Result<pb::BaseState>)> on_read) {
  const std::string name = candidates.back().first;
  const auto state = std::make_shared<pb::BaseState>(candidates.back().second);
  candidates.pop_back();
  if (state->tick() == 0) {
    blobs->read(
        name,
        [state](ByteView scene) -> Result<void> {
          state->set_data(Bytes(scene));
          return {};
        },
        [state, on_read = std::move(on_read)](const Result<void>& result) {
          on_read(result.map([&] { return std::move(*state); }));
        });
    return;
  }
  blobs->read_frame(name, [=, on_read = std::move(on_read)](Result<Bytes> data) {
    if (data) {
      state->set_data(std::move(*data));
      on_read(std::move(*state));
    } else if (candidates.empty() || !is_checkpoint_missing(data.error())) {
      on_read(tl::unexpected(data.error()));
    } else {
      record_coverage("sequencer.checkpoint_unavailable");
      load_base_state(blobs, candidates, on_read);
    }
  });
}

tl::unexpected<Error> make_trimmed_error(ArenaId arena_id, Tick tick) {
  return make_error(ErrorCode::kNotFound, "the history of arena_id={} does not have tick={}",
                    arena_id, tick);
}

/// One thread at a time works on a search: the event loop, or a background read.
struct OutcomeSearch {
  std::shared_ptr<PartitionBlobs> blobs;
  ArenaId arena_id;
  OutcomeQuery query;
  /// Lower bound for the ticks of the commands that are searched for.
  Tick first_tick;
  /// The ticks before this one were trimmed.
  Tick retained_tick;
  /// The ticks from this one on have been searched.
  Tick searched_tick;
  std::vector<uint64_t> segment_first_ticks;
  std::vector<pb::SavedCommand> outcomes;
  std::function<void(Result<std::vector<pb::SavedCommand>>)> on_finished;
};

void search_ticks(OutcomeSearch& search,
                  const google::protobuf::RepeatedPtrField<pb::LoggedTick>& ticks) {
  for (const pb::LoggedTick& tick : ticks) {
    for (int index = 0; index < tick.commands_size(); ++index) {
      const pb::LoggedCommand& command = tick.commands(index);
      if (command.session_id() != search.query.session_id.value ||
          command.participant_id() != search.query.participant_id.value) {
        continue;
      }
      if (command.sequence() >= search.query.first_sequence) {
        pb::SavedCommand& outcome = search.outcomes.emplace_back();
        outcome.set_sequence(command.sequence());
        outcome.set_tick(tick.tick());
        outcome.set_index(index);
      }
      if (command.sequence() <= search.query.first_sequence &&
          tick.tick() > limits::kScheduleAheadTicksMax) {
        // Later commands were saved after this one, which may have been scheduled this far ahead.
        search.first_tick =
            std::max(search.first_tick, Tick{tick.tick() - limits::kScheduleAheadTicksMax});
      }
    }
  }
}

Result<std::vector<pb::SavedCommand>> take_outcomes(OutcomeSearch& search) {
  if (search.outcomes.size() <= kSearchedOutcomeCountMax &&
      search.first_tick < search.retained_tick && search.first_tick <= search.query.last_tick) {
    record_coverage("sequencer.outcome_trimmed");
    return make_error(ErrorCode::kOutcomeUnknown,
                      "the commands from sequence={} on may have been saved before tick={}, where "
                      "the retained history begins; do not resend them, and start a new session",
                      search.query.first_sequence, search.retained_tick);
  }
  std::ranges::sort(search.outcomes, {}, &pb::SavedCommand::sequence);
  return std::move(search.outcomes);
}

void continue_search(const std::shared_ptr<OutcomeSearch>& search) {
  if (search->outcomes.size() > kSearchedOutcomeCountMax || search->segment_first_ticks.empty() ||
      search->searched_tick <= std::max(search->first_tick, search->retained_tick)) {
    search->on_finished(take_outcomes(*search));
    return;
  }
  record_coverage("sequencer.outcome_in_segment");
  search->searched_tick = {search->segment_first_ticks.back()};
  search->segment_first_ticks.pop_back();
  search->blobs->read(
      get_segment_name(search->arena_id, search->searched_tick),
      [search](ByteView segment) {
        return parse_segment(segment).map(
            [&](const pb::HistoryChunk& chunk) { search_ticks(*search, decode_ticks(chunk)); });
      },
      [search](const Result<void>& result) {
        if (result) {
          continue_search(search);
        } else {
          search->on_finished(tl::unexpected(result.error()));
        }
      });
}

}  // namespace

void read_history_page(PartitionBlobs& blobs, const pb::ArenaRecord& arena, PageRequest request,
                       std::function<void(Result<Bytes>)> on_read, Task on_checkpoint_missing) {
  const ArenaId arena_id{arena.arena_id()};
  const bool is_in_tail = request.first_tick.value >= arena.tail().first_tick();
  if ((!request.state_name.empty() || !is_in_tail) &&
      blobs.get_active_read_count() >= kActiveReadCountMax) {
    on_read(make_error(ErrorCode::kOverloaded, "partition_id={} has {} history reads in progress",
                       get_partition_id(arena_id), kActiveReadCountMax));
    return;
  }
  if (request.last_tick >= request.first_tick &&
      request.last_tick.value - request.first_tick.value >= kPageTickCountMax) {
    request.last_tick = {request.first_tick.value + kPageTickCountMax - 1};
  }

  pb::HistoryPage header;
  header.set_arena_id(arena_id.value);
  header.set_committed_tick(get_committed_tick(arena).value);
  auto page = std::make_shared<Bytes>(header.SerializeAsString());
  PartitionBlobs::Callback finish = [page,
                                     on_read = std::move(on_read)](const Result<void>& result) {
    on_read(result.map([&] { return std::move(*page); }));
  };
  if (!request.state_name.empty()) {
    finish = [page, request, blobs = blobs.shared_from_this(), finish,
              on_checkpoint_missing = std::move(on_checkpoint_missing),
              finish_state =
                  explain_loss(arena, request.state_name, finish)](const Result<void>& result) {
      if (!result) {
        finish(result);
        return;
      }
      blobs->read(
          request.state_name,
          [page, request](ByteView state) -> Result<void> {
            // The start of a trimmed history is a replica's checkpoint too.
            state = world::get_world_checkpoint(state);
            const bool is_scene = request.first_tick == Tick{1};
            append_wire_field(*page,
                              is_scene ? pb::HistoryPage::kSceneFieldNumber
                                       : pb::HistoryPage::kCheckpointFieldNumber,
                              state);
            return {};
          },
          [=](const Result<void>& state_result) {
            if (!state_result && on_checkpoint_missing &&
                is_recomputable_blob(request.state_name) &&
                is_checkpoint_missing(state_result.error())) {
              on_checkpoint_missing();
            } else {
              finish_state(state_result);
            }
          });
    };
  }

  if (is_in_tail) {
    append_page_ticks(arena.tail(), request.first_tick, request.last_tick, *page);
    finish({});
    return;
  }
  const int segment_index = count_segments_through(arena, request.first_tick) - 1;
  if (segment_index < 0) {
    finish(make_trimmed_error(arena_id, request.first_tick));
    return;
  }
  const std::string name = get_segment_name(arena_id, {arena.segment_first_ticks(segment_index)});
  blobs.read(
      name,
      [page, request, arena_id](ByteView segment) {
        return parse_segment(segment).and_then([&](const pb::HistoryChunk& chunk) -> Result<void> {
          if (request.first_tick.value < chunk.first_tick() ||
              request.first_tick > get_last_tick(chunk)) {
            return make_trimmed_error(arena_id, request.first_tick);
          }
          append_page_ticks(chunk, request.first_tick, request.last_tick, *page);
          return {};
        });
      },
      explain_loss(arena, name, finish));
}

void read_base_state(PartitionBlobs& blobs, const pb::ArenaRecord& arena, Tick last_tick,
                     std::function<void(Result<pb::BaseState>)> on_read) {
  const ArenaId arena_id{arena.arena_id()};
  std::vector<std::pair<std::string, pb::BaseState>> candidates(1);
  candidates[0].first = get_start_name(arena_id, {arena.first_tick()});
  candidates[0].second.set_tick(arena.first_tick() - 1);
  candidates[0].second.set_digest(arena.start_digest());
  const auto add_candidate = [&](const pb::CheckpointRecord& checkpoint) {
    if (checkpoint.tick() >= arena.first_tick() && checkpoint.tick() <= last_tick.value) {
      auto& [name, state] = candidates.emplace_back();
      name = get_checkpoint_name(arena_id, {checkpoint.tick()});
      state.set_tick(checkpoint.tick());
      state.set_digest(checkpoint.digest());
    }
  };
  if (!arena.kept_checkpoints().empty()) {
    add_candidate(*arena.kept_checkpoints().rbegin());
  }
  std::for_each(arena.checkpoints().begin(), arena.checkpoints().end(), add_candidate);
  load_base_state(blobs.shared_from_this(), std::move(candidates), std::move(on_read));
}

void search_outcomes(PartitionBlobs& blobs, const pb::ArenaRecord& arena, const OutcomeQuery& query,
                     std::function<void(Result<std::vector<pb::SavedCommand>>)> on_finished) {
  record_coverage("sequencer.outcome_in_history");
  const auto& first_ticks = arena.segment_first_ticks();
  const auto& participant = arena.participants(static_cast<int>(query.participant_id.value - 1));
  auto search = std::make_shared<OutcomeSearch>(OutcomeSearch{
      .blobs = blobs.shared_from_this(),
      .arena_id = {arena.arena_id()},
      .query = query,
      .first_tick = std::max(query.first_tick, Tick{participant.first_tick()}),
      .retained_tick = {arena.first_tick()},
      .searched_tick = {arena.tail().first_tick()},
      .segment_first_ticks = {first_ticks.begin(),
                              first_ticks.begin() + count_segments_through(arena, query.last_tick)},
      .on_finished = std::move(on_finished),
  });
  search_ticks(*search, arena.scheduled_ticks());
  blobs.run_read_task(
      [search, tail = arena.tail()]() -> Result<void> {
        search_ticks(*search, decode_ticks(tail));
        return {};
      },
      [search](const Result<void>& /*result*/) { continue_search(search); });
}

}  // namespace tickarena
