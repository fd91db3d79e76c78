#include "app/monitoring/metric_catalog.hpp"

namespace tickarena {
namespace {

using enum NodeRole;

template <typename Instrument>
struct CatalogEntry {
  /// Nothing: every role. Routers relay commands too, and so also have the series of kGateway.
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

constexpr auto kCounters = std::to_array<CatalogEntry<Counter>>({
    {kGateway,
     &Metrics::acknowledged_commands,
     {"commands_acknowledged_total", "Acknowledgements sent to clients."}},
});

constexpr auto kErrorCounters = std::to_array<CatalogEntry<ErrorCounters>>({
    {kGateway, &Metrics::refused_commands, {"commands_refused_total", "Refusals sent to clients."}},
    {kGateway,
     &Metrics::ended_epochs,
     {"epochs_ended_total", "Sessions that had to reopen, or could not open."}},
});

using Loops = std::span<const Metrics* const>;

void write_entry(const CatalogEntry<DurationHistogram>& entry, Loops loops, MetricWriter& writer) {
  std::vector<const DurationHistogram*> parts;
  for (const Metrics* metrics : loops) {
    parts.push_back(&(metrics->*entry.member));
  }
  writer.add_histogram(entry.series, parts);
}

void write_entry(const CatalogEntry<Counter>& entry, Loops loops, MetricWriter& writer) {
  uint64_t sum = 0;
  for (const Metrics* metrics : loops) {
    sum += (metrics->*entry.member).get_value();
  }
  writer.add_counter(entry.series, sum);
}

void write_entry(const CatalogEntry<ErrorCounters>& entry, Loops loops, MetricWriter& writer) {
  for (uint8_t value = 1; get_error_name(ErrorCode{value}) != "unknown"; ++value) {
    uint64_t sum = 0;
    for (const Metrics* metrics : loops) {
      sum += (metrics->*entry.member).get_value(ErrorCode{value});
    }
    writer.add_counter(
        {entry.series.name, entry.series.help, {"reason", get_error_name(ErrorCode{value})}}, sum);
  }
}

}  // namespace

void write_recorded_metrics(NodeRole role, std::span<const Metrics* const> loops,
                            MetricWriter& writer) {
  const auto write_entries = [&](const auto& entries) {
    for (const auto& entry : entries) {
      if (entry.role.value_or(role) == role || (entry.role == kGateway && role == kRouter)) {
        write_entry(entry, loops, writer);
      }
    }
  };
  write_entries(kHistograms);
  write_entries(kCounters);
  write_entries(kErrorCounters);
}

}  // namespace tickarena
