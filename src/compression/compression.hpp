#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickarena {

/// Returns one zstd frame that states its content size.
[[nodiscard]] Bytes compress_blob(ByteView content);

/// Fails with kCorruptData unless `frame` is one zstd frame that states a size of at most 256 MiB.
Result<Bytes> decompress_blob(ByteView frame);

}  // namespace tickarena
