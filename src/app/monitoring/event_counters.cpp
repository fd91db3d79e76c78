#include "app/monitoring/event_counters.hpp"

#include "base/coverage.hpp"

namespace tickarena {
namespace {

constexpr auto kEventNames = std::to_array<std::string_view>({
    "blob.damage_detected",
    "blob.lost",
    "blob.write_failed",
    "election.leader_failed",
    "election.leader_silent",
    "election.split_vote",
    "gateway.client_throttled",
    "log.damaged_partition_file",
    "log.disk_stalled",
    "log.quorum_lost",
    "log.snapshot_failed",
    "log.unreadable_file",
    "peer.link_relayed",
    "peer.queue_overflow",
    "peer.silence_timeout",
    "router.blocked_viewer_closed",
    "router.frame_mismatch",
    "router.full",
    "router.handover",
    "router.periodic_snapshots",
    "router.resume",
    "router.resume_unavailable",
    "router.resync",
    "router.slow_viewer_resync",
    "router.viewer_loop_stalled",
    "sequencer.fence",
    "sequencer.suspension",
    "sequencer.tie",
    "store.blob_lost",
    "store.pack_uploaded",
    "store.request_failed",
    "wal.damaged_block",
    "wal.preparation_failed",
    "wal.write_failed",
});
static_assert(std::ranges::is_sorted(kEventNames));

std::array<std::atomic<uint64_t>, kEventNames.size()> event_counts;

void count_event(std::string_view name) {
  const auto* const position = std::ranges::lower_bound(kEventNames, name);
  if (position != kEventNames.end() && *position == name) {
    ++event_counts[position - kEventNames.begin()];
  }
}

}  // namespace

void start_event_counting() {
  set_process_coverage_observer(count_event);
}

void write_event_counts(MetricWriter& writer) {
  for (size_t index = 0; index < kEventNames.size(); ++index) {
    writer.add_counter({"events_total", "Faults and recoveries.", {"event", kEventNames[index]}},
                       event_counts[index].load());
  }
}

}  // namespace tickarena
