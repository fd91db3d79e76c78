#include "simulator/checkpoint_codec.hpp"

#include <zstd.h>

#include "base/assert.hpp"
#include "base/hash.hpp"

namespace tickarena {
namespace {

constexpr int kCompressionLevel = 1;
/// Far above the size of a full arena; bounds the allocation that a damaged header can cause.
constexpr size_t kCheckpointBytesMax = size_t{64} << 20;

Result<Bytes> decompress_checkpoint(ByteView data) {
  const uint64_t size = ZSTD_getFrameContentSize(data.data(), data.size());
  if (size <= kCheckpointBytesMax) {
    Bytes checkpoint(size, '\0');
    if (ZSTD_decompress(checkpoint.data(), checkpoint.size(), data.data(), data.size()) == size) {
      return checkpoint;
    }
  }
  return make_error(ErrorCode::kCorruptData, "the checkpoint of size={} is not a valid zstd frame",
                    data.size());
}

}  // namespace

Bytes compress_checkpoint(ByteView checkpoint) {
  Bytes data(ZSTD_compressBound(checkpoint.size()), '\0');
  const size_t size = ZSTD_compress(data.data(), data.size(), checkpoint.data(), checkpoint.size(),
                                    kCompressionLevel);
  TICKARENA_ASSERT(ZSTD_isError(size) == 0);
  data.resize(size);
  return data;
}

Result<FrameProducer> load_base_state(const pb::BaseState& base_state) {
  if (base_state.tick() == 0) {
    return FrameProducer::create(base_state.data());
  }
  const Result<Bytes> checkpoint = decompress_checkpoint(base_state.data());
  TICKARENA_RETURN_IF_ERROR(checkpoint);
  if (const uint64_t digest = hash_bytes(*checkpoint); digest != base_state.digest()) {
    return make_error(ErrorCode::kCorruptData,
                      "the checkpoint has digest={:016x}, expected {:016x}", digest,
                      base_state.digest());
  }
  Result<FrameProducer> producer = FrameProducer::load(*checkpoint);
  if (producer && producer->get_world().get_tick().value != base_state.tick()) {
    return make_error(ErrorCode::kCorruptData, "the checkpoint has tick={}, expected {}",
                      producer->get_world().get_tick(), base_state.tick());
  }
  return producer;
}

}  // namespace tickarena
