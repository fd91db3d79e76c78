#include "roles/sequencer/storage/upload_pacer.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

/// A sequencer at its capacity produces about one pack and 1 MB of history per second.
constexpr Duration kUploadIntervalMin = 100ms;
constexpr int64_t kUploadBytesPerSMax = int64_t{16} << 20;
constexpr Duration kIdleDelay = 1s;

}  // namespace

UploadPacer::UploadPacer(Environment& environment) : environment_(environment) {
  environment_.add_poller(*this);
}

void UploadPacer::schedule_upload(size_t size_bytes, Task start_upload) {
  uploads_.push_back({size_bytes, std::move(start_upload)});
}

Instant UploadPacer::poll() {
  if (std::exchange(has_new_tick_, false)) {
    idle_time_ = environment_.get_time() + kIdleDelay;
  }
  for (; !uploads_.empty(); uploads_.pop_front()) {
    const Instant now = environment_.get_time();
    if (const Instant due_time = std::min(idle_time_, next_upload_time_); now < due_time) {
      return due_time;
    }
    Upload& upload = uploads_.front();
    const Duration transfer_time =
        Duration(1s) * static_cast<int64_t>(upload.size_bytes) / kUploadBytesPerSMax;
    next_upload_time_ = now + std::max(kUploadIntervalMin, transfer_time);
    environment_.post(std::move(upload.start));
  }
  return kNever;
}

}  // namespace tickarena
