#include "history/experiment/bounded_replay.hpp"

#include <algorithm>

#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

/// A slice ends after about 10 ms, so that other background tasks get their turn.
constexpr uint64_t kSliceWork = 32'768;
/// A tick in which no body moves still hashes the world's tables and steers its motors.
constexpr uint64_t kSliceWorkPerTick = 128;

/// Returns the share of kSliceWork for `command`. All but held commands may search the world,
/// which takes up to 2 ms in a crowd.
uint64_t estimate_command_work(const pb::LoggedCommand& command) {
  const auto type = ByteReader(command.data()).read<uint8_t>();
  return type == world::ForceCommand::kType || type == world::DriveCommand::kType ||
                 type == world::DragCommand::kType
             ? 4
             : 1024;
}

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
  for (uint64_t slice_work = 0; slice_work < kSliceWork && !needs_page_ && !is_complete();) {
    const Tick tick =
        find_world() != nullptr ? replayer_.get_tick().next() : Tick{page_.first_tick()};
    const pb::HistoryPage tick_page = slice_page(page_, tick, std::min(last_tick_, tick));
    const LoggedCommands& commands = get_logged_commands(tick_page, tick);
    for (; command_index_ < commands.size(); ++command_index_) {
      if (slice_work >= kSliceWork) {
        return replayer_.apply_commands(tick_page, command_index_);
      }
      slice_work += estimate_command_work(commands[command_index_]);
    }
    command_index_ = 0;
    const uint64_t previous_work = work_;
    TICKARENA_RETURN_IF_ERROR(replayer_.replay_page(tick_page));
    slice_work += kSliceWorkPerTick + work_ - previous_work;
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
