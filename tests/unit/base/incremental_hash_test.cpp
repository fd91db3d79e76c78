#include "base/incremental_hash.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "base/random.hpp"

namespace tickarena {
namespace {

TEST(IncrementalHash, EqualsTheHashOfAllBytesAfterEachChange) {
  Random random(1);
  for (const size_t size : {241, 256, 1023, 1024, 1025, 1090, 2048, 7230, 8192}) {
    Bytes bytes(size, 'a');
    IncrementalHash hash(bytes);
    for (int count = 0; count < 500; ++count) {
      ASSERT_EQ(hash.get_hash(bytes), hash_bytes(bytes)) << "size=" << size << " count=" << count;
      const size_t offset = random.draw_below(size);
      const uint64_t previous_word = IncrementalHash::read_word(bytes, offset);
      bytes[offset] = static_cast<char>(random.draw());
      hash.update_word(bytes, offset, previous_word);
    }
  }
}

}  // namespace
}  // namespace tickarena
