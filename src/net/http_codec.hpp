#pragma once

#include <memory>

#include "net/http_message.hpp"

namespace tickarena {

/// Parses one HttpRequest or HttpResponse from the bytes of a stream.
template <typename Message>
class HttpParser {
 public:
  explicit HttpParser(uint32_t header_bytes_max);
  ~HttpParser();

  /// Buffers `data` for parse_header() and parse_body().
  void add_input(ByteView data);
  /// Returns true once the header is complete. Fails with kTooLarge or kMalformed.
  Result<bool> parse_header();
  /// Returns true once the message is complete. Requires a complete header.
  Result<bool> parse_body(size_t body_bytes_max);
  /// Returns true if the end of the stream completes the message.
  bool parse_end_of_stream();

  /// Has its header after parse_header(), and its body once it is complete.
  [[nodiscard]] Message& get_message();
  /// Returns the decoded part of an incomplete body.
  [[nodiscard]] ByteView get_partial_body() const;
  /// Removes and returns the part of the body that parse_body() has decoded.
  [[nodiscard]] Bytes take_body();
  [[nodiscard]] bool is_complete() const;
  /// False for HTTP/1.0. Requires a complete header.
  [[nodiscard]] bool is_version_1_1() const;
  /// Returns nothing for a chunked body. Requires a complete header.
  [[nodiscard]] std::optional<uint64_t> get_body_size() const;
  [[nodiscard]] bool is_keep_alive() const;
  [[nodiscard]] ByteView get_unparsed_input() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

extern template class HttpParser<HttpRequest>;
extern template class HttpParser<HttpResponse>;

/// These add the Content-Length header, unless the body is streamed. A response to a HEAD request
/// has `omits_body`.
void append_http_request(Bytes& output, const HttpRequest& request, std::string_view host);
void append_http_response(Bytes& output, const HttpResponse& response, bool omits_body = false);

/// Returns true if a header `name` is a comma-separated list that has `token`, ignoring case.
[[nodiscard]] bool has_header_token(const HttpHeaders& headers, std::string_view name,
                                    std::string_view token);

}  // namespace tickarena
