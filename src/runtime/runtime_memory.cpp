#include "runtime/runtime_memory.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "base/environment.hpp"
#include "base/text_file.hpp"

namespace tickarena {

Result<std::unique_ptr<RuntimeMemory>> RuntimeMemory::open(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status{};
  struct statfs file_system{};
  if (!file.is_open() || fstat(file.get(), &status) != 0 ||
      fstatfs(file.get(), &file_system) != 0) {
    return make_system_error("open", path);
  }
  if (status.st_uid != geteuid() || file_system.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be on a tmpfs and belong to user {}",
                      path.string(), geteuid());
  }
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("lock", path);
  }
  // A store to an unallocated page of a full tmpfs would raise SIGBUS.
  if (fallocate(file.get(), 0, 0, kRuntimeMemoryBytes) != 0) {
    return make_system_error("allocate", path);
  }
  void* address =
      mmap(nullptr, kRuntimeMemoryBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("map", path);
  }
  return std::make_unique<RuntimeMemory>(
      std::move(file), std::span(static_cast<char*>(address), kRuntimeMemoryBytes));
}

RuntimeMemory::~RuntimeMemory() {
  munmap(bytes_.data(), bytes_.size());
}

}  // namespace tickarena
