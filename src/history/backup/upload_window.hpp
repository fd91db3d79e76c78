#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstddef>
#include <mutex>

namespace tickarena {

/// Limits the bytes that the threads of a restore have in progress.
class UploadWindow {
 public:
  explicit UploadWindow(size_t capacity_bytes)
      : capacity_bytes_(std::max<size_t>(capacity_bytes, 1)) {}

  /// Holds a part of the window for its lifetime.
  class Lease {
   public:
    /// Waits until `size_bytes` are free, or the whole window if it is smaller. No other lease is
    /// granted meanwhile.
    Lease(UploadWindow& window, size_t size_bytes)
        : window_(window), size_bytes_(std::min(size_bytes, window.capacity_bytes_)) {
      const std::lock_guard queue_lock(window_.queue_mutex_);
      std::unique_lock lock(window_.mutex_);
      window_.release_.wait(
          lock, [this] { return window_.used_bytes_ + size_bytes_ <= window_.capacity_bytes_; });
      window_.used_bytes_ += size_bytes_;
    }
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() {
      const std::lock_guard lock(window_.mutex_);
      window_.used_bytes_ -= size_bytes_;
      window_.release_.notify_one();
    }

   private:
    UploadWindow& window_;
    size_t size_bytes_;
  };

 private:
  const size_t capacity_bytes_;
  /// Held by the one thread that waits for `release_`.
  std::mutex queue_mutex_;
  std::mutex mutex_;
  std::condition_variable release_;
  size_t used_bytes_ = 0;
};

}  // namespace tickarena
