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
    return {directory_.get_path() + "/membership", directory_.get_path(),
            directory_.get_path() + "/meminfo"};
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

TEST_F(ControlGroups, ProcessesHaveTheIdsOfTheGroupsThatLimitThem) {
  write_file("shared/cpu.max", "200000 100000");
  write_file("shared/memory.max", "4000");
  write_file("shared/a/cpu.max", "200000 100000");
  write_file("shared/a/memory.max", "4000");
  write_file("shared/b/memory.max", "1000");
  write_file("shared/c/cpu.max", "100000 100000");
  const ControlGroup first = load_group("0::/shared/a");
  const ControlGroup second = load_group("0::/shared/b");
  const ControlGroup third = load_group("0::/shared/c");
  EXPECT_EQ(first.get_cpu_group_id(), second.get_cpu_group_id());
  EXPECT_NE(first.get_cpu_group_id(), third.get_cpu_group_id());
  EXPECT_EQ(first.get_memory_group_id(), third.get_memory_group_id());
  EXPECT_NE(first.get_memory_group_id(), second.get_memory_group_id());
}

TEST_F(ControlGroups, MemoryOfTheHostAppliesWithoutALowerLimit) {
  write_file("meminfo",
             "MemTotal:  4096 kB\nCached: 2048 kB\nHugePages_Total: 0\nAnonPages: 1024 kB");
  write_file("large/memory.max", "8388608");
  write_file("small/memory.max", "2097152");
  for (const char* membership : {"0::/", "0::/large"}) {
    const ControlGroup group = load_group(membership);
    EXPECT_EQ(group.get_memory_limit_mib(), 4);
    EXPECT_EQ(group.get_memory_group_id(), 0);
    EXPECT_EQ(group.measure_memory_utilization(), 0.25);
  }
  EXPECT_EQ(load_group("0::/small").get_memory_limit_mib(), 2);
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
