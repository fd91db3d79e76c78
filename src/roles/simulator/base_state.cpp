#include "roles/simulator/base_state.hpp"

#include "base/compression.hpp"
#include "base/hash.hpp"

namespace tickarena {

Result<FrameProducer> load_base_state(const pb::BaseState& base_state) {
  if (base_state.tick() == 0) {
    return FrameProducer::create(base_state.data());
  }
  const Result<Bytes> checkpoint = decompress_blob(base_state.data());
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
