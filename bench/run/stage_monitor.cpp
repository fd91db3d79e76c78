#include "bench/stage_monitor.hpp"

namespace tickarena::bench {
namespace {

constexpr Duration kScrapeInterval = 5s;
constexpr Duration kScrapeTimeout = 2s;

}  // namespace

StageMonitor::StageMonitor(Environment& environment, const Workload& workload,
                           const LocalCluster& cluster, RunClock& clock)
    : workload_(workload), cluster_(cluster), clock_(clock), client_(environment) {
  clock.schedule_task(workload.warmup, [this] { scrape_nodes(workload_.warmup); });
}

void StageMonitor::scrape_nodes(Duration due) {
  for (const LocalNode& node : cluster_.get_nodes()) {
    const std::optional<pid_t> process_id = cluster_.get_process_id(node.config.node_id);
    if (!process_id) {
      continue;
    }
    // Everything that a process records counts if it started after warm-up.
    previous_scrapes_.try_emplace(
        *process_id, due == workload_.warmup ? std::nullopt : std::optional(StageHistograms{}));
    ++pending_request_count_;
    client_.send_request(
        "http://" + node.config.metrics.listen_address, {.target = "/metrics"}, kScrapeTimeout,
        [this, &node, process_id](const Result<HttpResponse>& response) {
          --pending_request_count_;
          if (response && response->status == 200) {
            add_scrape(*process_id, parse_stage_histograms(response->body, node.config.role));
          }
        });
  }
  if (due < workload_.duration) {
    const Duration next_due = std::min(due + kScrapeInterval, workload_.duration);
    clock_.schedule_task(next_due, [this, next_due] { scrape_nodes(next_due); });
  }
}

void StageMonitor::add_scrape(pid_t process_id, StageHistograms histograms) {
  std::optional<StageHistograms>& previous = previous_scrapes_.at(process_id);
  if (previous) {
    for (const auto& [name, histogram] : histograms) {
      totals_[name].add_difference(histogram, (*previous)[name]);
    }
  }
  previous = std::move(histograms);
}

}  // namespace tickarena::bench
