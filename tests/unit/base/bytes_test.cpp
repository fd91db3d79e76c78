#include "base/bytes.hpp"

#include <gtest/gtest.h>

#include <limits>

namespace tickarena {
namespace {

TEST(Bytes, FieldsRoundTrip) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write<int16_t>(-2);
  writer.write_varint(std::numeric_limits<uint64_t>::max());
  writer.write_signed_varint(std::numeric_limits<int64_t>::min());
  writer.write_sized_bytes("abc");

  ByteReader reader(bytes);
  EXPECT_EQ(reader.read<int16_t>(), -2);
  EXPECT_EQ(reader.read_varint(), std::numeric_limits<uint64_t>::max());
  EXPECT_EQ(reader.read_signed_varint(), std::numeric_limits<int64_t>::min());
  EXPECT_EQ(reader.read_sized_bytes(), "abc");
  EXPECT_TRUE(reader.is_complete());
}

TEST(Bytes, TruncatedInputFailsEveryLaterRead) {
  ByteReader reader(ByteView("\x05\x01\x02", 3));
  EXPECT_EQ(reader.read_sized_bytes(), "");
  EXPECT_EQ(reader.read<uint8_t>(), 0);
  EXPECT_TRUE(reader.has_failed());
}

}  // namespace
}  // namespace tickarena
