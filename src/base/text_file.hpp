#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace tickarena {

/// Returns the content of `path`, or kTooLarge if it has more than `size_max` bytes.
Result<std::string> read_text_file(const std::filesystem::path& path, size_t size_max);

/// Replaces `path` atomically and durably with a file that only its owner can read.
Result<void> write_private_file(const std::filesystem::path& path, std::string_view content);

/// Creates `path` and its parents unless they exist.
Result<void> make_directory(const std::filesystem::path& path);

/// Returns kIoError with the text of `errno`, for example "cannot open FILE: Permission denied".
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view action,
                                                      const std::string& subject);

}  // namespace tickarena
