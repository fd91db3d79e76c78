#pragma once

#include <initializer_list>
#include <utility>
#include <vector>

#include "base/random.hpp"

namespace tickarena::dst {

/// `elements` must not be empty.
template <typename Container>
auto& draw_element(Random& random, Container& elements) {
  return elements[random.draw_below(elements.size())];
}

template <typename Value>
Value draw_choice(Random& random, std::initializer_list<Value> choices) {
  return std::data(choices)[random.draw_below(choices.size())];
}

/// Unlike std::shuffle, gives the same order with every standard library.
template <typename Value>
std::vector<Value> draw_permutation(Random& random, std::vector<Value> elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[random.draw_below(count)]);
  }
  return elements;
}

}  // namespace tickarena::dst
