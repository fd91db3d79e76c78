// A library for LD_PRELOAD that appends a line to EVENT_LOG for each write, rename, unlink and
// syncfs. The syncfs with the number FAILED_SYNC_NUMBER, counted from 1, fails.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

void log_event(const std::string& operation, const std::string& path) {
  static const int descriptor = open(std::getenv("EVENT_LOG"), O_WRONLY | O_APPEND);
  const std::string line = operation + " " + path + "\n";
  syscall(SYS_write, descriptor, line.data(), line.size());
}

}  // namespace

extern "C" {

ssize_t write(int descriptor, const void* data, size_t size) {
  log_event("write", std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return syscall(SYS_write, descriptor, data, size);
}

int rename(const char* old_path, const char* new_path) noexcept {
  log_event("rename", new_path);
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}

int unlink(const char* path) noexcept {
  log_event("unlink", path);
  return unlinkat(AT_FDCWD, path, 0);
}

// It does not sync, which would wait for the writes of all other tests.
int syncfs(int /*descriptor*/) noexcept {
  static std::atomic<int> sync_count = 0;
  if (std::to_string(++sync_count) == std::getenv("FAILED_SYNC_NUMBER")) {
    errno = EIO;
    return -1;
  }
  log_event("syncfs", "-");
  return 0;
}
}
