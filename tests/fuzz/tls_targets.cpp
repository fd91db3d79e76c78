// A TLS 1.3 connection after its handshake. The first byte of an input selects the role and the
// cipher suite, and the second the size of reads. Each further part is one record: the plaintext
// with its type and padding, which the target seals, or after "!" raw bytes.
#include <span>

#include "fuzz/fuzz_target.hpp"
#include "runtime/tls_record_layer.hpp"

namespace tickarena::fuzz {
namespace {

struct TlsOutcome {
  Bytes plaintext;
  Bytes output;
  /// Empty after a failure.
  std::optional<bool> has_more = true;

  bool operator==(const TlsOutcome&) const = default;
};

std::vector<Bytes> make_tls_record_seeds() {
  using namespace std::string_literals;
  return {join_parts({"\0\1"s, "data\x17", "padded\x17\0\0"s, "\4\0\0\2a\x16"s, "b\x16",
                      "\x18\0\0\1\1\x16"s, "\x17", "updated\x17", "\1\0\x15"s, "!ignored"}),
          join_parts({"\3\7", "\x18\0\x16"s, "\0\1\0\x16"s, "updated\x17", "\1\x5a\x15",
                      "!\x17\3\3\0\x20"s})};
}

Bytes seal_parts(std::span<const ByteView> parts, TlsTrafficKey key) {
  using namespace std::string_view_literals;
  Bytes ciphertext;
  Bytes handshake_bytes;
  for (const ByteView part : parts) {
    if (part.empty() || part.front() == '!') {
      ciphertext += part.substr(part.empty() ? 0 : 1);
      continue;
    }
    const auto type = static_cast<TlsContentType>(part.back());
    const ByteView content = part.substr(0, part.size() - 1);
    key.seal_record(type, content, ciphertext);
    if (type == TlsContentType::kHandshake &&
        (handshake_bytes.append(content).ends_with("\x18\0\0\1\0"sv) ||
         handshake_bytes.ends_with("\x18\0\0\1\1"sv))) {
      key.update_secret();
    }
  }
  return ciphertext;
}

/// Reads `ciphertext` in pieces of `read_size`, and then echoes its plaintext.
TlsOutcome echo_records(TlsRecordLayer layer, ByteView ciphertext, size_t read_size) {
  TlsOutcome outcome;
  for (size_t offset = 0; offset < ciphertext.size(); offset += read_size) {
    const Result<bool> has_more =
        layer.receive(ciphertext.substr(offset, read_size), outcome.plaintext, outcome.output);
    outcome.has_more = has_more ? std::optional(*has_more) : std::nullopt;
  }
  layer.encrypt(outcome.plaintext, outcome.output);
  return outcome;
}

/// The outcome does not depend on read boundaries, and the peer can read the answer.
bool run_tls_records(ByteView input) {
  const std::vector<ByteView> parts = split_parts(input);
  ByteReader settings(parts.front());
  const auto mode = settings.read<uint8_t>();
  const size_t read_size = settings.read<uint8_t>() + 1;
  const bool is_server = mode % 2 == 1;
  const auto suite = static_cast<TlsCipherSuite>(
      static_cast<int>(TlsCipherSuite::kAes128GcmSha256) + (mode / 2 % 3));
  TlsRecordLayer::Secrets secrets;
  secrets.server.fill(1);
  const Bytes ciphertext =
      seal_parts(std::span(parts).subspan(1), {suite, is_server ? secrets.client : secrets.server});

  const TlsOutcome outcome = echo_records({suite, secrets, is_server}, ciphertext, read_size);
  TICKARENA_ASSERT(outcome ==
                   echo_records({suite, secrets, is_server}, ciphertext, ciphertext.size()));
  const TlsOutcome answer = echo_records({suite, secrets, !is_server}, outcome.output, read_size);
  const bool is_accepted = outcome.has_more.has_value();
  TICKARENA_ASSERT(answer.plaintext == (is_accepted ? outcome.plaintext : ""));
  return is_accepted;
}

}  // namespace

std::vector<FuzzTarget> get_tls_targets() {
  return {{"tls_records", make_tls_record_seeds, run_tls_records}};
}

}  // namespace tickarena::fuzz
