#include "runtime/tls_record_layer.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <boost/algorithm/hex.hpp>

namespace tickarena {
namespace {

using enum TlsContentType;

constexpr TlsCipherSuite kSuite = TlsCipherSuite::kAes128GcmSha256;

Bytes decode_hex(const std::string& text) {
  return boost::algorithm::unhex(text);
}

/// The application traffic secrets of RFC 8448, section 3.
TlsRecordLayer::Secrets make_secrets() {
  TlsRecordLayer::Secrets secrets;
  boost::algorithm::unhex("9e40646ce79a7f9dc05af8889bce6552875afa0b06df0087f792ebb7c17504a5",
                          secrets.client.begin());
  boost::algorithm::unhex("a11af9f05531f856ad47116b45a950328204b4f44bfb6b3a4b4f1f3fcb631643",
                          secrets.server.begin());
  return secrets;
}

// The records of that trace after the handshake.
const Bytes kTracePayload = decode_hex(
    "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f202122232425262728292a2b2c2d"
    "2e2f3031");
const Bytes kTraceTicket = decode_hex(
    "17030300de3a6b8f90414a97d6959c3487680de5134a2b240e6cffac116e95d41d6af8f6b580dcf3d11d63c758db"
    "289a015940252f55713e061dc13e078891a38efbcf5753ad8ef170ad3c7353d16d9da773b9ca7f2b9fa1b6c0d4a3"
    "d03f75e09c30ba1e62972ac46f75f7b981be63439b2999ce13064615139891d5e4c5b406f16e3fc181a77ca47584"
    "0025db2f0a77f81b5ab05b94c01346755f69232c86519d86cbeeac87aac347d143f9605d64f650db4d023e70e952"
    "ca49fe5137121c74bc2697687e248746d6df353005f3bce18696129c8153556b3b6c6779b37bf15985684f");
const Bytes kTraceClientData = decode_hex(
    "1703030043a23f7054b62c94d0affafe8228ba55cbefacea42f914aa66bcab3f2b9819a8a5b46b395bd54a9a2044"
    "1e2b62974e1f5a6292a2977014bd1e3deae63aeebb21694915e4");
const Bytes kTraceServerData = decode_hex(
    "17030300432e937e11ef4ac740e538ad36005fc4a46932fc3225d05f82aa1b36e30efaf97d90e6dffc602dcb501a"
    "59a8fcc49c4bf2e5f0a21c0047c2abf332540dd032e167c2955d");
const Bytes kTraceClientAlert = decode_hex("1703030013c9872760655666b74d7ff1153efd6db6d0b0e3");
const Bytes kTraceServerAlert = decode_hex("1703030013b58fd67166ebf599d24720cfbe7efa7a8864a9");

using Records = std::vector<std::pair<TlsContentType, Bytes>>;

/// A record layer, and its peer's keys to write and read arbitrary records with.
struct Endpoint {
  explicit Endpoint(bool is_server, uint32_t records_per_key_max = 100)
      : layer(kSuite, secrets, is_server, records_per_key_max),
        peer_write_key(kSuite, is_server ? secrets.client : secrets.server),
        peer_read_key(kSuite, is_server ? secrets.server : secrets.client) {}

  Result<bool> receive_bytes(ByteView bytes) { return layer.receive(bytes, plaintext, output); }

  Result<bool> receive_records(const Records& records) {
    Bytes ciphertext;
    for (const auto& [type, content] : records) {
      peer_write_key.seal_record(type, content, ciphertext);
    }
    return receive_bytes(ciphertext);
  }

  Records take_sent_records() {
    Records records;
    while (!output.empty()) {
      const size_t size =
          kTlsHeaderSize + (static_cast<uint8_t>(output[3]) << 8) + static_cast<uint8_t>(output[4]);
      auto& [type, content] = records.emplace_back();
      type = peer_read_key.open_record(output.substr(0, size), content).value_or(kInvalid);
      output.erase(0, size);
      if (type == kHandshake) {
        peer_read_key.update_secret();
      }
    }
    return records;
  }

  TlsRecordLayer::Secrets secrets = make_secrets();
  TlsRecordLayer layer;
  TlsTrafficKey peer_write_key;
  TlsTrafficKey peer_read_key;
  Bytes plaintext;
  Bytes output;
};

const Bytes kKeyUpdate = decode_hex("1800000100");
const Bytes kKeyUpdateRequest = decode_hex("1800000101");

/// Returns a function of the key in this thread's context.
std::array<char, 16> read_context_key_stream(TlsCipherSuite suite) {
  std::array<char, 16> block{};
  std::array<char, kTlsTagSize> tag{};
  get_cipher_context(suite).seal_text({}, std::array<unsigned char, 12>{}, {}, block, tag);
  return block;
}

TEST(TlsTrafficKey, LeavesNoEndedKeyInItsThread) {
  for (const TlsCipherSuite suite : {kSuite, TlsCipherSuite::kChaCha20Poly1305Sha256}) {
    std::optional<TlsTrafficKey> key(std::in_place, suite, make_secrets().client);
    for (const bool is_update : {true, false}) {
      Bytes record;
      key->seal_record(kApplicationData, "text", record);
      const auto key_stream = read_context_key_stream(suite);
      ASSERT_EQ(read_context_key_stream(suite), key_stream);
      is_update ? key->update_secret() : key.reset();
      EXPECT_NE(read_context_key_stream(suite), key_stream);
    }
  }
}

TEST(TlsRecordLayer, WritesTheClientRecordsOfRfc8448) {
  Endpoint client(/*is_server=*/false);
  client.layer.encrypt(kTracePayload, client.output);
  client.layer.close(client.output);
  client.layer.close(client.output);
  client.layer.encrypt("after the close", client.output);
  EXPECT_EQ(client.output, kTraceClientData + kTraceClientAlert);
}

TEST(TlsRecordLayer, ReadsTheServerRecordsOfRfc8448WithEveryReadSize) {
  const Bytes records = kTraceTicket + kTraceServerData + kTraceServerAlert;
  const Bytes input = records + "ignored after close_notify";
  for (size_t read_size = 1; read_size <= input.size(); ++read_size) {
    Endpoint client(/*is_server=*/false);
    for (size_t offset = 0; offset < input.size(); offset += read_size) {
      ASSERT_EQ(client.receive_bytes(input.substr(offset, read_size)).value(),
                offset + read_size < records.size());
    }
    ASSERT_EQ(client.plaintext, kTracePayload);
    ASSERT_EQ(client.output, "");
  }
}

TEST(TlsRecordLayer, DeliversNothingOfARecordWithAFlippedBit) {
  for (size_t bit_index = 0; bit_index < kTraceClientData.size() * 8; ++bit_index) {
    // The zeros complete a record whose size has grown.
    Bytes input = kTraceClientData + Bytes(kTlsContentSizeMax, '\0');
    input[bit_index / 8] = static_cast<char>(input[bit_index / 8] ^ (1 << (bit_index % 8)));
    Endpoint server(/*is_server=*/true);
    ASSERT_FALSE(server.receive_bytes(input).has_value()) << bit_index;
    ASSERT_EQ(server.plaintext, "");
  }
}

TEST(TlsRecordLayer, RejectsReplayedAndReflectedRecords) {
  Endpoint server(/*is_server=*/true);
  EXPECT_FALSE(server.receive_bytes(kTraceClientData + kTraceClientData).has_value());
  EXPECT_EQ(server.plaintext, kTracePayload);
  EXPECT_EQ(server.take_sent_records(), (Records{{kAlert, {2, SSL_AD_BAD_RECORD_MAC}}}));
  EXPECT_FALSE(Endpoint(/*is_server=*/false).receive_bytes(kTraceClientData).has_value());
}

TEST(TlsRecordLayer, RejectsAnUnencryptedCloseNotify) {
  EXPECT_FALSE(
      Endpoint(/*is_server=*/true).receive_bytes(decode_hex("15030300020100")).has_value());
}

TEST(TlsRecordLayer, RemovesPaddingButKeepsZerosOfTheContent) {
  Endpoint server(/*is_server=*/true);
  // kInvalid is a zero, so it is the last byte of the padding.
  EXPECT_EQ(server.receive_records({{kInvalid, decode_hex("610000170000")},
                                    {kInvalid, decode_hex("1700")},
                                    {kApplicationData, ""},
                                    {kApplicationData, decode_hex("00")}}),
            true);
  EXPECT_EQ(server.plaintext, decode_hex("61000000"));
}

TEST(TlsRecordLayer, UpdatesItsKeyAtTheRecordLimit) {
  Endpoint server(/*is_server=*/true, /*records_per_key_max=*/3);
  const Bytes full(kTlsContentSizeMax, 'a');
  server.layer.encrypt(full + full + "b", server.output);
  server.layer.encrypt("c", server.output);
  server.layer.encrypt("d", server.output);
  EXPECT_EQ(server.take_sent_records(), (Records{{kApplicationData, full},
                                                 {kApplicationData, full},
                                                 {kHandshake, kKeyUpdate},
                                                 {kApplicationData, "b"},
                                                 {kApplicationData, "c"},
                                                 {kHandshake, kKeyUpdate},
                                                 {kApplicationData, "d"}}));
}

TEST(TlsRecordLayer, AnswersFragmentedAndRepeatedKeyUpdateRequestsOnce) {
  Endpoint server(/*is_server=*/true);
  for (size_t size = 1; size < kKeyUpdateRequest.size(); ++size) {
    ASSERT_EQ(server.receive_records({{kHandshake, kKeyUpdateRequest.substr(0, size)},
                                      {kHandshake, kKeyUpdateRequest.substr(size)}}),
              true);
    server.peer_write_key.update_secret();
  }
  ASSERT_EQ(server.receive_records({{kHandshake, kKeyUpdate}}), true);
  server.layer.encrypt("a", server.output);
  server.layer.encrypt("b", server.output);
  EXPECT_EQ(server.take_sent_records(),
            (Records{{kHandshake, kKeyUpdate}, {kApplicationData, "a"}, {kApplicationData, "b"}}));
}

TEST(TlsRecordLayer, ClientSkipsTicketsThatShareAndSpanRecords) {
  Endpoint client(/*is_server=*/false);
  EXPECT_EQ(client.receive_records({{kHandshake, decode_hex("04000001aa04000003bb")},
                                    {kHandshake, decode_hex("bbbb")},
                                    {kApplicationData, "a"}}),
            true);
  EXPECT_EQ(client.plaintext, "a");
}

TEST(TlsRecordLayer, ApplicationDataResetsTheCountOfControlRecords) {
  Endpoint server(/*is_server=*/true);
  Records records(TlsRecordLayer::kControlRecordCountMax, {kApplicationData, ""});
  records.emplace_back(kApplicationData, "a");
  EXPECT_EQ(server.receive_records(records), true);
  EXPECT_EQ(server.receive_records(records), true);
}

TEST(TlsRecordLayer, WritesAfterThePeersCloseNotify) {
  Endpoint server(/*is_server=*/true);
  EXPECT_EQ(server.receive_records({{kAlert, {1, SSL_AD_USER_CANCELLED}}}), true);
  EXPECT_EQ(server.receive_records({{kAlert, {1, SSL_AD_CLOSE_NOTIFY}}, {kApplicationData, "a"}}),
            false);
  EXPECT_EQ(server.plaintext, "");
  server.layer.encrypt("b", server.output);
  EXPECT_EQ(server.take_sent_records(), (Records{{kApplicationData, "b"}}));
}

TEST(TlsRecordLayer, NamesThePeersAlertAndSendsNothingMore) {
  Endpoint client(/*is_server=*/false);
  const Result<bool> result = client.receive_records({{kAlert, {1, SSL_AD_UNKNOWN_CA}}});
  ASSERT_FALSE(result.has_value());
  EXPECT_THAT(result.error().message, testing::HasSubstr("unknown CA"));
  client.layer.encrypt("a", client.output);
  client.layer.close(client.output);
  EXPECT_EQ(client.output, "");
}

TEST(TlsRecordLayer, AnswersEachViolationWithItsAlertAndStaysFailed) {
  constexpr char kUnexpected = SSL_AD_UNEXPECTED_MESSAGE;
  const Bytes fragment = kKeyUpdate.substr(0, 2);
  const std::vector<std::pair<char, Records>> cases = {
      {SSL_AD_RECORD_OVERFLOW, {{kApplicationData, Bytes(kTlsContentSizeMax + 1, 'a')}}},
      {kUnexpected, {{kInvalid, Bytes(3, '\0')}}},
      {kUnexpected, {{TlsContentType{SSL3_RT_CHANGE_CIPHER_SPEC}, "\1"}}},
      {kUnexpected, {{kHandshake, ""}}},
      {kUnexpected, {{kHandshake, decode_hex("04000000")}}},
      {kUnexpected, {{kHandshake, decode_hex("01ffffff")}}},
      {kUnexpected, {{kHandshake, kKeyUpdate + fragment}}},
      {kUnexpected, {{kHandshake, fragment}, {kApplicationData, "a"}}},
      {kUnexpected, {{kHandshake, fragment}, {kAlert, decode_hex("0100")}}},
      {kUnexpected, Records(TlsRecordLayer::kControlRecordCountMax + 1, {kApplicationData, ""})},
      {SSL_AD_DECODE_ERROR, {{kHandshake, decode_hex("18ffffff")}}},
      {SSL_AD_DECODE_ERROR, {{kHandshake, decode_hex("18000000")}}},
      {SSL_AD_DECODE_ERROR, {{kAlert, "\1"}}},
      {SSL_AD_ILLEGAL_PARAMETER, {{kHandshake, decode_hex("1800000102")}}},
  };
  for (size_t index = 0; index < cases.size(); ++index) {
    SCOPED_TRACE(index);
    Endpoint server(/*is_server=*/true);
    EXPECT_FALSE(server.receive_records(cases[index].second).has_value());
    EXPECT_FALSE(server.receive_records({{kApplicationData, "a"}}).has_value());
    server.layer.encrypt("b", server.output);
    EXPECT_EQ(server.plaintext, "");
    EXPECT_EQ(server.take_sent_records(), (Records{{kAlert, {2, cases[index].first}}}));
  }
}

}  // namespace
}  // namespace tickarena
