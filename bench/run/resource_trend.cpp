#include "bench/resource_trend.hpp"

namespace tickarena::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTrendSampleInterval = 10s;
constexpr double kBytesPerMebibyte = 1 << 20;

/// Calls `visit` for the entries that `Iterator` finds. The directory may change or vanish.
template <typename Iterator, typename Visitor>
void visit_entries(const fs::path& directory, Visitor visit) {
  std::error_code error;
  for (Iterator entry(directory, error); !error && entry != Iterator(); entry.increment(error)) {
    visit(*entry);
  }
}

/// Adds the use of one node to `totals`, by name of the figure.
void add_node_use(const LocalNode& node, pid_t process_id, std::map<std::string, double>& totals) {
  const std::string role(get_role_name(node.config.role));
  totals[role + "_rss_mib"] += sample_process(process_id).value_or(ProcessSample{}).rss_mib;
  double& descriptor_count = totals[role + "_descriptor_count"];
  visit_entries<fs::directory_iterator>(fmt::format("/proc/{}/fd", process_id),
                                        [&](const auto& /*entry*/) { ++descriptor_count; });
  if (node.config.role != NodeRole::kSequencer) {
    return;
  }
  visit_entries<fs::recursive_directory_iterator>(
      node.config.data_directory, [&](const fs::directory_entry& entry) {
        std::error_code error;
        const auto byte_count = static_cast<double>(entry.file_size(error));
        const bool is_wal = entry.path().filename().string().starts_with("wal-");
        totals[is_wal ? "wal_mib" : "other_data_mib"] += error ? 0 : byte_count / kBytesPerMebibyte;
      });
}

}  // namespace

ResourceTrend::ResourceTrend(const Workload& workload, const LocalCluster& cluster, RunClock& clock)
    : workload_(workload), cluster_(cluster), clock_(clock) {
  if (workload.duration >= 2 * kPeriod) {
    clock.schedule_task(kTrendSampleInterval, [this] { sample_nodes(kTrendSampleInterval); });
  }
}

void ResourceTrend::sample_nodes(Duration due) {
  std::map<std::string, double> totals;
  for (const LocalNode& node : cluster_.get_nodes()) {
    if (const std::optional<pid_t> process_id = cluster_.get_process_id(node.config.node_id)) {
      add_node_use(node, *process_id, totals);
    }
  }
  for (const auto& [name, total] : totals) {
    std::vector<uint64_t>& peaks = peaks_[name];
    peaks.resize(due / kPeriod + 1);
    peaks.back() = std::max(peaks.back(), static_cast<uint64_t>(total));
  }
  if (const Duration next_due = due + kTrendSampleInterval; next_due < workload_.duration) {
    clock_.schedule_task(next_due, [this, next_due] { sample_nodes(next_due); });
  }
}

}  // namespace tickarena::bench
