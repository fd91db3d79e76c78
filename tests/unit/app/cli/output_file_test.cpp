#include "app/cli/output_file.hpp"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

namespace {

std::function<void(const std::filesystem::path&)> on_sync;

}  // namespace

/// Replaces the C library's function in this executable.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (on_sync) {
    on_sync(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace tickarena::cli {
namespace {

TEST(OutputFile, DirectoryIsSyncedAfterTheRename) {
  const std::filesystem::path directory = std::filesystem::canonical(testing::TempDir());
  const std::filesystem::path path = directory / fmt::format("output-file-{}", getpid());
  bool is_durable = false;
  on_sync = [&](const std::filesystem::path& synced_path) {
    is_durable |= synced_path == directory && std::filesystem::exists(path);
  };
  EXPECT_TRUE(write_output_file(path, [](const ByteConsumer& append) { return append("data"); }));
  on_sync = nullptr;
  EXPECT_TRUE(is_durable);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tickarena::cli
