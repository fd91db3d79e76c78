// A library for LD_PRELOAD that adds 20 minutes to time(), with which a request is signed.

#include <ctime>

extern "C" time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  const time_t unix_s = now.tv_sec + 1200;
  if (result != nullptr) {
    *result = unix_s;
  }
  return unix_s;
}
