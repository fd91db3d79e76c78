#include "log/storage/blob_quarantine.hpp"

#include <gtest/gtest.h>

#include "support/memory_file_system.hpp"

namespace tickarena {
namespace {

TEST(BlobQuarantine, SharedFileOutlastsACrashAtEachStepAndTheDeletionOfTheBlob) {
  const BlobKey key{PartitionId{1}, 0, "a"};
  const Bytes file = encode_blob_file(key, "content");
  constexpr uint64_t kStepCount = 6;
  Random random(1);
  for (uint64_t run = 0; run < 20 * kStepCount; ++run) {
    MemoryFileSystem file_system;
    file_system.restore_image({{"blobs/1/0/a", file}, {get_quarantine_path(key, 0), file}});
    file_system.limit_modifications(run % kStepCount);
    link_quarantined_duplicates(file_system, key, file);
    file_system.limit_modifications(std::nullopt);
    file_system.lose_power(random);
    ASSERT_TRUE(remove_blob_file(file_system, key));
    EXPECT_EQ(read_quarantined_file(file_system, key, 0).value_or(""), file);
  }
}

TEST(BlobQuarantine, OnlyAnIdenticalFileBecomesAHardLink) {
  const BlobKey key{PartitionId{1}, 0, "a"};
  const Bytes file = encode_blob_file(key, "content");
  const Bytes other_file = encode_blob_file(key, "other");
  MemoryFileSystem file_system;
  file_system.restore_image({{"blobs/1/0/a", file},
                             {get_quarantine_path(key, 0), file},
                             {get_quarantine_path(key, 1), other_file}});
  link_quarantined_duplicates(file_system, key, file);
  Random random(1);
  ASSERT_TRUE(file_system.flip_random_bit(random, "blobs/"));
  const DiskImage image = file_system.copy_image();
  EXPECT_EQ(image.size(), 3);
  EXPECT_EQ(image.at(get_quarantine_path(key, 0)), image.at("blobs/1/0/a"));
  EXPECT_EQ(image.at(get_quarantine_path(key, 1)), other_file);
}

}  // namespace
}  // namespace tickarena
