#pragma once

#include "client/binding/match_queries.hpp"
#include "client/binding/view_queries.hpp"

namespace tickarena::binding {

/// An object of the C interface: a view to query, and the buffer for the result of the last call.
class Handle {
 public:
  virtual ~Handle() = default;

  [[nodiscard]] virtual const view::View* find_view() = 0;
  /// Returns the id of the participant's rover in `view`, or 0.
  [[nodiscard]] virtual BodyId find_rover(const view::View& /*view*/) { return {}; }

  /// Returns the exact pose of the participant's rover, if its sensors provide one.
  [[nodiscard]] virtual std::optional<view::Pose> find_sensed_pose() { return std::nullopt; }

  [[nodiscard]] MatchQueries& get_match_queries() {
    match_queries_.update_match(find_view());
    return match_queries_;
  }

  // Each of these replaces get_output() and returns its size in bytes.

  size_t output_text(Bytes text) {
    text_ = std::move(text);
    output_ = text_.data();
    return text_.size();
  }

  /// Pads with spaces to whole doubles, so that a host can treat it like the other queries.
  size_t output_json(Bytes text) {
    text.append(-text.size() % sizeof(double), ' ');
    return output_text(std::move(text));
  }

  /// Outputs the name of the code, a line feed and the message.
  size_t output_error(const Error& error) {
    return output_text(fmt::format("{}\n{}", get_error_name(error.code), error.message));
  }

  /// Calls `append(numbers)`.
  template <typename Appender>
  size_t output_numbers(Appender append) {
    numbers_.clear();
    append(numbers_);
    output_ = numbers_.data();
    return numbers_.size() * sizeof(double);
  }

  /// Calls `query(view, numbers)` if there is a view.
  template <typename Query>
  size_t output_query(Query query) {
    const view::View* view = find_view();
    return view != nullptr ? output_numbers([&](Numbers& numbers) { query(*view, numbers); }) : 0;
  }

  [[nodiscard]] const void* get_output() const { return output_; }

 private:
  MatchQueries match_queries_;
  Bytes text_;
  Numbers numbers_;
  const void* output_ = nullptr;
};

}  // namespace tickarena::binding
