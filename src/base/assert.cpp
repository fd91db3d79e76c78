#include "base/assert.hpp"

#include <cstdio>
#include <cstdlib>

namespace tickarena {

void fail_assertion(const char* file, int line, std::string_view condition) {
  std::fprintf(stderr, "%s:%d: assertion failed: %.*s\n", file, line,
               static_cast<int>(condition.size()), condition.data());
  std::abort();
}

}  // namespace tickarena
