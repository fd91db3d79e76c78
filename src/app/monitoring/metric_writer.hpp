#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/instruments.hpp"

namespace prometheus {
struct MetricFamily;
}

namespace tickarena {

struct MetricLabel {
  std::string_view name;
  std::string_view value;
};

/// Identifies one time series. Series of one `name` form a family, with the `help` of the first.
struct Series {
  /// Without the prefix "tickarena_".
  std::string_view name;
  std::string_view help;
  /// None if its name is empty.
  MetricLabel label;
};

/// Collects the samples of one scrape.
class MetricWriter {
 public:
  MetricWriter();
  ~MetricWriter();

  void add_counter(const Series& series, auto value) {
    add_value(series, /*is_counter=*/true, static_cast<double>(value));
  }
  void add_gauge(const Series& series, auto value) {
    add_value(series, /*is_counter=*/false, static_cast<double>(value));
  }
  /// Adds the sum of `parts`, in seconds.
  void add_histogram(const Series& series, std::span<const DurationHistogram* const> parts);

  /// Returns the Prometheus text format, version 0.0.4.
  [[nodiscard]] std::string format_text() const;

 private:
  void add_value(const Series& series, bool is_counter, double value);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace tickarena
