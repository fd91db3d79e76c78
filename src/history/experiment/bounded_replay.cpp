#include "history/experiment/bounded_replay.hpp"

#include <algorithm>

#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

/// A slice ends after about 10 ms, so that other background tasks get their turn.
constexpr uint64_t kSliceWork = 32'768;
constexpr uint64_t kStepTickCount = 8;

}  // namespace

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

Result<void> BoundedReplay::run_slice() {
  for (const uint64_t end_work = work_ + kSliceWork;
       work_ < end_work && !needs_page_ && !is_complete();) {
    const Tick first_tick =
        find_world() != nullptr ? replayer_.get_tick().next() : Tick{page_.first_tick()};
    TICKARENA_RETURN_IF_ERROR(replayer_.replay_page(slice_page(
        page_, first_tick, std::min(last_tick_, Tick{first_tick.value + kStepTickCount - 1}))));
    needs_page_ = replayer_.get_tick().value + 1 >= page_.first_tick() + page_.tick_count();
    if (work_ > work_max_) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the replay exceeds the maximum of {} body steps at tick={}; choose a "
                        "shorter range",
                        work_max_, replayer_.get_tick());
    }
  }
  return {};
}

}  // namespace tickarena
