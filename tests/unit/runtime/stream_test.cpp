#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "runtime/certificate.hpp"
#include "runtime/runtime.hpp"
#include "support/stream_recorder.hpp"
#include "temporary_directory.hpp"

namespace tickarena {
namespace {

constexpr Duration kTimeout = 60s;
constexpr size_t kBufferBytes = 16 << 10;

Bytes make_counting_bytes(size_t size) {
  Bytes bytes;
  for (uint32_t index = 0; bytes.size() < size; ++index) {
    ByteWriter(bytes).write(index);
  }
  return bytes;
}

TlsOptions write_certificate(const std::string& path_prefix, const std::string& host) {
  const CertificateAndKey generated = generate_certificate({host}).value();
  std::ofstream(path_prefix + ".crt") << generated.certificate_pem;
  std::ofstream(path_prefix + ".key") << generated.private_key_pem;
  return {.certificate_file = path_prefix + ".crt",
          .private_key_file = path_prefix + ".key",
          .trusted_certificate_file = path_prefix + ".crt"};
}

/// A client and a server on one event loop, over loopback.
struct Loopback {
  Loopback(const TlsOptions& tls, bool uses_tls)
      : runtime(Runtime::create({.tls = tls}).value()),
        options{.uses_tls = uses_tls, .send_buffer_bytes = kBufferBytes} {
    EXPECT_TRUE(environment.listen(address, options, server));
  }

  bool run_until(const std::function<bool()>& is_done) {
    return runtime->run_until(is_done, kTimeout);
  }

  /// Returns true if the connection opens.
  bool connect(const std::string& host = "127.0.0.1") {
    const size_t opened_count = server.get_opened_count();
    client_id = client.connect(fmt::format("{}:{}", host, port), options);
    EXPECT_TRUE(run_until([&] {
      return get_client().close_reason ||
             (get_client().is_open && server.get_opened_count() > opened_count);
    }));
    server_id = server.get_last_opened_id();
    return get_client().is_open;
  }

  StreamRecorder::Stream& get_client() { return client.get_stream(client_id); }
  StreamRecorder::Stream& get_server() { return server.get_stream(server_id); }

  std::unique_ptr<Runtime> runtime;
  StreamOptions options;
  Environment& environment = runtime->get_environment();
  uint16_t port = find_free_ports(1)->front();
  std::string address = fmt::format("127.0.0.1:{}", port);
  StreamRecorder server{environment};
  StreamRecorder client{environment};
  StreamId client_id;
  StreamId server_id;
};

/// The parameter is StreamOptions::uses_tls.
class StreamTest : public testing::TestWithParam<bool> {
 protected:
  TemporaryDirectory directory;
  Loopback loopback{write_certificate(directory.get_path() + "/own", "127.0.0.1"), GetParam()};
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, StreamTest, testing::Bool());

TEST_P(StreamTest, GathersMoreBuffersThanOneSystemCallTakes) {
  ASSERT_TRUE(loopback.connect());
  const std::vector<ByteView> buffers(200, "abc");
  const size_t size = loopback.environment.write(loopback.client_id, buffers);
  ASSERT_GT(size, 0);
  ASSERT_TRUE(loopback.run_until([&] { return loopback.get_server().received.size() == size; }));
  EXPECT_THAT(loopback.get_server().received, testing::MatchesRegex("(abc)+"));
  EXPECT_TRUE(
      loopback.run_until([&] { return size == 600 || loopback.get_client().writable_count == 1; }));
}

TEST_P(StreamTest, PeerThatStopsReadingBlocksTheWriterAndLosesNothing) {
  ASSERT_TRUE(loopback.connect());
  loopback.environment.set_reading(loopback.client_id, false);
  const Bytes data = make_counting_bytes(4 << 20);
  loopback.server.send(loopback.server_id, data);
  loopback.runtime->run_until({}, 50ms);
  EXPECT_EQ(loopback.get_client().received.size(), 0);
  EXPECT_GT(loopback.get_server().unsent.size(), 0);

  loopback.environment.set_reading(loopback.client_id, true);
  ASSERT_TRUE(
      loopback.run_until([&] { return loopback.get_client().received.size() == data.size(); }));
  EXPECT_TRUE(loopback.get_client().received == data);
}

TEST_P(StreamTest, BatchedWritesKeepTheirOrderUntilTheStreamFillsAndCloses) {
  ASSERT_TRUE(loopback.connect());
  const Bytes data = make_counting_bytes(16 << 20);
  ByteView unsent = data;
  const auto write_prefix = [&](size_t size) {
    const ByteView prefix = unsent.substr(0, size);
    const size_t accepted_size = loopback.environment.write(loopback.server_id, {&prefix, 1});
    unsent.remove_prefix(accepted_size);
    return accepted_size == size;
  };
  const auto has_received_all = [&] {
    return loopback.get_client().received.size() == data.size() - unsent.size();
  };
  loopback.environment.begin_write_batch();
  // The second write is too large for a batch.
  ASSERT_TRUE(write_prefix(100) && write_prefix(9'000));
  while (write_prefix(1'000)) {
  }
  loopback.environment.end_write_batch();
  ASSERT_GT(unsent.size(), 1'000);
  EXPECT_FALSE(write_prefix(100));
  ASSERT_TRUE(loopback.run_until(
      [&] { return has_received_all() && loopback.get_server().writable_count == 1; }));

  loopback.environment.begin_write_batch();
  ASSERT_TRUE(write_prefix(100));
  loopback.environment.close(loopback.server_id);
  loopback.environment.end_write_batch();
  ASSERT_TRUE(loopback.run_until([&] { return loopback.get_client().close_reason.has_value(); }));
  EXPECT_TRUE(loopback.get_client().received == data.substr(0, data.size() - unsent.size()));
}

TEST_P(StreamTest, CloseDeliversAcceptedBytesDespiteUnreadInput) {
  ASSERT_TRUE(loopback.connect());
  loopback.client.send(loopback.client_id, "never read");
  const Bytes data = make_counting_bytes(4 << 20);
  const ByteView view = data;
  const size_t size = loopback.environment.write(loopback.server_id, {&view, 1});
  loopback.environment.close(loopback.server_id);
  EXPECT_EQ(loopback.environment.write(loopback.server_id, {&view, 1}), 0);

  ASSERT_TRUE(loopback.run_until([&] { return !loopback.get_client().is_open; }));
  EXPECT_EQ(loopback.get_client().close_reason, CloseReason::kClosedByPeer);
  EXPECT_TRUE(loopback.get_client().received == view.substr(0, size));
  EXPECT_EQ(loopback.get_server().received, "");
  EXPECT_EQ(loopback.get_server().close_reason, std::nullopt);
}

TEST_P(StreamTest, CloseDeliversAcceptedBytesToAPeerThatPauses) {
  ASSERT_TRUE(loopback.connect());
  loopback.environment.set_reading(loopback.client_id, false);
  const Bytes data = make_counting_bytes(16 << 20);
  loopback.server.send(loopback.server_id, data);
  loopback.runtime->run_until({}, 1s);
  const size_t accepted_size = data.size() - loopback.get_server().unsent.size();
  loopback.environment.close(loopback.server_id);
  loopback.runtime->run_until({}, 6s);

  loopback.environment.set_reading(loopback.client_id, true);
  ASSERT_TRUE(loopback.run_until([&] { return !loopback.get_client().is_open; }));
  EXPECT_EQ(loopback.get_client().received.size(), accepted_size);
}

TEST_P(StreamTest, FailedWriteEndsAStreamThatIsNotRead) {
  ASSERT_TRUE(loopback.connect());
  loopback.environment.set_reading(loopback.server_id, false);
  loopback.environment.close(loopback.client_id);
  for (int attempt = 0; attempt < 1'500 && loopback.get_server().is_open; ++attempt) {
    loopback.server.send(loopback.server_id, "data");
    loopback.runtime->run_until({}, 20ms);
  }
  EXPECT_FALSE(loopback.get_server().is_open);
}

TEST_P(StreamTest, AcceptsASurgeOfConnections) {
  constexpr size_t kConnectionCount = 200;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    loopback.client.connect(loopback.address, loopback.options);
  }
  EXPECT_TRUE(
      loopback.run_until([&] { return loopback.server.get_opened_count() == kConnectionCount; }));
}

TEST_P(StreamTest, AcceptIntervalHoldsBackFurtherClients) {
  loopback.environment.set_accept_interval(1h);
  ASSERT_TRUE(loopback.connect());
  loopback.client.connect(loopback.address, loopback.options);
  loopback.runtime->run_until({}, 100ms);
  EXPECT_EQ(loopback.server.get_opened_count(), 1);
}

TEST_P(StreamTest, PrioritizedNetworkOvertakesWaitingClientsWithoutLockingThemOut) {
  loopback.options.source_ip_address = "127.0.0.2";
  ASSERT_TRUE(loopback.connect());
  const ClientNetworkId network_id = loopback.environment.get_client_network(loopback.server_id);
  ASSERT_EQ(network_id.value, 0x7f'00'00'02);
  loopback.environment.set_accept_interval(20ms);
  StreamId last_client_id;
  for (int index = 0; index < 36; ++index) {
    loopback.options.source_ip_address = index < 30 ? "127.0.0.3" : "127.0.0.2";
    last_client_id = loopback.client.connect(loopback.address, loopback.options);
  }
  loopback.environment.prioritize_network(network_id);
  // The server's streams get the following ids, in the order in which they start.
  const auto get_order = [&] {
    std::string order;
    for (StreamId id = last_client_id.next(); loopback.server.get_stream(id).is_open;
         id = id.next()) {
      order += loopback.environment.get_client_network(id) == network_id ? 'P' : '.';
    }
    return order;
  };
  ASSERT_TRUE(loopback.run_until([&] { return std::ranges::count(get_order(), 'P') == 6; }));
  EXPECT_THAT(get_order(), testing::MatchesRegex("\\.{0,9}PPP\\.PPP\\.*"));
}

TEST_P(StreamTest, DistinguishesARefusalFromAFailure) {
  const StreamId refused_id = loopback.client.connect(
      fmt::format("127.0.0.1:{}", find_free_ports(1)->front()), loopback.options);
  const StreamId invalid_id = loopback.client.connect("no port", loopback.options);
  const auto& refused = loopback.client.get_stream(refused_id).close_reason;
  const auto& invalid = loopback.client.get_stream(invalid_id).close_reason;
  EXPECT_FALSE(refused || invalid);
  ASSERT_TRUE(loopback.run_until([&] { return refused && invalid; }));
  EXPECT_EQ(refused, CloseReason::kClosedByPeer);
  EXPECT_EQ(invalid, CloseReason::kFailed);
}

TEST_P(StreamTest, ListenNamesAnUnusableAddress) {
  for (const std::string& address : {loopback.address, std::string("127.0.0.1:99999")}) {
    EXPECT_THAT(loopback.environment.listen(address, {}, loopback.server).error().message,
                testing::HasSubstr(address));
  }
}

TEST(Tls, VerifiesTheHostName) {
  const TemporaryDirectory directory;
  Loopback loopback(write_certificate(directory.get_path() + "/own", "localhost"), true);
  EXPECT_FALSE(loopback.connect("127.0.0.1"));
  EXPECT_TRUE(loopback.connect("localhost"));
}

TEST(Tls, RejectsAnUntrustedCertificate) {
  const TemporaryDirectory directory;
  TlsOptions tls = write_certificate(directory.get_path() + "/own", "127.0.0.1");
  tls.trusted_certificate_file =
      write_certificate(directory.get_path() + "/other", "127.0.0.1").certificate_file;
  EXPECT_FALSE(Loopback(tls, true).connect());
}

TEST(Tls, HandlerNeverSeesAPlaintextClient) {
  const TemporaryDirectory directory;
  Loopback loopback(write_certificate(directory.get_path() + "/own", "127.0.0.1"), true);
  loopback.client_id = loopback.client.connect(loopback.address);
  loopback.client.send(loopback.client_id, "GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(loopback.run_until([&] { return loopback.get_client().close_reason.has_value(); }));
  EXPECT_EQ(loopback.server.get_opened_count(), 0);
}

TEST(Tls, StalledHandshakesAreClosedToAdmitANewClient) {
  const TemporaryDirectory directory;
  Loopback loopback(write_certificate(directory.get_path() + "/own", "127.0.0.1"), true);
  const StreamId oldest_id = loopback.client.connect(loopback.address);
  for (int index = 0; index < 520; ++index) {
    loopback.client.connect(loopback.address);
  }
  EXPECT_TRUE(loopback.connect());
  EXPECT_EQ(loopback.client.get_stream(oldest_id).close_reason, CloseReason::kClosedByPeer);
}

TEST(Tls, ClientThatWaitedTooLongInTheBacklogIsClosedWithoutAHandshake) {
  const TemporaryDirectory directory;
  const TlsOptions tls = write_certificate(directory.get_path() + "/own", "127.0.0.1");
  Loopback server(tls, true);
  Loopback client(tls, true);
  client.client_id = client.client.connect(server.address, client.options);
  // The server's loop does not run meanwhile.
  client.runtime->run_until({}, 2500ms);
  while (!client.get_client().close_reason && !client.get_client().is_open) {
    server.runtime->run_until({}, 1ms);
    client.runtime->run_until({}, 1ms);
  }
  EXPECT_EQ(client.get_client().close_reason, CloseReason::kClosedByPeer);
  EXPECT_TRUE(server.connect());
}

int count_threads(std::string_view thread_name) {
  int thread_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    thread_count += name == thread_name ? 1 : 0;
  }
  return thread_count;
}

TEST(Tls, PersistentBacklogMovesHandshakesToAThreadOfNormalPriority) {
  const TemporaryDirectory directory;
  const TlsOptions tls = write_certificate(directory.get_path() + "/own", "127.0.0.1");
  Loopback server(tls, true);
  server.environment.set_accept_interval(50ms);
  {
    Loopback client(tls, true);
    const Instant deadline = server.environment.get_time() + kTimeout;
    while (server.server.get_opened_count() < 10) {
      ASSERT_LT(server.environment.get_time(), deadline);
      for (int index = 0; index < 3; ++index) {
        client.client.connect(server.address, client.options);
      }
      client.runtime->run_until({}, 20ms);
      server.runtime->run_until({}, 20ms);
    }
  }
  // A pool starts its threads on demand, and those of the client have ended.
  EXPECT_GT(count_threads("accept"), 0);
  EXPECT_GT(count_threads("handshake"), 0);
}

TEST(Tls, NamesAKeyThatDoesNotMatch) {
  const TemporaryDirectory directory;
  TlsOptions tls = write_certificate(directory.get_path() + "/own", "127.0.0.1");
  tls.private_key_file =
      write_certificate(directory.get_path() + "/other", "127.0.0.1").private_key_file;
  EXPECT_THAT(Runtime::create({.tls = tls}).error().message,
              testing::HasSubstr(tls.private_key_file));
}

}  // namespace
}  // namespace tickarena
