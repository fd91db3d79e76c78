#include "history/experiment/bounded_replay.hpp"

#include <algorithm>

#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {

BoundedReplay::BoundedReplay(Tick last_tick, uint64_t work_max, Replayer::TickObserver observer)
    : last_tick_(last_tick),
      work_max_(work_max),
      replayer_([this, observer = std::move(observer)](const world::World& world) {
        const size_t command_count = get_logged_commands(page_, world.get_tick()).size();
        // A paused world still lists the bodies of its last step.
        work_ +=
            1 +
            (world.is_idle() && command_count == 0 ? 0
                                                   : world.get_engine().get_moved_bodies().size()) +
            command_count;
        if (observer) {
          observer(world);
        }
      }) {}

void BoundedReplay::set_page(pb::HistoryPage page) {
  page_ = std::move(page);
  needs_page_ = false;
}

Result<void> BoundedReplay::run_slice(const SliceTimer& has_expired) {
  while (!needs_page_ && !is_complete()) {
    const Tick tick =
        find_world() != nullptr ? replayer_.get_tick().next() : Tick{page_.first_tick()};
    const pb::HistoryPage tick_page = slice_page(page_, tick, std::min(last_tick_, tick));
    if (const size_t command_count = get_logged_commands(tick_page, tick).size();
        command_count != 0) {
      const Result<size_t> index = replayer_.apply_commands(tick_page, command_index_, has_expired);
      TICKARENA_RETURN_IF_ERROR(index);
      command_index_ = *index;
      if (command_index_ < command_count) {
        break;
      }
    }
    command_index_ = 0;
    TICKARENA_RETURN_IF_ERROR(replayer_.replay_page(tick_page));
    needs_page_ = replayer_.get_tick().value + 1 >= page_.first_tick() + page_.tick_count();
    if (work_ > work_max_) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the replay exceeds the maximum of {} body steps at tick={}; choose a "
                        "shorter range",
                        work_max_, replayer_.get_tick());
    }
    if (has_expired()) {
      break;
    }
  }
  return {};
}

}  // namespace tickarena
