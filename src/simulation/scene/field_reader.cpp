#include "simulation/scene/field_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace tickarena::scene {
namespace {

using Type = JsonNode::Type;

// Within the number formats. The stepper's own limits are checked later.
constexpr double kFixedMagnitudeMax = 2000;
constexpr double kForceMagnitudeMax = 32'000;

}  // namespace

std::string_view truncate_text(std::string_view text) {
  size_t size = std::min<size_t>(text.size(), 40);
  while (size < text.size() && (text[size] & 0xC0) == 0x80) {
    ++size;
  }
  return text.substr(0, size);
}

void FieldReader::fail(std::string_view message) const {
  if (!error_) {
    error_ = Error{ErrorCode::kInvalidArgument,
                   fmt::format("line {}: {}: {}", line_, path_.empty() ? "scene" : path_, message)};
  }
}

bool FieldReader::check_type(Type type, std::string_view description) const {
  if (is_present() && !has_type(type)) {
    fail(fmt::format("expected {}", description));
  }
  return has_type(type);
}

void FieldReader::expect_keys(std::initializer_list<std::string_view> keys) const {
  if (!check_type(Type::kObject, "an object")) {
    return;
  }
  for (const JsonNode& member : node_->children) {
    const FieldReader reader(*this, &member, get_member(truncate_text(member.key)).path_);
    if (std::ranges::find(keys, member.key) == keys.end()) {
      reader.fail(fmt::format("unknown field; expected one of {}", fmt::join(keys, ", ")));
      return;
    }
    if (get_member(member.key).node_ != &member) {
      reader.fail("the field appears twice");
      return;
    }
  }
}

FieldReader FieldReader::get_member(std::string_view key) const {
  const JsonNode* member = nullptr;
  if (check_type(Type::kObject, "an object")) {
    const auto entry = std::ranges::find(node_->children, key, &JsonNode::key);
    member = entry != node_->children.end() ? &*entry : nullptr;
  }
  return {*this, member, path_.empty() ? std::string(key) : path_ + '.' + std::string(key)};
}

FieldReader FieldReader::get_required_member(std::string_view key) const {
  FieldReader member = get_member(key);
  if (!member.is_present()) {
    member.fail("the field is required");
  }
  return member;
}

std::vector<FieldReader> FieldReader::get_elements(size_t count_max) const {
  std::vector<FieldReader> elements;
  if (!check_type(Type::kArray, "an array")) {
    return elements;
  }
  if (node_->children.size() > count_max) {
    fail(fmt::format("{} elements exceed the maximum of {}", node_->children.size(), count_max));
    return elements;
  }
  for (const JsonNode& child : node_->children) {
    elements.push_back({*this, &child, fmt::format("{}[{}]", path_, elements.size())});
  }
  return elements;
}

bool FieldReader::read_bool(bool default_value) const {
  return check_type(Type::kBoolean, "true or false") ? node_->number != 0 : default_value;
}

std::string FieldReader::read_string(std::string_view default_value) const {
  return check_type(Type::kString, "a string") ? node_->text : std::string(default_value);
}

size_t FieldReader::read_choice(std::initializer_list<std::string_view> names,
                                size_t default_index) const {
  return read_choice(std::span(names), default_index);
}

size_t FieldReader::read_choice(std::span<const std::string_view> names,
                                size_t default_index) const {
  const std::string name = read_string(names[default_index]);
  const auto entry = std::ranges::find(names, name);
  if (entry == names.end()) {
    fail(fmt::format("\"{}\" is not one of {}", truncate_text(name), fmt::join(names, ", ")));
    return default_index;
  }
  return entry - names.begin();
}

uint64_t FieldReader::read_integer(uint64_t maximum, uint64_t default_value) const {
  if (!check_type(Type::kNumber, "an integer")) {
    return default_value;
  }
  const double value = node_->number;
  if (value < 0 || value > static_cast<double>(maximum) || value != std::floor(value)) {
    fail(fmt::format("{} is not an integer in the range [0, {}]", value, maximum));
    return default_value;
  }
  // A double rounds the largest values up, past the range of the result.
  return value == static_cast<double>(maximum) ? maximum : static_cast<uint64_t>(value);
}

std::optional<double> FieldReader::read_number(double magnitude_max) const {
  if (!check_type(Type::kNumber, "a number")) {
    return std::nullopt;
  }
  if (std::abs(node_->number) > magnitude_max) {
    fail(fmt::format("the magnitude of {} exceeds {}", node_->number, magnitude_max));
    return std::nullopt;
  }
  return node_->number;
}

physics::Fixed FieldReader::read_fixed(physics::Fixed default_value) const {
  const std::optional<double> value = read_number(std::numeric_limits<double>::max());
  if (value && std::abs(*value) > kFixedMagnitudeMax) {
    // The field's own limit is lower, and is not known here.
    fail(fmt::format("the magnitude of {} is too large", *value));
    return default_value;
  }
  return value ? physics::to_fixed(*value) : default_value;
}

physics::Force FieldReader::read_force() const {
  return physics::to_force(read_number(kForceMagnitudeMax).value_or(0));
}

physics::Angle FieldReader::read_angle() const {
  return physics::to_angle(read_number(kFixedMagnitudeMax).value_or(0));
}

physics::Vector2 FieldReader::read_vector(physics::Vector2 default_value) const {
  if (!is_present()) {
    return default_value;
  }
  if (!has_type(Type::kArray) || node_->children.size() != 2) {
    fail("expected [x, y]");
    return default_value;
  }
  const std::vector<FieldReader> elements = get_elements(2);
  return {elements[0].read_fixed(), elements[1].read_fixed()};
}

}  // namespace tickarena::scene
