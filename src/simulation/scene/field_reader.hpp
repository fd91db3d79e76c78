#pragma once

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/formats/units.hpp"
#include "simulation/scene/json_node.hpp"

namespace tickarena::scene {

/// Shortens a string of the document for a message, at a character boundary.
[[nodiscard]] std::string_view truncate_text(std::string_view text);

/// Reads typed values from one field of a scene document. The first failure is stored, with the
/// field's line and path, and later reads return defaults; so a caller checks once, at the end.
///
/// A field may be absent. Reading it then returns the given default.
class FieldReader {
 public:
  FieldReader(const JsonNode& root, std::optional<Error>& error)
      : node_(&root), line_(root.line), error_(error) {}

  [[nodiscard]] bool is_present() const { return node_ != nullptr; }
  [[nodiscard]] bool has_type(JsonNode::Type type) const {
    return is_present() && node_->type == type;
  }

  /// Fails unless the field is absent, or an object with only these keys, each at most once.
  void expect_keys(std::initializer_list<std::string_view> keys) const;
  [[nodiscard]] FieldReader get_member(std::string_view key) const;
  /// Fails if the member is absent.
  [[nodiscard]] FieldReader get_required_member(std::string_view key) const;
  [[nodiscard]] std::vector<FieldReader> get_elements(size_t count_max) const;

  [[nodiscard]] bool read_bool(bool default_value) const;
  [[nodiscard]] std::string read_string(std::string_view default_value = {}) const;
  /// Returns the position of the string within `names`.
  [[nodiscard]] size_t read_choice(std::initializer_list<std::string_view> names,
                                   size_t default_index) const;
  [[nodiscard]] size_t read_choice(std::span<const std::string_view> names,
                                   size_t default_index) const;
  [[nodiscard]] uint64_t read_integer(uint64_t maximum, uint64_t default_value) const;
  [[nodiscard]] std::optional<double> read_number(double magnitude_max) const;
  [[nodiscard]] physics::Fixed read_fixed(physics::Fixed default_value = 0) const;
  [[nodiscard]] physics::Force read_force() const;
  [[nodiscard]] physics::Angle read_angle() const;
  /// Reads `[x, y]`.
  [[nodiscard]] physics::Vector2 read_vector(physics::Vector2 default_value = {}) const;

  void fail(std::string_view message) const;

  /// Fails with the message of `result`, if it is an error.
  template <typename Value>
  void check_result(const Result<Value>& result) const {
    if (!result) {
      fail(result.error().message);
    }
  }

 private:
  /// An absent field has the line of its parent.
  FieldReader(const FieldReader& parent, const JsonNode* node, std::string path)
      : node_(node),
        line_(node != nullptr ? node->line : parent.line_),
        path_(std::move(path)),
        error_(parent.error_) {}

  /// Returns true if the field is present with `type`. Fails if it has another one.
  [[nodiscard]] bool check_type(JsonNode::Type type, std::string_view description) const;

  const JsonNode* node_;
  uint32_t line_;
  std::string path_;
  std::optional<Error>& error_;
};

}  // namespace tickarena::scene
