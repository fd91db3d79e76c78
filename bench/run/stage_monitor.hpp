#pragma once

#include <map>
#include <string>

#include "app/local_cluster/local_cluster.hpp"
#include "bench/run_clock.hpp"
#include "bench/stage_histograms.hpp"
#include "net/http_client.hpp"

namespace tickarena::bench {

/// Scrapes the histograms of a local cluster's nodes, across their restarts. Timers refer to it, so
/// it must live until the event loop stops.
class StageMonitor {
 public:
  StageMonitor(Environment& environment, const Workload& workload, const LocalCluster& cluster,
               RunClock& clock);

  [[nodiscard]] bool is_scraping() const { return pending_request_count_ > 0; }
  /// Returns what all nodes recorded after warm-up. A killed node's last seconds are missing.
  [[nodiscard]] const StageHistograms& get_histograms() const { return totals_; }

 private:
  void scrape_nodes(Duration due);
  void add_scrape(pid_t process_id, StageHistograms histograms);

  const Workload& workload_;
  const LocalCluster& cluster_;
  RunClock& clock_;
  HttpClient client_;
  size_t pending_request_count_ = 0;
  /// The newest scrape of each process. Nothing: it ran during warm-up and has not answered yet.
  std::map<pid_t, std::optional<StageHistograms>> previous_scrapes_;
  StageHistograms totals_;
};

}  // namespace tickarena::bench
