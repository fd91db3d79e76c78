#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"

namespace tickarena {

/// Returns the content of a file that holds one protobuf message: the checksum of the rest
/// (8 bytes), then `message`.
template <typename Message>
[[nodiscard]] Bytes encode_message_file(const Message& message) {
  const Bytes body = message.SerializeAsString();
  Bytes checksum;
  ByteWriter(checksum).write(hash_bytes(body));
  return checksum + body;
}

template <typename Message>
[[nodiscard]] Result<Message> decode_message_file(ByteView content) {
  ByteReader reader(content);
  Message message;
  if (const auto checksum = reader.read<uint64_t>();
      checksum != hash_bytes(reader.get_remaining()) ||
      !message.ParseFromString(Bytes(reader.get_remaining()))) {
    return make_error(ErrorCode::kCorruptData, "the file is damaged");
  }
  return message;
}

}  // namespace tickarena
