#pragma once

#include <openssl/crypto.h>

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "runtime/cipher_context.hpp"

namespace tickarena {

/// The values are the TLS 1.3 identifiers (RFC 8446, B.4).
enum class TlsCipherSuite : uint16_t {
  kAes128GcmSha256 = 0x1301,
  kAes256GcmSha384 = 0x1302,
  kChaCha20Poly1305Sha256 = 0x1303,
};

enum class TlsContentType : uint8_t {
  kInvalid = 0,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23,
};

inline constexpr size_t kTlsHeaderSize = 5;
inline constexpr size_t kTlsTagSize = CipherContext::kTagSize;
inline constexpr size_t kTlsContentSizeMax = 1 << 14;

/// Key material, which is erased with its owner.
template <size_t kSize>
struct SecretBytes : std::array<unsigned char, kSize> {
  ~SecretBytes() { OPENSSL_cleanse(this->data(), kSize); }
};

/// A suite uses as many of the bytes as its hash has.
using TlsTrafficSecret = SecretBytes<48>;

/// The connections of a thread share one context: expanding the key for each record costs less
/// than the cache misses of a context per connection (journal/tls-records.md).
[[nodiscard]] CipherContext& get_cipher_context(TlsCipherSuite suite);

/// Protects the TLS 1.3 records of one direction (RFC 8446, 5.2 to 5.4, 7.2 and 7.3) with OpenSSL's
/// AEAD and key derivation. Each record takes the next sequence number.
class TlsTrafficKey {
 public:
  TlsTrafficKey(TlsCipherSuite suite, const TlsTrafficSecret& secret);
  ~TlsTrafficKey();
  /// A copy would repeat nonces.
  TlsTrafficKey(const TlsTrafficKey&) = delete;
  TlsTrafficKey& operator=(const TlsTrafficKey&) = delete;

  /// Appends one record to `output`, which `content` must not point into.
  void seal_record(TlsContentType type, ByteView content, Bytes& output);
  /// Appends the content of `record`, which has at least a header and a tag, to `output`. If the
  /// record is not authentic, appends and returns nothing. Mere padding has the type kInvalid.
  [[nodiscard]] std::optional<TlsContentType> open_record(ByteView record, Bytes& output);
  /// Moves to the next secret, as after a KeyUpdate message.
  void update_secret();

  /// Counts the records since the last update.
  [[nodiscard]] uint64_t get_record_count() const { return sequence_number_; }

 private:
  void derive_key();
  [[nodiscard]] CipherContext::Key get_key() const;
  /// Returns the nonce of the next sequence number, and advances that.
  std::array<unsigned char, 12> take_nonce();

  TlsCipherSuite suite_;
  SecretBytes<12> initialization_vector_{};
  uint64_t sequence_number_ = 0;
  SecretBytes<32> key_{};
  TlsTrafficSecret secret_;
};

}  // namespace tickarena
