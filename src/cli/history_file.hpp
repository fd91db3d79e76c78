#pragma once

#include <functional>
#include <string>

#include "api_client/history_download.hpp"

/// An exported history: the text "tickarena history 1\n", then each serialized pb::HistoryPage as
/// {u32 size, u64 hash of the page, page}, then a record of size 0.
namespace tickarena::cli {

/// Passes each page in order to the consumer, and stops at the first error.
using HistorySource = std::function<Result<void>(const HistoryConsumer&)>;

/// Replaces `path` only if all pages were written.
Result<void> write_history_file(const std::string& path, const HistorySource& source);

/// Returns kUnsupportedVersion for another format, and kCorruptData for a truncated or altered
/// file.
Result<void> read_history_file(const std::string& path, const HistoryConsumer& consumer);

}  // namespace tickarena::cli
