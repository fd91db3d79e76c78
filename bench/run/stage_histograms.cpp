#include "bench/stage_histograms.hpp"

#include <cmath>
#include <sstream>

namespace tickarena::bench {
namespace {

/// Returns the text between `opening` and the next `closing`, or an empty string.
std::string find_between(const std::string& line, std::string_view opening,
                         std::string_view closing) {
  const size_t position = line.find(opening);
  if (position == std::string::npos) {
    return {};
  }
  const size_t start = position + opening.size();
  return line.substr(start, line.find(closing, start) - start);
}

}  // namespace

void StageHistogram::add_difference(const StageHistogram& later, const StageHistogram& earlier) {
  for (const auto& [upper_bound, count] : later.counts) {
    counts[upper_bound] += count;
  }
  for (const auto& [upper_bound, count] : earlier.counts) {
    counts[upper_bound] -= count;
  }
  sum_s += later.sum_s - earlier.sum_s;
}

double StageHistogram::get_quantile_s(double fraction) const {
  const double rank = fraction * get_count();
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [upper_bound, count] : counts) {
    if (std::isinf(upper_bound)) {
      break;
    }
    if (count >= rank) {
      return std::lerp(lower_bound, upper_bound, (rank - lower_count) / (count - lower_count));
    }
    lower_bound = upper_bound;
    lower_count = count;
  }
  return lower_bound;
}

StageHistograms parse_stage_histograms(const std::string& text, NodeRole role) {
  StageHistograms histograms;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const std::string series = line.substr(0, line.find_first_of("{ "));
    const bool is_sum = series.ends_with("_seconds_sum");
    if (!is_sum && !series.ends_with("_seconds_bucket")) {
      continue;
    }
    const std::string metric = find_between(series, "tickarena_", "_seconds_");
    const std::string stage = find_between(line, "stage=\"", "\"");
    StageHistogram& histogram =
        histograms[stage.empty() ? fmt::format("{}.{}", get_role_name(role), metric)
                                 : fmt::format("{}.{}", metric, stage)];
    const double value = std::stod(line.substr(line.rfind(' ')));
    (is_sum ? histogram.sum_s : histogram.counts[std::stod(find_between(line, "le=\"", "\""))]) =
        value;
  }
  return histograms;
}

}  // namespace tickarena::bench
