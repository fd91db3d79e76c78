#include "bench/report.hpp"

#include <nlohmann/json.hpp>

#include <cmath>
#include <fstream>

namespace tickarena::bench {
namespace {

using Json = nlohmann::ordered_json;

double round_figure(double value) {
  return std::round(value * 1000) / 1000;
}

Json format_quantile_ms(const Histogram& histogram_us, double fraction) {
  const std::optional<int64_t> value_us = histogram_us.get_quantile(fraction);
  return value_us ? Json(static_cast<double>(*value_us) / 1000) : Json();
}

/// Leaves out `key` if there are no samples.
void add_latency(Json& parent, const char* key, const Histogram& histogram_us) {
  if (!histogram_us.is_empty()) {
    parent[key] = {{"p50", format_quantile_ms(histogram_us, 0.5)},
                   {"p99", format_quantile_ms(histogram_us, 0.99)},
                   {"p999", format_quantile_ms(histogram_us, 0.999)},
                   {"max", format_quantile_ms(histogram_us, 1)}};
  }
}

void add_server_stages(Json& report, const StageHistograms& stages) {
  // A key keeps the position of its first insertion.
  for (const std::string stage : {"proposed", "committed", "acknowledged", "received", "published",
                                  "verified", "written_to_student", "written_to_spectator"}) {
    if (stages.contains("tick_age." + stage)) {
      report["server_stages_ms"]["tick_age"][stage] = nullptr;
    }
  }
  for (const auto& [name, histogram] : stages) {
    if (histogram.get_count() > 0) {
      const size_t separator = name.find('.');
      report["server_stages_ms"][name.substr(0, separator)][name.substr(separator + 1)] = {
          {"mean", round_figure(1000 * histogram.sum_s / histogram.get_count())},
          {"p50", round_figure(1000 * histogram.get_quantile_s(0.5))},
          {"p99", round_figure(1000 * histogram.get_quantile_s(0.99))},
          {"p999", round_figure(1000 * histogram.get_quantile_s(0.999))},
          {"count", std::llround(histogram.get_count())}};
    }
  }
}

Json format_group(const GroupStatistics& statistics) {
  Json group;
  add_latency(group, "student_latency_ms", statistics.student_latency);
  add_latency(group, "student_steady_latency_ms", statistics.student_steady_latency);
  add_latency(group, "spectator_latency_ms", statistics.spectator_latency);
  add_latency(group, "ack_latency_ms", statistics.ack_latency);
  add_latency(group, "join_latency_ms", statistics.join_latency);
  add_latency(group, "warmup_join_latency_ms", statistics.warmup_join_latency);
  add_latency(group, "replay_latency_ms", statistics.replay_latency);
  if (!statistics.wait_and_transit.is_empty()) {
    Json& stages = group["stages_ms"];
    add_latency(stages, "wait_and_transit", statistics.wait_and_transit);
    add_latency(stages, "commit", statistics.commit);
    add_latency(stages, "ack_to_view", statistics.ack_to_view);
  }
  group["commands"] = {{"offered", statistics.offered_count},
                       {"acknowledged", statistics.acknowledged_count},
                       {"refused", statistics.refusal_counts},
                       {"refused_outside_faults", statistics.steady_refusal_count},
                       {"unresolved", statistics.unresolved_count}};
  group["command_results"] = statistics.result_counts;
  group["resync_count"] = statistics.resync_count;
  if (!statistics.tick_rates_hz.empty()) {
    group["tick_rate_hz_min"] = round_figure(std::ranges::min(statistics.tick_rates_hz));
  }
  if (!statistics.frame_bytes.is_empty()) {
    group["frame_bytes"] = {{"mean", round_figure(statistics.frame_bytes.get_mean())},
                            {"p99", *statistics.frame_bytes.get_quantile(0.99)}};
  }
  return group;
}

Json format_fault(const FaultEffects& effects) {
  const InjectedFault& injected = effects.injected;
  Json fault = {
      {"action", kFaultActionNames[static_cast<size_t>(injected.fault.action)]},
      {"role", get_role_name(injected.fault.role)},
      {"at_s", round_figure(to_seconds(injected.started_at))},
      {"nodes", injected.node_names},
      {"tick_gap_ms_max",
       to_milliseconds(std::max(effects.student_gap_max, effects.spectator_gap_max))},
      {"student_tick_gap_ms_max", to_milliseconds(effects.student_gap_max)},
      {"displaced_viewer_count", effects.displaced_viewer_count},
      {"recovery_s", round_figure(to_seconds(effects.recovered_at - injected.started_at))}};
  if (!effects.unaffected_student_latency_us.is_empty()) {
    fault["unaffected_student_p99_ms"] =
        format_quantile_ms(effects.unaffected_student_latency_us, 0.99);
  }
  return fault;
}

void add_resources(Json& report, const RunSummary& summary, ClusterObservations& observations) {
  observations.resource_use["generator"] = summary.generator_use;
  observations.process_counts["generator"] = summary.generator_count;
  add_latency(report, "generator_timer_lateness_ms", summary.generator_timer_lateness);
  for (const auto& [role, use] : observations.resource_use) {
    report["cpu_cores"][role] = round_figure(use.cpu_cores);
    report["rss_mib"][role] = std::round(use.rss_mib);
  }
  report["process_count"] = observations.process_counts;
  if (!observations.resource_peaks.empty()) {
    report["resource_trend"] = observations.resource_peaks;
  }
}

/// Returns true if there is no violation.
bool add_check_results(Json& report, const CheckResults& results) {
  report["checked"] = {{"commands", results.command_count},
                       {"frames", results.frame_count},
                       {"view_hashes", results.view_hash_count},
                       {"replayed_ticks", results.replayed_tick_count}};
  for (size_t index = 0; index < kViolationNames.size(); ++index) {
    report["violations"][kViolationNames[index]] = results.counts[index];
    if (results.counts[index] != 0) {
      report["violation_details"][kViolationNames[index]] = results.details[index];
    }
  }
  return std::ranges::max(results.counts) == 0;
}

/// Prints one line per figure.
void print_summary(const Json& value, const std::string& path) {
  const bool is_nested = value.is_structured() && std::ranges::any_of(value, [&](const Json& item) {
                           return item.is_structured() || (value.is_array() && item.is_string());
                         });
  if (!is_nested || path.starts_with("faults.") || path.ends_with(".commands")) {
    fmt::print("{} {}\n", path, value.dump(-1, ' ', false, Json::error_handler_t::replace));
    return;
  }
  for (const auto& item : value.items()) {
    print_summary(item.value(), path.empty() ? item.key() : path + "." + item.key());
  }
}

}  // namespace

Result<bool> write_report(const Workload& workload, const RunSummary& summary,
                          ClusterObservations observations,
                          const std::filesystem::path& report_file) {
  const RunStatistics& statistics = summary.statistics;
  Json report = {{"workload", workload.name}};
  for (size_t index = 0; index < statistics.groups.size(); ++index) {
    report["groups"][workload.groups[index].name] = format_group(statistics.groups[index]);
  }
  add_latency(report, "tick_commit_ms", statistics.tick_commit);
  add_server_stages(report, observations.stages);
  add_latency(report, "generator_lateness_ms", statistics.generator_lateness);
  report["faults"] = Json::array();
  for (const FaultEffects& effects : summary.faults) {
    report["faults"].push_back(format_fault(effects));
  }
  add_resources(report, summary, observations);

  std::vector<std::string>& failures = observations.failures;
  if (!statistics.stalled_arena_ids.empty()) {
    failures.push_back(fmt::format("{} arenas did not tick after the load ended, such as arena={}",
                                   statistics.stalled_arena_ids.size(),
                                   statistics.stalled_arena_ids.front()));
  }
  for (size_t index = 0; index < statistics.groups.size(); ++index) {
    const uint64_t refusal_count = statistics.groups[index].steady_refusal_count;
    if (refusal_count > 0 && !workload.groups[index].may_be_refused) {
      failures.push_back(
          fmt::format("{} in-limit commands of group={} were refused outside the fault periods",
                      refusal_count, workload.groups[index].name));
    }
  }
  failures.insert(failures.end(), summary.failures.begin(), summary.failures.end());
  const bool has_passed = add_check_results(report, summary.checks) && failures.empty();
  report["failures"] = failures;
  report["has_passed"] = has_passed;
  print_summary(report, "");
  std::fflush(stdout);
  std::ofstream file(report_file);
  if (!(file << report.dump(2, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush)) {
    return make_error(ErrorCode::kIoError, "cannot write report {}", report_file.string());
  }
  return has_passed;
}

}  // namespace tickarena::bench
