#pragma once

#include <functional>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena::cli {

using ByteConsumer = std::function<Result<void>(ByteView)>;

/// Passes `write_content` a function that appends to the file. Replaces `path` only after the whole
/// content is synced, so that a failure leaves an existing file unchanged. On success the file
/// survives a power loss.
Result<void> write_output_file(
    const std::string& path, const std::function<Result<void>(const ByteConsumer&)>& write_content);

}  // namespace tickarena::cli
