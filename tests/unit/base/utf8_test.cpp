#include "base/utf8.hpp"

#include <gtest/gtest.h>

#include <boost/locale/utf.hpp>

namespace tickarena {
namespace {

size_t get_reference_size(std::string_view text) {
  namespace utf = boost::locale::utf;
  size_t size = 0;
  for (const auto* next = text.begin();
       utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()));) {
    size = next - text.begin();
  }
  return size;
}

TEST(Utf8, ValidPrefixIsThatOfBoost) {
  for (int pair = 0; pair < 1 << 16; ++pair) {
    for (const char* suffix : {"", "a", "\x80", "\xBFz", "\x80\xBF", "\x80\xC0", "\xC0\x80"}) {
      const std::string text =
          std::string{static_cast<char>(pair >> 8), static_cast<char>(pair)} + suffix;
      ASSERT_EQ(get_valid_utf8_size(text), get_reference_size(text))
          << testing::PrintToString(text);
    }
  }
}

TEST(Utf8, EachInvalidByteIsReplaced) {
  EXPECT_EQ(replace_invalid_utf8("\xE2\x82z\xC3\xA9"), "\uFFFD\uFFFDz\u00E9");
}

}  // namespace
}  // namespace tickarena
