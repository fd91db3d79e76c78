#include "base/incremental_hash.hpp"

#include "base/assert.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tickarena {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);

/// XXH3 hashes the last stripe separately, even if it is complete.
size_t get_summed_size(ByteView bytes) {
  return (bytes.size() - 1) / XXH_STRIPE_LEN * XXH_STRIPE_LEN;
}

}  // namespace

IncrementalHash::IncrementalHash(ByteView bytes) {
  TICKARENA_ASSERT(bytes.size() > XXH3_MIDSIZE_MAX && bytes.size() <= kSizeMax);
  for (size_t offset = 0; offset < get_summed_size(bytes); offset += kWordSize) {
    replace_word(offset, 0, read_word(bytes, offset), /*was_included=*/false);
  }
}

uint64_t IncrementalHash::read_word(ByteView bytes, size_t offset) {
  return offset < get_summed_size(bytes) ? XXH_readLE64(&bytes[offset / kWordSize * kWordSize]) : 0;
}

void IncrementalHash::replace_word(size_t offset, uint64_t previous_word, uint64_t word,
                                   bool was_included) {
  const size_t lane = offset % XXH_STRIPE_LEN / kWordSize;
  const uint64_t key =
      XXH_readLE64(XXH3_kSecret + offset % kBlockSize / XXH_STRIPE_LEN * XXH_SECRET_CONSUME_RATE +
                   lane * kWordSize);
  const auto multiply_halves = [](uint64_t value) { return (value & UINT32_MAX) * (value >> 32); };
  Accumulators& sums = block_sums_[offset / kBlockSize];
  sums[lane ^ 1] += word - previous_word;
  sums[lane] +=
      multiply_halves(word ^ key) - (was_included ? multiply_halves(previous_word ^ key) : 0);
}

void IncrementalHash::update_word(ByteView bytes, size_t offset, uint64_t previous_word) {
  replace_word(offset, previous_word, read_word(bytes, offset), /*was_included=*/true);
}

uint64_t IncrementalHash::get_hash(ByteView bytes) const {
  // The offsets into the secret that the specification of XXH3 defines.
  constexpr size_t kScrambleOffset = sizeof(XXH3_kSecret) - XXH_STRIPE_LEN;
  constexpr size_t kLastStripeOffset = kScrambleOffset - 7;
  constexpr size_t kMergeOffset = 11;
  alignas(XXH_ACC_ALIGN) xxh_u64 accumulators[XXH_ACC_NB] = XXH3_INIT_ACC;
  for (size_t block = 0; block <= (bytes.size() - 1) / kBlockSize; ++block) {
    if (block != 0) {
      XXH3_scrambleAcc(accumulators, XXH3_kSecret + kScrambleOffset);
    }
    for (size_t lane = 0; lane < XXH_ACC_NB; ++lane) {
      accumulators[lane] += block_sums_[block][lane];
    }
  }
  XXH3_accumulate_512(accumulators, &bytes[bytes.size() - XXH_STRIPE_LEN],
                      XXH3_kSecret + kLastStripeOffset);
  return XXH3_mergeAccs(accumulators, XXH3_kSecret + kMergeOffset, bytes.size() * XXH_PRIME64_1);
}

}  // namespace tickarena
