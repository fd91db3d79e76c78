#include "base/compression.hpp"

#include <zstd.h>

#include "base/assert.hpp"

namespace tickarena {

Bytes compress_blob(ByteView content) {
  Bytes frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(),
                                    ZSTD_CLEVEL_DEFAULT);
  TICKARENA_ASSERT(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

Result<Bytes> decompress_blob(ByteView frame) {
  return decompress_bounded_blob(frame, size_t{256} << 20);
}

Result<Bytes> decompress_bounded_blob(ByteView frame, size_t content_bytes_max) {
  const uint64_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size == ZSTD_CONTENTSIZE_UNKNOWN || content_size == ZSTD_CONTENTSIZE_ERROR) {
    return make_error(ErrorCode::kCorruptData, "zstd frame of {} bytes states no content size",
                      frame.size());
  }
  if (content_size > content_bytes_max) {
    return make_error(ErrorCode::kTooLarge,
                      "zstd frame has content_size={}, more than the maximum of {} bytes",
                      content_size, content_bytes_max);
  }
  Bytes content(content_size, '\0');
  const size_t size = ZSTD_decompress(content.data(), content.size(), frame.data(), frame.size());
  if (ZSTD_isError(size) != 0) {
    return make_error(ErrorCode::kCorruptData, "zstd frame of {} bytes is invalid: {}",
                      frame.size(), ZSTD_getErrorName(size));
  }
  return content;
}

}  // namespace tickarena
