#include "support/simulation.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tickarena {
namespace {

struct RecordingHandler final : StreamHandler {
  void on_stream_opened(StreamId opened_id) override { stream_id = opened_id; }
  void on_stream_data(StreamId /*stream_id*/, ByteView data) override { received += data; }
  void on_stream_writable(StreamId /*stream_id*/) override { ++writable_count; }
  void on_stream_closed(StreamId /*stream_id*/, CloseReason reason) override {
    close_reason = reason;
  }

  StreamId stream_id;
  Bytes received;
  int writable_count = 0;
  std::optional<CloseReason> close_reason;
};

class SimulatedStream : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server_machine.start_process().listen("server:1", {}, server));
    client_loop.connect("server:1", {.send_buffer_bytes = 8}, client);
    simulation.run_for(10ms);
  }

  size_t write(ByteView data) { return client_loop.write(client.stream_id, {&data, 1}); }

  RecordingHandler server;
  RecordingHandler client;
  Simulation simulation;
  SimulatedMachine& server_machine = simulation.add_machine("server");
  Environment& client_loop = simulation.add_machine("client").start_process();
};

TEST_F(SimulatedStream, BlockedBytesArriveAfterHealing) {
  simulation.get_network().set_blocked("client", "server", true);
  EXPECT_EQ(write("abc"), 3);
  simulation.run_for(1s);
  EXPECT_EQ(server.received, "");
  simulation.get_network().heal();
  simulation.run_for(1s);
  EXPECT_EQ(server.received, "abc");
}

TEST_F(SimulatedStream, PausedReceiverFillsTheSendBuffer) {
  server_machine.set_paused(true);
  EXPECT_EQ(write("0123456789"), 8);
  simulation.run_for(1s);
  EXPECT_EQ(write("89"), 0);
  server_machine.set_paused(false);
  simulation.run_for(10ms);
  EXPECT_EQ(server.received, "01234567");
  EXPECT_EQ(client.writable_count, 1);
}

TEST_F(SimulatedStream, KillClosesTheStream) {
  server_machine.kill_process();
  simulation.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kClosedByPeer);
}

TEST_F(SimulatedStream, PowerLossIsSilentUntilTheNextWrite) {
  server_machine.cut_power();
  simulation.run_for(1s);
  EXPECT_FALSE(client.close_reason);
  write("a");
  simulation.run_for(10ms);
  EXPECT_EQ(client.close_reason, CloseReason::kClosedByPeer);
}

TEST(MemoryFileSystem, PowerLossKeepsSyncedDataAndTearsTheRest) {
  std::set<size_t> kept_byte_counts;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    MemoryFileSystem disk;
    const auto file = disk.open_file("wal/1", OpenMode::kCreate).value();
    ASSERT_TRUE(file->write(0, Bytes(512, 'a')));
    ASSERT_TRUE(file->sync());
    ASSERT_TRUE(disk.sync_directory("wal"));
    ASSERT_TRUE(file->write(512, Bytes(1024, 'b')));
    Random random(seed);
    disk.lose_power(random);
    const Bytes content = disk.copy_image().at("wal/1");
    EXPECT_EQ(content.substr(0, 512), Bytes(512, 'a'));
    kept_byte_counts.insert(std::ranges::count(content, 'b'));
  }
  EXPECT_EQ(kept_byte_counts, (std::set<size_t>{0, 512, 1024}));
}

TEST(MemoryFileSystem, LaterSyncDoesNotCoverAFailedOne) {
  MemoryFileSystem disk;
  const auto file = disk.open_file("file", OpenMode::kCreate).value();
  ASSERT_TRUE(disk.sync_directory(""));
  ASSERT_TRUE(file->write(0, "data"));
  disk.fail_syncs(1);
  EXPECT_FALSE(file->sync());
  EXPECT_TRUE(file->sync());
  Random random(1);
  disk.lose_power(random);
  EXPECT_NE(disk.copy_image().at("file"), "data");
}

}  // namespace
}  // namespace tickarena
