#include "runtime/control_group.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>

#include "temporary_directory.hpp"

namespace tickarena {
namespace {

class ControlGroups : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& content) {
    const std::filesystem::path path = directory_.get_path() + "/" + name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content << "\n";
  }

  ControlGroup load_group(const std::string& membership) {
    write_file("membership", membership);
    return {directory_.get_path() + "/membership", directory_.get_path()};
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ControlGroups, LowestLimitOfAnyAncestorApplies) {
  write_file("slice/cpu.max", "150000 100000");
  write_file("slice/memory.max", "4000");
  write_file("slice/node/cpu.max", "400000 100000");
  write_file("slice/node/memory.max", "1000");
  write_file("slice/node/memory.stat", "file 700\nanon 250");
  const ControlGroup group = load_group("0::/slice/node");
  EXPECT_EQ(group.get_cpu_quota(), 1.5);
  EXPECT_EQ(group.measure_memory_utilization(), 0.25);
  write_file("slice/node/memory.stat", "anon 400\nfile 300\nsock 100");
  EXPECT_EQ(group.measure_memory_utilization(), 0.5);
}

TEST_F(ControlGroups, ContainerWithVersion1HasItsLimitsAtTheMountPoint) {
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "50000");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "100000");
  write_file("memory/memory.limit_in_bytes", "1000");
  write_file("memory/memory.stat", "rss 1\ntotal_rss 750");
  const ControlGroup group = load_group("4:memory:/container/a\n1:cpu,cpuacct:/container/a");
  EXPECT_EQ(group.get_cpu_quota(), 0.5);
  EXPECT_EQ(group.measure_memory_utilization(), 0.75);
}

TEST_F(ControlGroups, UnlimitedValuesAreIgnored) {
  write_file("cpu.max", "max 100000");
  write_file("memory.max", "max");
  write_file("memory.stat", "anon 250");
  write_file("cpu/cpu.cfs_quota_us", "-1");
  write_file("cpu/cpu.cfs_period_us", "100000");
  write_file("memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("memory/memory.stat", "total_rss 750");
  const ControlGroup group = load_group("4:memory:/\n1:cpu:/\n0::/");
  EXPECT_TRUE(std::isinf(group.get_cpu_quota()));
  EXPECT_EQ(group.measure_memory_utilization(), 0);
}

}  // namespace
}  // namespace tickarena
