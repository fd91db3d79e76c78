// A library for LD_PRELOAD that adds CLOCK_OFFSET_S to the wall clock.

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (clock_id == CLOCK_REALTIME) {
    time->tv_sec += CLOCK_OFFSET_S;
  }
  return status;
}
