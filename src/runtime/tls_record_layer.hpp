#pragma once

#include "base/error.hpp"
#include "runtime/tls_traffic_key.hpp"

namespace tickarena {

/// One end of a TLS 1.3 connection after its handshake: records, alerts and key updates.
///
/// With thousands of connections, OpenSSL's own record layer costs several times as much as the
/// cipher, in cache misses (journal/tls-records.md).
class TlsRecordLayer {
 public:
  /// AES-GCM may protect 2^24.5 records with one key (RFC 8446, 5.5).
  static constexpr uint32_t kRecordsPerKeyMax = 1 << 23;
  /// More consecutive records without application data end the connection.
  static constexpr uint8_t kControlRecordCountMax = 32;
  /// A write touches only this prefix of the object.
  static constexpr size_t kWrittenBytes = 72;

  /// The first application traffic secrets, which have not protected a record yet.
  struct Secrets {
    TlsTrafficSecret client{};
    TlsTrafficSecret server{};
  };

  /// `records_per_key_max` is at least 2.
  TlsRecordLayer(TlsCipherSuite suite, const Secrets& secrets, bool is_server,
                 uint32_t records_per_key_max = kRecordsPerKeyMax);

  /// These have the contracts of TlsSession's methods.
  Result<bool> receive(ByteView ciphertext, Bytes& plaintext, Bytes& output);
  void encrypt(ByteView plaintext, Bytes& output);
  void close(Bytes& output);

 private:
  struct Failure {
    /// The alert to send, unless the peer has sent one.
    std::optional<uint8_t> alert;
    std::string reason;
  };
  using Status = tl::expected<void, Failure>;

  /// Removes the complete records from the front of `input`.
  Status read_records(ByteView& input, Bytes& plaintext);
  Status read_record(ByteView record, Bytes& plaintext);
  Status read_alert(ByteView content);
  Status read_handshake_messages(ByteView content);
  /// `body` extends to the end of its record.
  Status read_key_update(ByteView body);
  static Status make_failure(uint8_t alert, fmt::format_string<size_t&> format, size_t value);
  void send_last_alert(uint8_t level, uint8_t description, Bytes& output);

  // The order determines kWrittenBytes.
  uint32_t records_per_key_max_;
  bool is_output_closed_ = false;
  bool is_key_update_requested_ = false;
  TlsTrafficKey write_key_;

  /// The start of a handshake message that continues in the next record.
  Bytes partial_message_;
  Bytes partial_record_;
  bool is_server_;
  bool is_input_closed_ = false;
  bool has_failed_ = false;
  uint8_t control_record_count_ = 0;
  TlsTrafficKey read_key_;
};

}  // namespace tickarena
