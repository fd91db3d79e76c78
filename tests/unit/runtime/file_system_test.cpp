#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/posix_file_system.hpp"
#include "temporary_directory.hpp"

namespace tickarena {
namespace {

class FileSystemTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::string data_directory = directory.get_path() + "/new/data/";
  std::unique_ptr<FileSystem> file_system = open_data_directory(data_directory).value();
};

TEST_F(FileSystemTest, LocksTheDataDirectory) {
  EXPECT_EQ(open_data_directory(data_directory).error().code, ErrorCode::kUnavailable);
  file_system.reset();
  EXPECT_TRUE(open_data_directory(data_directory));
}

TEST_F(FileSystemTest, WritesRenamesListsAndRemoves) {
  const auto file = file_system->open_file("a/b/temporary", OpenMode::kCreate).value();
  ASSERT_TRUE(file->write(2, "data"));
  ASSERT_TRUE(file->sync());
  EXPECT_EQ(file->get_size(), 6);
  EXPECT_EQ(file->read(3, SIZE_MAX), "ata");
  EXPECT_EQ(file->read(7, 1), "");

  ASSERT_TRUE(file_system->open_file("a/b/other", OpenMode::kCreate));
  ASSERT_TRUE(file_system->rename_file("a/b/temporary", "a/b/final"));
  ASSERT_TRUE(file_system->sync_directory("a/b"));
  EXPECT_THAT(*file_system->list_directory("a/b"), testing::ElementsAre("final", "other"));
  EXPECT_EQ(file_system->open_file("a/b/final", OpenMode::kCreate).value()->get_size(), 0);
  EXPECT_TRUE(file_system->remove_file("a/b/final"));
}

TEST_F(FileSystemTest, ReportsMissingFiles) {
  EXPECT_EQ(file_system->open_file("missing", OpenMode::kExisting).error().code,
            ErrorCode::kNotFound);
  EXPECT_EQ(file_system->remove_file("missing").error().code, ErrorCode::kNotFound);
  EXPECT_THAT(*file_system->list_directory("missing"), testing::IsEmpty());
}

TEST_F(FileSystemTest, OpensExistingFileWithoutWriteAccess) {
  ASSERT_TRUE(file_system->open_file("record", OpenMode::kCreate).value()->write(0, "data"));
  const auto file = file_system->open_file("record", OpenMode::kExisting).value();
  EXPECT_FALSE(file->write(0, "text"));
  EXPECT_EQ(file->read(0, 4), "data");
}

TEST_F(FileSystemTest, DirectWritesNeedNoAlignedBufferAndAreVisibleToReads) {
  ASSERT_TRUE(file_system->open_file("log", OpenMode::kCreate));
  const auto file = file_system->open_file("log", OpenMode::kDirect).value();
  for (const char byte : {'a', 'b'}) {
    const Bytes data(kDirectBlockSize + 1, byte);
    ASSERT_TRUE(file->write(kDirectBlockSize, ByteView(data).substr(1)));
    EXPECT_EQ(file->read(kDirectBlockSize - 1, 2), Bytes({'\0', byte}));
  }
}

}  // namespace
}  // namespace tickarena
