// A library for LD_PRELOAD that records what a power loss would leave of DATA_DIRECTORY.
//
// SYNC_DIRECTORY/tree has a hard link for each file as of its directory's last sync.
// SYNC_DIRECTORY/undo/INODE has an UndoHeader and the overwritten bytes for each pwrite() since the
// file's last sync. power_loss.py rebuilds the directory from these two.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;

/// Replaces the real sync, so that a power loss often falls between a write and its sync.
constexpr std::chrono::milliseconds kSyncDuration(4);

struct UndoHeader {
  int64_t file_size;
  int64_t offset;
  int64_t byte_count;
};

std::recursive_mutex record_mutex;

fs::path get_path(int descriptor) {
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

fs::path get_undo_path(int descriptor) {
  struct stat status{};
  fstat(descriptor, &status);
  return fs::path(std::getenv("SYNC_DIRECTORY")) / "undo" / std::to_string(status.st_ino);
}

/// Returns the names of the regular files in `directory`, by inode.
std::map<ino_t, fs::path> list_files(const fs::path& directory) {
  std::map<ino_t, fs::path> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (struct stat status{}; stat(entry.path().c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      names[status.st_ino] = entry.path().filename();
    }
  }
  return names;
}

void record_directory(const fs::path& directory) {
  const fs::path tree = fs::path(std::getenv("SYNC_DIRECTORY")) / "tree" /
                        fs::relative(directory, std::getenv("DATA_DIRECTORY"));
  fs::create_directories(tree);
  std::map<ino_t, fs::path> old_names = list_files(tree);
  // Each step is atomic, because the process can be killed between any two.
  for (const auto& [inode, name] : list_files(directory)) {
    const auto old_name = old_names.extract(inode);
    if (old_name && fs::equivalent(tree / old_name.mapped(), directory / name)) {
      fs::rename(tree / old_name.mapped(), tree / name);
    } else {
      const fs::path link = fs::path(std::getenv("SYNC_DIRECTORY")) / "link";
      fs::remove(link);
      fs::create_hard_link(directory / name, link);
      fs::rename(link, tree / name);
    }
  }
  for (const auto& [inode, name] : old_names) {
    if (!fs::exists(directory / name)) {
      fs::remove(tree / name);
    }
  }
}

}  // namespace

extern "C" {

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  const std::lock_guard lock(record_mutex);
  // The descriptor may be write-only, or need aligned reads.
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  std::ifstream file(path);
  std::string old_bytes(size, '\0');
  file.seekg(offset).read(old_bytes.data(), static_cast<std::streamsize>(size));
  const UndoHeader header{static_cast<int64_t>(fs::file_size(path)), offset, file.gcount()};
  std::ofstream(get_undo_path(descriptor), std::ios::app)
      .write(reinterpret_cast<const char*>(&header), sizeof(header))
      .write(old_bytes.data(), header.byte_count);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

int fsync(int descriptor) {
  std::this_thread::sleep_for(kSyncDuration);
  const std::lock_guard lock(record_mutex);
  if (const fs::path path = get_path(descriptor); fs::is_directory(path)) {
    record_directory(path);
  } else {
    fs::remove(get_undo_path(descriptor));
  }
  return 0;
}

int fdatasync(int descriptor) {
  return fsync(descriptor);
}

// These two wait while a directory is being recorded.

int rename(const char* old_path, const char* new_path) noexcept {
  const std::lock_guard lock(record_mutex);
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}

int unlink(const char* path) noexcept {
  const std::lock_guard lock(record_mutex);
  return unlinkat(AT_FDCWD, path, 0);
}

}  // extern "C"
