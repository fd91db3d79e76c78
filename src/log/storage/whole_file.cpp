#include "log/storage/whole_file.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"

namespace tickarena {

Result<Bytes> read_file(FileSystem& file_system, const std::string& path, OpenMode mode) {
  const auto file = file_system.open_file(path, mode);
  TICKARENA_RETURN_IF_ERROR(file);
  return (*file)->get_size().and_then([&](uint64_t size) { return (*file)->read(0, size); });
}

Result<std::optional<Bytes>> read_file_if_readable(FileSystem& file_system,
                                                   const std::string& path) {
  // A failure to open, such as a missing permission, is no damage.
  TICKARENA_RETURN_IF_ERROR(file_system.open_file(path, OpenMode::kExisting));
  constexpr int kAttemptCount = 3;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    Result<Bytes> content = read_file(file_system, path);
    if (content) {
      return std::move(*content);
    }
    spdlog::error("{} is unreadable: {}", path, content.error().message);
  }
  record_coverage("log.unreadable_file");
  return std::nullopt;
}

Result<void> replace_file(FileSystem& file_system, const std::string& path, ByteView content) {
  const std::string temporary_path = path + std::string(kTemporarySuffix);
  const auto file = file_system.open_file(temporary_path, OpenMode::kCreate);
  TICKARENA_RETURN_IF_ERROR(file);
  for (size_t offset = 0; offset < content.size(); offset += kBulkWriteBytes) {
    Result<void> result =
        (*file)->write(offset, content.substr(offset, kBulkWriteBytes)).and_then([&] {
          return (*file)->sync();
        });
    if (!result) {
      // On a full disk the partial file would take the space that a deletion frees.
      static_cast<void>(file_system.remove_file(temporary_path));
      return result;
    }
  }
  return file_system.rename_file(temporary_path, path);
}

}  // namespace tickarena
