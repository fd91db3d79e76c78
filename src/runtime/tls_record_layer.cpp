#include "runtime/tls_record_layer.hpp"

#include <openssl/ssl.h>

namespace tickarena {
namespace {

constexpr size_t kHandshakeHeaderSize = 4;
/// A KeyUpdate message that requests none in return.
constexpr std::array<char, 5> kKeyUpdateMessage = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                   SSL_KEY_UPDATE_NOT_REQUESTED};
/// The content with its padding, its type, and the tag.
constexpr size_t kRecordBodySizeMax = kTlsContentSizeMax + 1 + kTlsTagSize;

size_t decode_big_endian(ByteView bytes) {
  size_t value = 0;
  for (const char byte : bytes) {
    value = (value << 8) | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace

TlsRecordLayer::TlsRecordLayer(TlsCipherSuite suite, const Secrets& secrets, bool is_server,
                               uint32_t records_per_key_max)
    : records_per_key_max_(records_per_key_max),
      write_key_(suite, is_server ? secrets.server : secrets.client),
      is_server_(is_server),
      read_key_(suite, is_server ? secrets.client : secrets.server) {}

void TlsRecordLayer::encrypt(ByteView plaintext, Bytes& output) {
  while (!plaintext.empty() && !is_output_closed_) {
    // One update answers any number of requests (RFC 8446, 4.6.3). It is the key's last record.
    if (std::exchange(is_key_update_requested_, false) ||
        write_key_.get_record_count() + 1 >= records_per_key_max_) {
      write_key_.seal_record(TlsContentType::kHandshake,
                             {kKeyUpdateMessage.data(), kKeyUpdateMessage.size()}, output);
      write_key_.update_secret();
    }
    const ByteView content = plaintext.substr(0, kTlsContentSizeMax);
    write_key_.seal_record(TlsContentType::kApplicationData, content, output);
    plaintext.remove_prefix(content.size());
  }
}

void TlsRecordLayer::close(Bytes& output) {
  send_last_alert(SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY, output);
}

void TlsRecordLayer::send_last_alert(uint8_t level, uint8_t description, Bytes& output) {
  if (!std::exchange(is_output_closed_, true)) {
    const Bytes content = {static_cast<char>(level), static_cast<char>(description)};
    write_key_.seal_record(TlsContentType::kAlert, content, output);
  }
}

Result<bool> TlsRecordLayer::receive(ByteView ciphertext, Bytes& plaintext, Bytes& output) {
  if (has_failed_) {
    return make_error(ErrorCode::kProtocolViolation, "TLS failed on an earlier record");
  }
  const bool was_partial = !partial_record_.empty();
  ByteView input = was_partial ? ByteView(partial_record_.append(ciphertext)) : ciphertext;
  if (const Status status = read_records(input, plaintext); !status) {
    if (const std::optional<uint8_t> alert = status.error().alert) {
      send_last_alert(SSL3_AL_FATAL, *alert, output);
    }
    has_failed_ = is_output_closed_ = true;
    return make_error(ErrorCode::kProtocolViolation, "TLS failed: {}", status.error().reason);
  }
  // A buffer from which no record was removed stays, so that small reads take linear time.
  if (input.size() != partial_record_.size()) {
    Bytes(input).swap(partial_record_);
  }
  return !is_input_closed_;
}

TlsRecordLayer::Status TlsRecordLayer::read_records(ByteView& input, Bytes& plaintext) {
  while (!is_input_closed_ && input.size() >= kTlsHeaderSize) {
    // The version field needs no check: the tag covers it.
    if (const auto type = static_cast<uint8_t>(input[0]);
        TlsContentType{type} != TlsContentType::kApplicationData) {
      return make_failure(SSL_AD_UNEXPECTED_MESSAGE, "record_type={} is not encrypted", type);
    }
    const size_t body_size = decode_big_endian(input.substr(3, 2));
    if (body_size > kRecordBodySizeMax) {
      return make_failure(SSL_AD_RECORD_OVERFLOW, "record_size={} is too large", body_size);
    }
    if (body_size < kTlsTagSize) {
      return make_failure(SSL_AD_BAD_RECORD_MAC, "record_size={} is less than a tag", body_size);
    }
    if (input.size() < kTlsHeaderSize + body_size) {
      break;
    }
    TICKARENA_RETURN_IF_ERROR(read_record(input.substr(0, kTlsHeaderSize + body_size), plaintext));
    input.remove_prefix(kTlsHeaderSize + body_size);
  }
  if (is_input_closed_) {
    input = {};
  }
  return {};
}

TlsRecordLayer::Status TlsRecordLayer::read_record(ByteView record, Bytes& plaintext) {
  const size_t content_offset = plaintext.size();
  const std::optional<TlsContentType> type = read_key_.open_record(record, plaintext);
  if (!type) {
    return make_failure(SSL_AD_BAD_RECORD_MAC,
                        "the record with sequence_number={} is not authentic",
                        read_key_.get_record_count() - 1);
  }
  if (type == TlsContentType::kApplicationData && plaintext.size() > content_offset &&
      partial_message_.empty()) {
    control_record_count_ = 0;
    return {};
  }
  const Bytes content = plaintext.substr(content_offset);
  plaintext.resize(content_offset);
  if (++control_record_count_ > kControlRecordCountMax) {
    return make_failure(SSL_AD_UNEXPECTED_MESSAGE,
                        "{} consecutive records have no application data", control_record_count_);
  }
  if (type == TlsContentType::kHandshake && !content.empty()) {
    return read_handshake_messages(content);
  }
  if (type == TlsContentType::kAlert && partial_message_.empty()) {
    return read_alert(content);
  }
  if (type == TlsContentType::kApplicationData && partial_message_.empty()) {
    return {};
  }
  return make_failure(SSL_AD_UNEXPECTED_MESSAGE, "unexpected record with content_type={}",
                      static_cast<size_t>(*type));
}

TlsRecordLayer::Status TlsRecordLayer::read_alert(ByteView content) {
  if (content.size() != 2) {
    return make_failure(SSL_AD_DECODE_ERROR, "alert_size={} must be 2", content.size());
  }
  // Every other alert is fatal, whatever its level.
  const auto description = static_cast<uint8_t>(content[1]);
  if (description == SSL_AD_CLOSE_NOTIFY || description == SSL_AD_USER_CANCELLED) {
    is_input_closed_ = description == SSL_AD_CLOSE_NOTIFY;
    return {};
  }
  return tl::unexpected(Failure{.reason = fmt::format("the peer sent alert={} ({})", description,
                                                      SSL_alert_desc_string_long(description))});
}

TlsRecordLayer::Status TlsRecordLayer::read_handshake_messages(ByteView content) {
  // kControlRecordCountMax bounds this buffer.
  ByteView input = partial_message_.append(content);
  while (input.size() >= kHandshakeHeaderSize) {
    const auto type = static_cast<uint8_t>(input[0]);
    const bool is_key_update = type == SSL3_MT_KEY_UPDATE;
    const size_t size = kHandshakeHeaderSize + decode_big_endian(input.substr(1, 3));
    // Tickets are skipped, since no client resumes a session.
    if (!is_key_update && (type != SSL3_MT_NEWSESSION_TICKET || is_server_)) {
      return make_failure(SSL_AD_UNEXPECTED_MESSAGE, "unexpected handshake_type={}", type);
    }
    if (is_key_update && size != kKeyUpdateMessage.size()) {
      return make_failure(SSL_AD_DECODE_ERROR, "a KeyUpdate has size={}", size);
    }
    if (input.size() < size) {
      break;
    }
    if (is_key_update) {
      TICKARENA_RETURN_IF_ERROR(read_key_update(input.substr(kHandshakeHeaderSize)));
    }
    input.remove_prefix(size);
  }
  Bytes(input).swap(partial_message_);
  return {};
}

TlsRecordLayer::Status TlsRecordLayer::read_key_update(ByteView body) {
  if (body.size() > 1) {
    return make_failure(SSL_AD_UNEXPECTED_MESSAGE, "{} bytes follow a KeyUpdate under the old key",
                        body.size() - 1);
  }
  const auto request = static_cast<uint8_t>(body[0]);
  if (request > SSL_KEY_UPDATE_REQUESTED) {
    return make_failure(SSL_AD_ILLEGAL_PARAMETER, "a KeyUpdate has request_update={}", request);
  }
  is_key_update_requested_ |= request == SSL_KEY_UPDATE_REQUESTED;
  read_key_.update_secret();
  return {};
}

TlsRecordLayer::Status TlsRecordLayer::make_failure(uint8_t alert,
                                                    fmt::format_string<size_t&> format,
                                                    size_t value) {
  return tl::unexpected(Failure{alert, fmt::format(format, value)});
}

}  // namespace tickarena
