#include "app/cli/standard_streams.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/text_file.hpp"

namespace tickarena::cli {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      // The lowest free number is `descriptor`.
      open("/dev/null", O_RDONLY);
    }
  }
}

Result<void> flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return make_system_error("write to", "standard output");
  }
  return {};
}

}  // namespace tickarena::cli
