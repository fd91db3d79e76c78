#include "simulation/scene/json_node.hpp"

#include <nlohmann/json.hpp>

#include <iterator>
#include <utility>

namespace tickarena::scene {
namespace {

using Json = nlohmann::json;

/// The tree is destroyed recursively.
constexpr size_t kDepthMax = 16;

struct LineCounter {
  /// A line ends with LF, CR or CR LF.
  void add_character(char character) {
    if (character == '\r' || character == '\n') {
      line += previous_character == '\r' && character == '\n' ? 0 : 1;
    } else if (character != ' ' && character != '\t') {
      token_line = line;
    }
    previous_character = character;
  }

  char previous_character = 0;
  uint32_t line = 1;
  /// The line of the last character that is not white space. The parser reads one character past a
  /// number, so `line` may be one too high.
  uint32_t token_line = 1;
};

/// Counts the lines of the input that the parser consumes.
struct CountingIterator {
  // NOLINTBEGIN(readability-identifier-naming)
  using iterator_category = std::input_iterator_tag;
  using value_type = char;
  using difference_type = std::ptrdiff_t;
  using pointer = const char*;
  using reference = const char&;
  // NOLINTEND(readability-identifier-naming)

  std::string_view::const_iterator position;
  LineCounter* counter;

  reference operator*() const { return *position; }
  CountingIterator& operator++() {
    counter->add_character(*position++);
    return *this;
  }
  bool operator==(const CountingIterator&) const = default;
};

class TreeBuilder final : public nlohmann::json_sax<Json> {
 public:
  Result<JsonNode> parse_document(std::string_view document) {
    const CountingIterator begin{document.begin(), &counter_};
    const CountingIterator end{document.end(), &counter_};
    if (!Json::sax_parse(begin, end, this)) {
      return make_error(ErrorCode::kMalformed, "line {}: {}", counter_.token_line, error_);
    }
    return std::move(open_nodes_.front().children.front());
  }

  bool null() override { return add_value({}); }
  bool boolean(bool value) override {
    return add_value({.type = JsonNode::Type::kBoolean, .number = value ? 1.0 : 0.0});
  }
  bool number_integer(int64_t value) override { return add_number(static_cast<double>(value)); }
  bool number_unsigned(uint64_t value) override { return add_number(static_cast<double>(value)); }
  bool number_float(double value, const std::string& /*text*/) override {
    return add_number(value);
  }
  bool string(std::string& value) override {
    return add_value({.type = JsonNode::Type::kString, .text = std::move(value)});
  }
  bool binary(Json::binary_t& /*value*/) override { return false; }
  bool key(std::string& value) override {
    key_ = std::move(value);
    return true;
  }
  bool start_object(size_t /*size*/) override { return open_node(JsonNode::Type::kObject); }
  bool start_array(size_t /*size*/) override { return open_node(JsonNode::Type::kArray); }
  bool end_object() override { return close_node(); }
  bool end_array() override { return close_node(); }

  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& exception) override {
    // Keeps the cause, without the library's prefix and without the echoed input, which may be
    // long or invalid UTF-8.
    std::string_view text = exception.what();
    text = text.substr(0, std::min(text.find("; last read"), text.find(" parsing '")));
    const size_t cause = text.find(" - ");
    error_ =
        fmt::format("invalid JSON: {}",
                    text.substr(cause != std::string_view::npos ? cause + 3 : text.find(' ') + 1));
    if (error_.ends_with("invalid literal")) {
      error_ +=
          "; JSON has no comments, NaN, single quotes or unquoted text, and none of a word "
          "processor's curly quotes, no-break spaces or minus signs";
    } else if (error_.ends_with("ill-formed UTF-8 byte")) {
      error_ += "; save the document as UTF-8";
    }
    return false;
  }

 private:
  bool add_number(double value) {
    return add_value({.type = JsonNode::Type::kNumber, .number = value});
  }

  bool add_value(JsonNode node) {
    node.line = counter_.token_line;
    node.key = std::exchange(key_, {});
    return append_node(std::move(node));
  }

  bool append_node(JsonNode node) {
    if (++node_count_ > kJsonValueCountMax) {
      error_ = fmt::format("the document has more than {} values", kJsonValueCountMax);
      return false;
    }
    open_nodes_.back().children.push_back(std::move(node));
    return true;
  }

  bool open_node(JsonNode::Type type) {
    if (open_nodes_.size() > kDepthMax) {
      error_ = fmt::format("the document is nested more than {} levels deep", kDepthMax);
      return false;
    }
    open_nodes_.push_back(
        {.type = type, .line = counter_.token_line, .key = std::exchange(key_, {})});
    return true;
  }

  bool close_node() {
    JsonNode node = std::move(open_nodes_.back());
    open_nodes_.pop_back();
    return append_node(std::move(node));
  }

  LineCounter counter_;
  /// The first one receives the document's root.
  std::vector<JsonNode> open_nodes_{1};
  std::string key_;
  size_t node_count_ = 0;
  std::string error_;
};

}  // namespace

Result<JsonNode> parse_json(std::string_view document) {
  if (document.starts_with("\xFF\xFE") || document.starts_with("\xFE\xFF") ||
      document.substr(0, 2).find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kMalformed, "line 1: the document is UTF-16; save it as UTF-8");
  }
  // The parser would take a NUL for the end of the document.
  if (const size_t offset = document.find('\0'); offset != std::string_view::npos) {
    LineCounter counter;
    for (const char character : document.substr(0, offset)) {
      counter.add_character(character);
    }
    return make_error(ErrorCode::kMalformed, "line {}: the document contains a NUL byte",
                      counter.line);
  }
  return TreeBuilder().parse_document(document);
}

}  // namespace tickarena::scene
