#include "bench/client_block.hpp"

#include <algorithm>
#include <cmath>
#include <functional>

#include "bench/student.hpp"

namespace tickarena::bench {
namespace {

constexpr Duration kInspectionInterval = 50ms;
/// An arena that was admitted just before the drain timeout has this long to tick.
constexpr Duration kLateAdmissionTimeout = 5s;
/// One viewer in this many decodes every frame after its first resync.
constexpr uint32_t kResyncSampleInterval = 50;

/// Spreads `fraction` evenly over an arena's clients. The phase differs between arenas, so that a
/// group of small arenas has the fraction too.
bool is_in_fraction(const ArenaLoad& arena, uint32_t client_index, double fraction) {
  const double phase = Random(arena.seed).draw_fraction();
  return std::floor((client_index + 1) * fraction + phase) >
         std::floor(client_index * fraction + phase);
}

BlockContext make_context(ShardContext& shard, const Plan& plan, const pb::PlannedBlock& block) {
  const pb::PlannedArena& arena = plan.message.arenas(static_cast<int>(block.arena_index()));
  pb::BlockRecord& record = *shard.record.add_blocks();
  record.set_arena_index(block.arena_index());
  const uint64_t block_key = 2 * block.first_client_index() + (block.has_students() ? 1 : 0);
  return {.shard = shard,
          .group = plan.workload.get_group(block.arena_index()),
          .link_token = block.has_students() ? arena.student_token() : arena.spectator_token(),
          .record = record,
          .recorder = ViewRecorder(record),
          .random = Random(mix_bits(plan.workload.arenas[block.arena_index()].seed + block_key))};
}

}  // namespace

ClientBlock::ClientBlock(ShardContext& shard, const Plan& plan, const pb::PlannedBlock& block,
                         Task on_finished)
    : arena_(plan.message.arenas(static_cast<int>(block.arena_index()))),
      context_(make_context(shard, plan, block)),
      on_finished_(std::move(on_finished)) {
  for (uint32_t offset = 0; offset < block.client_count(); ++offset) {
    add_initial_client(plan.workload.arenas[block.arena_index()],
                       block.first_client_index() + offset, block.has_students());
  }
  if (!block.has_students() && context_.group.churn_per_s > 0) {
    schedule_churn(context_.group.start + context_.group.ramp);
  }
  shard.clock.schedule_task(
      context_.group.start + context_.random.draw_duration({}, kInspectionInterval),
      [this] { inspect_clients(); });
  // Tasks run in order, so this one follows the last command however late the generator is. Faults
  // end with the load, and an outcome may have to wait for that.
  shard.clock.schedule_task(shard.workload.duration, [this] {
    drain_deadline_ = context_.shard.clock.get_elapsed() + kDrainTimeout;
  });
  shard.clock.schedule_task(context_.group.stop, [this] { has_load_ended_ = true; });
}

void ClientBlock::add_initial_client(const ArenaLoad& arena, uint32_t client_index,
                                     bool is_student) {
  const ArenaGroup& group = context_.group;
  const bool is_in_surge = !is_student && client_index >= arena.spectator_count;
  const Duration start = is_in_surge ? group.surge_at : group.start;
  const Duration spread = is_in_surge ? group.surge_over : group.ramp;
  ViewerOptions options = make_viewer_options(start + context_.random.draw_duration({}, spread));
  options.is_student = is_student;
  options.is_slow = !is_student && is_in_fraction(arena, client_index, group.slow_fraction);
  options.decodes_frames = decoder_ == nullptr;
  // Slow viewers are the ones that resync.
  options.decodes_after_resync =
      options.decodes_after_resync || (options.is_slow && !has_slow_viewer_);
  has_slow_viewer_ = has_slow_viewer_ || options.is_slow;
  if (is_student) {
    // The others steer by the decoder's view, so it connects before most of them.
    if (options.decodes_frames) {
      options.connect_at = start + (options.connect_at - start) / arena.student_count;
    }
    viewers_.push_back(std::make_unique<Student>(
        context_, options, is_in_fraction(arena, client_index, group.over_limit_fraction),
        decoder_));
  } else {
    viewers_.push_back(std::make_unique<Viewer>(context_, options));
  }
  if (decoder_ == nullptr && !options.is_slow) {
    decoder_ = viewers_.back().get();
  }
}

ViewerOptions ClientBlock::make_viewer_options(Duration connect_at) {
  const auto index = static_cast<uint32_t>(viewers_.size() + departed_viewers_.size());
  return {.index = index,
          .connect_at = connect_at,
          .decodes_after_resync = index % kResyncSampleInterval == 1};
}

void ClientBlock::schedule_churn(Duration previous_time) {
  const double rate = context_.group.churn_per_s * static_cast<double>(viewers_.size());
  const double interval_s = -std::log1p(-context_.random.draw_fraction()) / rate;
  if (interval_s >= to_seconds(context_.group.stop - previous_time)) {
    return;
  }
  const Duration time = previous_time + to_duration(interval_s);
  context_.shard.clock.schedule_task(time, [this, time] {
    replace_spectator(time);
    schedule_churn(time);
  });
}

void ClientBlock::replace_spectator(Duration due) {
  std::unique_ptr<Viewer>& viewer = viewers_[context_.random.draw_below(viewers_.size())];
  // A spectator that is still joining stays, so that its join is measured.
  if (viewer->get_options().is_slow ? viewer->get_options().connect_at > due
                                    : !viewer->has_been_live()) {
    return;
  }
  ViewerOptions options = make_viewer_options(due);
  options.is_slow = viewer->get_options().is_slow;
  options.decodes_frames = viewer->get_options().decodes_frames;
  viewer->disconnect(/*is_end_of_run=*/false);
  departed_viewers_.push_back(std::exchange(viewer, std::make_unique<Viewer>(context_, options)));
}

void ClientBlock::inspect_clients() {
  RunClock& clock = context_.shard.clock;
  const Duration now = clock.get_elapsed();
  for (const std::unique_ptr<Viewer>& viewer : viewers_) {
    viewer->sample_status(now);
  }
  const bool is_drained = has_load_ended_ && std::ranges::all_of(viewers_, &Viewer::is_drained);
  if (!has_load_ended_ || (now < drain_deadline_ && !is_drained)) {
    clock.schedule_task(now + kInspectionInterval, [this] { inspect_clients(); });
  } else if (is_drained || !context_.group.may_be_refused) {
    disconnect_clients();
  } else {
    // A client cannot tell a waiting arena from an admitted one whose ticks are held.
    context_.shard.api.get_arena(arena_.teacher_token(), {arena_.arena_id()},
                                 std::bind_front(&ClientBlock::handle_arena_state, this));
  }
}

void ClientBlock::handle_arena_state(const Result<ArenaDetails>& arena) {
  context_.record.set_is_waiting(arena && arena->state == "waiting");
  if (context_.record.is_waiting() || std::exchange(has_extended_drain_, true)) {
    disconnect_clients();
    return;
  }
  drain_deadline_ = context_.shard.clock.get_elapsed() + kLateAdmissionTimeout;
  inspect_clients();
}

void ClientBlock::disconnect_clients() {
  for (const std::unique_ptr<Viewer>& viewer : viewers_) {
    viewer->disconnect(/*is_end_of_run=*/true);
  }
  on_finished_();
}

}  // namespace tickarena::bench
