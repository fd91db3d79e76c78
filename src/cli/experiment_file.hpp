#pragma once

#include <functional>
#include <string>

#include "api_client/history_download.hpp"

/// The export format; see docs/experiments.md.
namespace tickarena::cli {

/// Passes each page in order to the consumer, and stops at the first error.
using HistorySource = std::function<Result<void>(const HistoryConsumer&)>;

/// The pages of `source` must cover exactly the ticks of `header`. Replaces `path` only if all of
/// them were written.
Result<void> write_experiment_file(const std::string& path, const pb::ExperimentHeader& header,
                                   const HistorySource& source);

/// Passes each page to `consumer` and returns the header. Returns kUnsupportedVersion for another
/// format or engine, and kCorruptData for a truncated or altered file.
Result<pb::ExperimentHeader> read_experiment_file(const std::string& path,
                                                  const HistoryConsumer& consumer);

}  // namespace tickarena::cli
