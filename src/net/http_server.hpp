#pragma once

#include <memory>
#include <string>

#include "base/environment.hpp"
#include "net/http_message.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena {

/// How a server receives one request's body.
struct BodyPolicy {
  size_t bytes_max = 0;
  /// The handler gets the request at once, and the body from HttpRequest::read_body, also during a
  /// streamed response.
  bool is_streamed = false;
  /// Held until the response has left or the stream has closed.
  std::shared_ptr<const void> lease;
};

class HttpHandler {
 public:
  virtual ~HttpHandler() = default;

  /// Each request needs one call of HttpServer::respond() or upgrade(), now or later. A stream has
  /// one such request at a time.
  virtual void on_http_request(StreamId stream_id, HttpRequest request) = 0;
  /// Called when the header of a request with a body has arrived. `body_size` is absent for a
  /// chunked body. An error becomes the response.
  virtual Result<BodyPolicy> admit_body(const HttpRequest& /*request*/,
                                        std::optional<uint64_t> /*body_size*/) {
    return BodyPolicy();
  }
};

struct HttpServerOptions {
  /// A larger request header gets status 431.
  uint32_t header_bytes_max = 8 << 10;
  /// Streams that have not been upgraded. At the limit, a new one replaces the one that has waited
  /// longest for a request.
  size_t connection_count_max = 4'096;
  /// A stream is closed if it is idle for longer, if receiving a request header takes longer, or if
  /// a request body or a response stalls for longer. A request body may also fall behind 1 KiB/s by
  /// at most four times this.
  Duration transfer_timeout = 30s;
  /// Added to every response other than an upgrade.
  HttpHeaders response_headers;
};

/// An HTTP/1.1 server with keep-alive.
class HttpServer {
 public:
  /// Registers with `environment`, so it must live until the event loop stops.
  HttpServer(Environment& environment, HttpServerOptions options, HttpHandler& handler);
  ~HttpServer();

  Result<void> listen(const std::string& address, const StreamOptions& options);
  /// Replaces HttpServerOptions::connection_count_max.
  void set_connection_count_max(size_t count);

  /// Does nothing if the stream has closed.
  void respond(StreamId stream_id, HttpResponse response);
  /// Answers `request` with a WebSocket handshake and moves the stream to `transport`, whose
  /// handler gets on_websocket_opened() during this call. If `request` is not a valid handshake or
  /// `transport` is full, responds with an error instead.
  void upgrade(StreamId stream_id, const HttpRequest& request, WebSocketTransport& transport);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
