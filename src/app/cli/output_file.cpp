#include "app/cli/output_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.hpp"
#include "base/text_file.hpp"

namespace tickarena::cli {

Result<void> write_output_file(
    const std::string& path,
    const std::function<Result<void>(const ByteConsumer&)>& write_content) {
  std::error_code ignored_error;
  if (const auto status = std::filesystem::status(path, ignored_error);
      exists(status) && !is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path);
  }
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, getpid());
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      std::fopen(temporary_path.c_str(), "wb"), std::fclose);
  if (!file) {
    return make_system_error("write", path);
  }
  Result<void> result = write_content([&](ByteView bytes) -> Result<void> {
    if (std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size()) {
      return make_system_error("write", path);
    }
    return {};
  });
  if (result && (std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0 ||
                 std::rename(temporary_path.c_str(), path.c_str()) != 0)) {
    result = make_system_error("write", path);
  }
  std::filesystem::remove(temporary_path, ignored_error);
  TICKARENA_RETURN_IF_ERROR(result);
  const FileDescriptor directory(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // A directory can be writable without being readable.
  if ((directory.is_open() ? fsync(directory.get()) : syncfs(fileno(file.get()))) != 0) {
    return make_system_error("sync the directory of", path);
  }
  return {};
}

}  // namespace tickarena::cli
