#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/environment.hpp"
#include "net/http_message.hpp"

namespace tickarena {

/// An HTTP/1.1 client that uses one stream per request, unless the request has the header
/// "Connection: keep-alive". Such a request reuses the stream of the previous one, and fails with
/// kUnavailable if the server closes that meanwhile, so its sender must be able to repeat it.
class HttpClient {
 public:
  using Callback = std::function<void(Result<HttpResponse> response)>;
  /// Gets the body of a response as far as it has arrived.
  using BodyObserver = std::function<void(ByteView body)>;

  /// A larger response body fails with kTooLarge.
  static constexpr size_t kResponseBytesMax = size_t{256} << 20;

  /// Registers with `environment`, so it must live until the event loop stops.
  explicit HttpClient(Environment& environment);
  ~HttpClient();

  /// Sends `request` to the server at `base_url` ("http://host:port" or "https://host:port") and
  /// calls `callback` once, never during this call. Any status counts as a response; the errors
  /// are kInvalidArgument, kUnavailable, kTimeout, kTooLarge and kMalformed. A streamed request
  /// needs its own Content-Length header. `timeout` restarts with each part of the response.
  void send_request(std::string_view base_url, const HttpRequest& request, Duration timeout,
                    Callback callback, BodyObserver on_body = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
