#include "base/text_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "base/file_descriptor.hpp"

namespace tickarena {

Result<std::string> read_text_file(const std::filesystem::path& path, size_t size_max) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("open", path);
  }
  std::string content;
  std::array<char, 65536> buffer{};
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) {
      return make_system_error("read", path);
    }
    content.append(buffer.data(), size);
    if (content.size() > size_max) {
      return make_error(ErrorCode::kTooLarge, "{} exceeds the maximum of {} bytes", path.string(),
                        size_max);
    }
  }
  return content;
}

Result<void> write_private_file(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  while (file.is_open() && !content.empty()) {
    const ssize_t size = write(file.get(), content.data(), content.size());
    if (size < 0) {
      return make_system_error("write", path);
    }
    content.remove_prefix(size);
  }
  if (!file.is_open() || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("write", path);
  }
  const FileDescriptor directory(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get()) != 0) {
    return make_system_error("sync the directory of", path);
  }
  return {};
}

Result<void> make_directory(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::create_directories(path, error) && error) {
    return make_error(ErrorCode::kIoError, "cannot create directory {}: {}", path.string(),
                      error.message());
  }
  return {};
}

tl::unexpected<Error> make_system_error(std::string_view action, const std::string& subject) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", action, subject,
                    std::generic_category().message(errno));
}

}  // namespace tickarena
