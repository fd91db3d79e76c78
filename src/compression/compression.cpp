#include "compression/compression.hpp"

#include <zstd.h>

#include "base/assert.hpp"

namespace tickarena {
namespace {

constexpr uint64_t kContentBytesMax = uint64_t{256} << 20;

}  // namespace

Bytes compress_blob(ByteView content) {
  Bytes frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(),
                                    ZSTD_CLEVEL_DEFAULT);
  TICKARENA_ASSERT(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

Result<Bytes> decompress_blob(ByteView frame) {
  // zstd reports an unknown size or an invalid header as values near 2^64.
  const uint64_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size > kContentBytesMax) {
    return make_error(ErrorCode::kCorruptData,
                      "zstd frame of {} bytes states no content size of at most {} bytes",
                      frame.size(), kContentBytesMax);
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
