#include "app/monitoring/node_log.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/file_descriptor.hpp"
#include "proto/history.pb.h"

namespace tickarena {
namespace {

class NodeLogTest : public ::testing::Test {
 protected:
  NodeLogTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    reader = FileDescriptor(ends[0]);
    writer = FileDescriptor(ends[1]);
  }

  [[nodiscard]] std::string read_line() const {
    std::string line;
    for (char byte = 0; read(reader.get(), &byte, 1) == 1 && byte != '\n';) {
      line += byte;
    }
    return line;
  }

  const NodeConfig config{.node_id = {7}, .role = NodeRole::kRouter};
  FileDescriptor reader;
  FileDescriptor writer;
};

TEST_F(NodeLogTest, UserTextStaysInsideMessage) {
  const NodeLog log(config, writer.get());
  const std::string name = "\"}\n{\"level\":\"error\"} \x1b[2J \u009b \u202e {} %v 教室";
  spdlog::warn("name={}", name);
  const std::string line = read_line();
  EXPECT_TRUE(std::ranges::all_of(line, [](char byte) { return byte >= ' ' && byte <= '~'; }));
  const auto record = nlohmann::json::parse(line);
  EXPECT_EQ(record.at("message"), "name=" + name);
  EXPECT_EQ(record.at("level"), "warning");
  EXPECT_EQ(record.at("role"), "router");
  EXPECT_EQ(record.at("node_id"), 7);
}

TEST_F(NodeLogTest, InvalidUtf8IsReplacedAndLongMessageIsTruncated) {
  const NodeLog log(config, writer.get());
  spdlog::info("{}", "\xff" + std::string(100'000, 'a'));
  EXPECT_EQ(nlohmann::json::parse(read_line()).at("message"),
            "\ufffd" + std::string(NodeLog::kMessageBytesMax - 1, 'a'));
}

TEST_F(NodeLogTest, ProtobufErrorBecomesRecord) {
  const NodeLog log(config, writer.get());
  EXPECT_FALSE(pb::ExperimentHeader().ParseFromString("\x0a\x01\xff"));
  spdlog::info("parsed");
  const std::string message = nlohmann::json::parse(read_line()).at("message");
  EXPECT_NE(message.find("ExperimentHeader.name"), std::string::npos) << message;
}

TEST_F(NodeLogTest, BlockedOutputBlocksNeitherCallerNorDestructor) {
  const NodeLog log(config, writer.get());
  for (size_t index = 0; index < 10 * NodeLog::kQueuedLineCountMax; ++index) {
    spdlog::info("index={}", index);
  }
  EXPECT_GT(log.get_dropped_line_count(), NodeLog::kQueuedLineCountMax);
}

TEST_F(NodeLogTest, ClosedOutputCountsAsDropped) {
  const NodeLog log(config, writer.get());
  reader = FileDescriptor();
  spdlog::info("unread");
  while (log.get_dropped_line_count() == 0) {
    std::this_thread::yield();
  }
  EXPECT_EQ(log.get_dropped_line_count(), 1);
}

}  // namespace
}  // namespace tickarena
