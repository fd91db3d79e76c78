#include "cluster/auth/key_registry.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace tickarena {
namespace {

constexpr uint64_t kFingerprint = 7;

pb::KeyEntry make_entry(KeyState state, int64_t unix_s) {
  pb::KeyEntry entry;
  entry.set_fingerprint(kFingerprint);
  if (state == KeyState::kEnabled) {
    entry.set_kind(pb::KEY_KIND_TOKEN);
    entry.set_enabled_at_unix_s(unix_s);
  } else if (state == KeyState::kDisabled) {
    entry.add_disabled_at_unix_s(unix_s);
  } else if (state == KeyState::kDeleted) {
    entry.set_deleted_at_unix_s(unix_s);
  }
  return entry;
}

int64_t get_refusal_unix_s(const KeyRegistry& registry) {
  return get_refusal_time(registry.get_entry(kFingerprint))
      .value_or(std::chrono::sys_seconds())
      .time_since_epoch()
      .count();
}

TEST(KeyRegistry, DisablingCanBeUndoneAndDeletingCannot) {
  KeyRegistry registry;
  EXPECT_EQ(registry.get_state(kFingerprint), KeyState::kUnregistered);
  int64_t unix_s = 0;
  for (const KeyState state :
       {KeyState::kEnabled, KeyState::kDisabled, KeyState::kEnabled, KeyState::kDeleted}) {
    registry.merge_entry(make_entry(state, unix_s++));
    EXPECT_EQ(registry.get_state(kFingerprint), state);
  }
  registry.merge_entry(make_entry(KeyState::kEnabled, unix_s));
  EXPECT_EQ(registry.get_state(kFingerprint), KeyState::kDeleted);
}

TEST(KeyRegistry, RefusalTimeIsTheEarliestThatWasNotUndone) {
  KeyRegistry registry;
  for (const int64_t unix_s : {30, 10, 20}) {
    registry.merge_entry(make_entry(KeyState::kDisabled, unix_s));
  }
  EXPECT_EQ(get_refusal_unix_s(registry), 10);
  registry.merge_entry(make_entry(KeyState::kEnabled, 10));
  EXPECT_EQ(get_refusal_unix_s(registry), 20);
  for (const int64_t unix_s : {50, 40, 60}) {
    registry.merge_entry(make_entry(KeyState::kDeleted, unix_s));
  }
  EXPECT_EQ(get_refusal_unix_s(registry), 20) << "a deletion must not hide an earlier disabling";
  registry.merge_entry(make_entry(KeyState::kEnabled, 30));
  EXPECT_EQ(get_refusal_unix_s(registry), 40);
}

TEST(KeyRegistry, MergeIsIndependentOfOrderGroupingAndRepetition) {
  for (uint32_t seed = 0; seed < 2'000; ++seed) {
    std::mt19937 random(seed);
    std::vector<pb::KeyEntry> entries(1 + random() % 5);
    KeyRegistry expected;
    for (pb::KeyEntry& entry : entries) {
      const auto state = static_cast<KeyState>(random() % 4);
      entry = make_entry(state, static_cast<int64_t>(random() % 6));
      expected.merge_entry(entry);
    }
    std::ranges::shuffle(entries, random);
    KeyRegistry left;
    KeyRegistry right;
    for (const pb::KeyEntry& entry : entries) {
      (random() % 2 == 0 ? left : right).merge_entry(entry);
      ASSERT_TRUE(expected.includes_entry(entry)) << "seed=" << seed;
    }
    left.merge(right.serialize());
    left.merge_entry(entries.front());
    ASSERT_EQ(left.serialize().DebugString(), expected.serialize().DebugString()) << seed;
  }
}

TEST(KeyRegistry, FingerprintHasExactly16HexadecimalDigits) {
  EXPECT_EQ(parse_fingerprint(format_fingerprint(0xab)), 0xab);
  EXPECT_EQ(parse_fingerprint("FFFFFFFFFFFFFFFF"), UINT64_MAX);
  for (const char* text : {"", "ab", "0x000000000000ab", "-00000000000000b", "00000000000000abc"}) {
    EXPECT_EQ(parse_fingerprint(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace tickarena
