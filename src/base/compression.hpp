#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

/// Returns one zstd frame that states its content size.
[[nodiscard]] Bytes compress_blob(ByteView content);

/// Fails with kTooLarge, before it allocates, if `frame` states a size above `content_bytes_max`,
/// and with kCorruptData unless it is one zstd frame that states its size.
Result<Bytes> decompress_bounded_blob(ByteView frame, size_t content_bytes_max);
/// As above, with a limit of 256 MiB.
Result<Bytes> decompress_blob(ByteView frame);

}  // namespace tickarena
