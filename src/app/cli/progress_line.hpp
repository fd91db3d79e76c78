#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <string>

namespace tickarena::cli {

/// Shows the progress of long work on a terminal, and erases it afterwards.
class ProgressLine {
 public:
  ~ProgressLine() { print_line(""); }

  void print_line(const std::string& text) const {
    if (is_terminal_) {
      fmt::print(stderr, "\r\x1b[K{}", text);
    }
  }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

}  // namespace tickarena::cli
