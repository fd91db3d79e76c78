#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstddef>
#include <mutex>

namespace tickarena {

/// Limits the request bodies that the threads of a restore send at a time.
class UploadWindow {
 public:
  /// Below the 24 MiB that a gateway admits of one subject, and above its largest request.
  static constexpr size_t kBytesMax = size_t{16} << 20;

  /// Holds a part of the window for its lifetime.
  class Lease {
   public:
    /// Waits until `size_bytes` are free. No other lease is granted meanwhile.
    Lease(UploadWindow& window, size_t size_bytes)
        : window_(window), size_bytes_(std::min(size_bytes, kBytesMax)) {
      const std::lock_guard queue_lock(window_.queue_mutex_);
      std::unique_lock lock(window_.mutex_);
      window_.release_.wait(lock,
                            [this] { return window_.used_bytes_ + size_bytes_ <= kBytesMax; });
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
  /// Held by the one thread that waits for `release_`.
  std::mutex queue_mutex_;
  std::mutex mutex_;
  std::condition_variable release_;
  size_t used_bytes_ = 0;
};

}  // namespace tickarena
