#include "runtime/posix_file_system.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

namespace tickarena {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> make_io_error(std::string_view operation, const fs::path& path,
                                    int error_number = errno) {
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                    "cannot {} path={}: {}", operation, path.string(),
                    std::generic_category().message(error_number));
}

class Descriptor {
 public:
  static Result<Descriptor> open(const fs::path& path, int flags) {
    const int number = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (number < 0) {
      return make_io_error("open", path);
    }
    return Descriptor(number);
  }

  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor() {
    if (number_ >= 0) {
      ::close(number_);
    }
  }

  [[nodiscard]] int get_number() const { return number_; }

 private:
  explicit Descriptor(int number) : number_(number) {}

  int number_;
};

Result<void> sync_directory_at(const fs::path& path) {
  const Result<Descriptor> directory = Descriptor::open(path, O_RDONLY | O_DIRECTORY);
  TICKARENA_RETURN_IF_ERROR(directory);
  if (fsync(directory->get_number()) != 0) {
    return make_io_error("sync", path);
  }
  return {};
}

/// `path` must be absolute. Syncs its entry even if it exists, because the earlier attempt that
/// created it may have failed or been killed before the sync.
Result<void> create_directories_durably(const fs::path& path) {
  if (std::error_code error; !fs::is_directory(path.parent_path(), error)) {
    TICKARENA_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  }
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_io_error("create", path);
  }
  return sync_directory_at(path.parent_path());
}

class PosixFile final : public File {
 public:
  /// Reads always use `descriptor`, so that they need no alignment.
  PosixFile(fs::path path, Descriptor descriptor, std::optional<Descriptor> direct_descriptor)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        direct_descriptor_(std::move(direct_descriptor)) {}

  Result<Bytes> read(uint64_t offset, size_t size) override {
    const Result<uint64_t> file_size = get_size();
    TICKARENA_RETURN_IF_ERROR(file_size);
    Bytes data(std::min(size, *file_size - std::min(offset, *file_size)), '\0');
    for (size_t read_size = 0; read_size < data.size();) {
      const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_.get_number(), &data[read_size],
                                                     data.size() - read_size,
                                                     static_cast<off_t>(offset + read_size)));
      if (count < 0) {
        return make_io_error("read", path_);
      }
      if (count == 0) {
        data.resize(read_size);
      }
      read_size += count;
    }
    return data;
  }

  Result<void> write(uint64_t offset, ByteView data) override {
    if (!direct_descriptor_) {
      return write_all(descriptor_, offset, data);
    }
    // A vector with an aligned allocator would copy byte by byte.
    struct alignas(kDirectBlockSize) Block {
      std::array<char, kDirectBlockSize> bytes;
    };
    const auto blocks = std::make_unique_for_overwrite<Block[]>(  // NOLINT(*-avoid-c-arrays)
        (data.size() + kDirectBlockSize - 1) / kDirectBlockSize);
    char* const aligned_data = reinterpret_cast<char*>(blocks.get());
    return write_all(*direct_descriptor_, offset,
                     {aligned_data, data.copy(aligned_data, data.size())});
  }

  Result<void> sync() override {
    if (fdatasync(descriptor_.get_number()) != 0) {
      return make_io_error("sync", path_);
    }
    return {};
  }

  Result<uint64_t> get_size() override {
    // Unlike stat(), this does not query timestamps, which would make the next write update them.
    const off_t size = lseek(descriptor_.get_number(), 0, SEEK_END);
    if (size < 0) {
      return make_io_error("get the size of", path_);
    }
    return size;
  }

 private:
  Result<void> write_all(const Descriptor& descriptor, uint64_t offset, ByteView data) {
    while (!data.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          pwrite(descriptor.get_number(), data.data(), data.size(), static_cast<off_t>(offset)));
      if (count < 0) {
        return make_io_error("write", path_);
      }
      data.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  const fs::path path_;
  const Descriptor descriptor_;
  const std::optional<Descriptor> direct_descriptor_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(fs::path root, Descriptor lock)
      : root_(std::move(root)), lock_(std::move(lock)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    fs::path full_path = root_ / path;
    if (mode == OpenMode::kCreate) {
      TICKARENA_RETURN_IF_ERROR(prepare_directory(fs::path(path).parent_path()));
    }
    const int access_flags =
        mode == OpenMode::kExisting || mode == OpenMode::kUncached ? O_RDONLY : O_RDWR;
    Result<Descriptor> descriptor = Descriptor::open(
        full_path, access_flags | (mode == OpenMode::kCreate ? O_CREAT | O_TRUNC : 0));
    TICKARENA_RETURN_IF_ERROR(descriptor);
    if (mode == OpenMode::kUncached) {
      if (const int error_number =
              posix_fadvise(descriptor->get_number(), 0, 0, POSIX_FADV_DONTNEED);
          error_number != 0) {
        return make_io_error("evict the cached pages of", full_path, error_number);
      }
    }
    std::optional<Descriptor> direct_descriptor;
    if (mode == OpenMode::kDirect) {
      // Where O_DIRECT is unsupported, writes use the page cache and are equally durable.
      if (Result<Descriptor> direct = Descriptor::open(full_path, O_WRONLY | O_DIRECT)) {
        direct_descriptor.emplace(std::move(*direct));
      }
    }
    return std::make_unique<PosixFile>(std::move(full_path), std::move(*descriptor),
                                       std::move(direct_descriptor));
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_io_error("list", root_ / directory, error.value());
    }
    std::ranges::sort(names);
    return names;
  }

  Result<std::vector<std::string>> list_files_recursively(const std::string& directory) override {
    std::vector<std::string> paths;
    std::error_code error;
    for (fs::recursive_directory_iterator entry(
             root_ / directory, fs::directory_options::follow_directory_symlink, error);
         !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
      if (entry->is_regular_file(error)) {
        paths.push_back(entry->path().lexically_relative(root_));
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_io_error("list", root_ / directory, error.value());
    }
    std::ranges::sort(paths);
    return paths;
  }

  Result<void> rename_file(const std::string& old_path, const std::string& new_path) override {
    const fs::path full_path = root_ / old_path;
    if (::rename(full_path.c_str(), (root_ / new_path).c_str()) != 0) {
      return make_io_error("rename", full_path);
    }
    return {};
  }

  Result<void> link_file(const std::string& path, const std::string& new_path) override {
    TICKARENA_RETURN_IF_ERROR(prepare_directory(fs::path(new_path).parent_path()));
    const fs::path full_path = root_ / path;
    if (link(full_path.c_str(), (root_ / new_path).c_str()) != 0) {
      return make_io_error("create a hard link to", full_path);
    }
    return {};
  }

  Result<void> remove_file(const std::string& path) override {
    const fs::path full_path = root_ / path;
    if (unlink(full_path.c_str()) != 0) {
      return make_io_error("remove", full_path);
    }
    return {};
  }

  Result<void> sync_directory(const std::string& directory) override {
    return sync_directory_at(root_ / directory);
  }

 private:
  /// Makes each component of the relative path `directory` durable, once per process.
  Result<void> prepare_directory(const fs::path& directory) {
    std::unique_lock lock(creation_mutex_);
    fs::path prefix = root_;
    for (const fs::path& component : directory) {
      prefix /= component;
      if (!durable_directories_.contains(prefix)) {
        // Threads that race for one directory each sync it, so none sees it before it is durable.
        lock.unlock();
        TICKARENA_RETURN_IF_ERROR(create_directories_durably(prefix));
        lock.lock();
        durable_directories_.insert(prefix);
      }
    }
    return {};
  }

  const fs::path root_;
  const Descriptor lock_;
  std::mutex creation_mutex_;
  std::set<fs::path> durable_directories_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> open_data_directory(const std::string& data_directory) {
  fs::path root = fs::absolute(data_directory);
  // The parent of a directory that the operator created need not be readable.
  if (std::error_code error; !fs::is_directory(root, error)) {
    TICKARENA_RETURN_IF_ERROR(create_directories_durably(root));
  }
  Result<Descriptor> lock = Descriptor::open(root, O_RDONLY | O_DIRECTORY);
  TICKARENA_RETURN_IF_ERROR(lock);
  if (flock(lock->get_number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_io_error("lock", root);
    }
    return make_error(ErrorCode::kUnavailable, "data_directory={} is in use by another process",
                      data_directory);
  }
  return std::make_unique<PosixFileSystem>(std::move(root), std::move(*lock));
}

}  // namespace tickarena
