#include "runtime/bulk_writer.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

namespace tickarena {
namespace {

/// The syncfs() of a network or FUSE file system need not reach the server's disk.
constexpr std::array<uint32_t, 4> kLocalFileSystemTypes{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                                        BTRFS_SUPER_MAGIC, TMPFS_MAGIC};
/// An earlier syncfs() succeeds after a failed writeback.
constexpr const char* kKernelReleaseMin = "5.8";

bool has_reliable_syncfs(const FileDescriptor& directory) {
  struct statfs file_system{};
  utsname system{};
  return fstatfs(directory.get(), &file_system) == 0 &&
         std::ranges::count(kLocalFileSystemTypes, static_cast<uint32_t>(file_system.f_type)) !=
             0 &&
         uname(&system) == 0 && strverscmp(system.release, kKernelReleaseMin) >= 0;
}

tl::unexpected<Error> make_bulk_error(std::string_view operation, std::string_view path) {
  return make_error(ErrorCode::kIoError, "cannot {} path={}: {}", operation, path,
                    std::generic_category().message(errno));
}

}  // namespace

std::unique_ptr<BulkWriter> BulkWriter::open(const std::string& root) {
  mkdir(root.c_str(), S_IRWXU);
  FileDescriptor descriptor(::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open() || !has_reliable_syncfs(descriptor)) {
    return nullptr;
  }
  return std::unique_ptr<BulkWriter>(new BulkWriter(root, std::move(descriptor)));
}

Result<void> BulkWriter::write_file(const std::string& directory, const std::string& name,
                                    ByteView content) const {
  const std::string path = fmt::format("{}/{}/{}", root_, directory, name);
  const auto create_file = [&] {
    return FileDescriptor(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  };
  FileDescriptor file = create_file();
  if (!file.is_open() && errno == ENOENT &&
      (mkdirat(descriptor_.get(), directory.c_str(), S_IRWXU) == 0 || errno == EEXIST)) {
    file = create_file();
  }
  if (!file.is_open()) {
    return make_bulk_error("create", path);
  }
  while (!content.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(file.get(), content.data(), content.size()));
    if (count < 0) {
      const auto error = make_bulk_error("write", path);
      // On a full disk the partial file would take the space that a deletion frees.
      unlink(path.c_str());
      return error;
    }
    content.remove_prefix(count);
  }
  return {};
}

Result<void> BulkWriter::sync_file_system() {
  const std::lock_guard lock(sync_mutex_);
  // Without a journal, ext4 writes its last metadata after syncfs() has flushed the disk's cache.
  if (sync_result_ && (syncfs(descriptor_.get()) != 0 || fsync(descriptor_.get()) != 0)) {
    sync_result_ = make_bulk_error("sync the file system of", root_);
  }
  return sync_result_;
}

}  // namespace tickarena
