#include "monitoring/metric_catalog.hpp"

namespace tickarena {
namespace {

using enum NodeRole;

template <typename Instrument>
struct CatalogEntry {
  /// Nothing: every role.
  std::optional<NodeRole> role;
  Instrument Metrics::* member;
  Series series;
};

constexpr Series make_stage_series(std::string_view stage) {
  return {"tick_age_seconds",
          "Time from a tick's deadline to a stage. An upper bound on other nodes than the leader.",
          {"stage", stage}};
}

constexpr auto kHistograms = std::to_array<CatalogEntry<DurationHistogram>>({
    {kSequencer, &Metrics::tick_proposed, make_stage_series("proposed")},
    {kSequencer, &Metrics::tick_committed, make_stage_series("committed")},
    {kGateway, &Metrics::tick_acknowledged, make_stage_series("acknowledged")},
    {kSimulator, &Metrics::tick_received, make_stage_series("received")},
    {kSimulator, &Metrics::tick_published, make_stage_series("published")},
    {kRouter, &Metrics::tick_verified, make_stage_series("verified")},
    {kRouter, &Metrics::tick_written_to_student, make_stage_series("written_to_student")},
    {kRouter, &Metrics::tick_written_to_spectator, make_stage_series("written_to_spectator")},
    {kGateway,
     &Metrics::command_forward,
     {"command_forward_seconds", "Time from reading a batch's first command to sending it on."}},
    {kSequencer,
     &Metrics::wal_sync,
     {"wal_sync_seconds", "Time from submitting a WAL batch to learning that it is durable."}},
    {std::nullopt,
     &Metrics::event_loop_lag,
     {"event_loop_lag_seconds", "Time by which an event loop's timers fire late."}},
});

}  // namespace

void write_recorded_metrics(NodeRole role, std::span<const Metrics* const> loops,
                            MetricWriter& writer) {
  for (const auto& entry : kHistograms) {
    if (entry.role.value_or(role) == role) {
      std::vector<const DurationHistogram*> parts;
      for (const Metrics* metrics : loops) {
        parts.push_back(&(metrics->*entry.member));
      }
      writer.add_histogram(entry.series, parts);
    }
  }
}

}  // namespace tickarena
