#include "simulation/view/range_coder.hpp"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/random.hpp"
#include "simulation/view/body_table.hpp"

namespace tickarena::view {
namespace {

/// Codes a sequence of bits, raw bits and numbers that `seed` determines.
template <typename Coder>
std::vector<int64_t> code_random_sequence(Coder& coder, uint64_t seed) {
  Random random(seed);
  BitModel bit_model;
  NumberModel number_model;
  const uint64_t one_in = 1 + random.draw_below(200);
  std::vector<int64_t> values;
  for (uint64_t remaining = random.draw_below(2000); remaining > 0; --remaining) {
    const auto value = static_cast<int32_t>(random.draw()) >> random.draw_below(32);
    const int32_t input = Coder::kIsEncoder ? value : 0;
    values.push_back(coder.code_bit(bit_model, input % one_in == 0));
    if (random.draw_below(one_in) == 0) {
      values.push_back(coder.code_raw_bits(static_cast<int>(random.draw_below(17)), input));
      values.push_back(code_signed_number(coder, number_model, input));
      EXPECT_EQ(values.back(), value);
    }
  }
  return values;
}

TEST(RangeCoder, DecodesWhatWasEncodedAndKeepsThePrefix) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Bytes output = "\xff";
    RangeEncoder encoder(output);
    const std::vector<int64_t> expected = code_random_sequence(encoder, seed);
    encoder.finish();
    ASSERT_EQ(output[0], '\xff');
    RangeDecoder decoder(ByteView(output).substr(1));
    ASSERT_EQ(code_random_sequence(decoder, seed), expected) << "seed=" << seed;
  }
}

TEST(RangeCoder, PredictableBitsCostAlmostNothing) {
  Bytes output;
  RangeEncoder encoder(output);
  BitModel model;
  for (int i = 0; i < 100'000; ++i) {
    encoder.code_bit(model, false);
  }
  encoder.finish();
  EXPECT_LT(output.size(), 40);
}

TEST(BodyTable, AgreesWithAnOrderedMap) {
  Random random(1);
  BodyTable index;
  std::map<BodyId, uint16_t> expected_slots;
  for (uint16_t slot = 0; slot < 30'000; ++slot) {
    const BodyId id{static_cast<uint32_t>(1 + random.draw_below(500) * 4099)};
    const BodyTable::Entry* entry = index.find(id);
    ASSERT_EQ(entry != nullptr, expected_slots.contains(id));
    if (entry == nullptr) {
      index.insert(id).slot = expected_slots[id] = slot;
    } else {
      ASSERT_EQ(entry->slot, expected_slots[id]);
      index.erase(id);
      expected_slots.erase(id);
    }
  }
  EXPECT_EQ(index.find(BodyId{}), nullptr);
}

}  // namespace
}  // namespace tickarena::view
