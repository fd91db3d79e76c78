#include "client/binding/text.hpp"

#include <algorithm>
#include <clocale>
#include <cmath>
#include <cstdlib>

namespace tickarena::binding {

std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find(' '));
    if (!word.empty()) {
      words.emplace_back(word);
    }
    text.remove_prefix(std::min(word.size() + 1, text.size()));
  }
  return words;
}

double parse_number(const std::string& text) {
  // libc++ 19, which the WebAssembly build uses, has no std::from_chars for double.
  static const auto kCLocale = newlocale(LC_ALL_MASK, "C", nullptr);
  char* end = nullptr;
  const double number = strtod_l(text.c_str(), &end, kCLocale);
  return text.empty() || *end != '\0' ? NAN : number;
}

}  // namespace tickarena::binding
