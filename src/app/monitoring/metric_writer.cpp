#include "app/monitoring/metric_writer.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>

namespace tickarena {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

prometheus::ClientMetric& add_series(std::vector<MetricFamily>& families, const Series& series,
                                     MetricType type) {
  const std::string name = "tickarena_" + std::string(series.name);
  auto family = std::ranges::find(families, name, &MetricFamily::name);
  if (family == families.end()) {
    family = families.insert(family, {name, std::string(series.help), type});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  if (!series.label.name.empty()) {
    metric.label.push_back({std::string(series.label.name), std::string(series.label.value)});
  }
  return metric;
}

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

MetricWriter::MetricWriter() = default;
MetricWriter::~MetricWriter() = default;

void MetricWriter::add_value(const Series& series, bool is_counter, double value) {
  if (is_counter) {
    add_series(families_, series, MetricType::Counter).counter.value = value;
  } else {
    add_series(families_, series, MetricType::Gauge).gauge.value = value;
  }
}

void MetricWriter::add_histogram(const Series& series,
                                 std::span<const DurationHistogram* const> parts) {
  auto& histogram = add_series(families_, series, MetricType::Histogram).histogram;
  for (size_t index = 0; index < DurationHistogram::kBucketCount; ++index) {
    for (const DurationHistogram* part : parts) {
      histogram.sample_count += part->get_count(index);
    }
    const double upper_bound = index + 1 < DurationHistogram::kBucketCount
                                   ? convert_to_seconds(DurationHistogram::get_upper_bound(index))
                                   : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({histogram.sample_count, upper_bound});
  }
  for (const DurationHistogram* part : parts) {
    histogram.sample_sum += convert_to_seconds(part->get_sum());
  }
}

std::string MetricWriter::format_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

}  // namespace tickarena
