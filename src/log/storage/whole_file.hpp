#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/file_system.hpp"

namespace tickarena {

/// Ends the name of a file that replace_file() has not completed.
inline constexpr std::string_view kTemporarySuffix = ".tmp";

/// Bulk data reaches the disk in pieces of this size, so that a concurrent WAL sync never waits
/// behind much of it.
inline constexpr size_t kBulkWriteBytes = size_t{256} << 10;

/// Blocks.
Result<Bytes> read_file(FileSystem& file_system, const std::string& path,
                        OpenMode mode = OpenMode::kExisting);

/// As read_file(), but the result is empty if the file opens and repeated reads of it fail.
Result<std::optional<Bytes>> read_file_if_readable(FileSystem& file_system,
                                                   const std::string& path);

/// Gives `path` the `content` atomically. It is durable once the caller has synced the directory.
/// Blocks.
Result<void> replace_file(FileSystem& file_system, const std::string& path, ByteView content);

}  // namespace tickarena
