#include "roles/sequencer/leadership/admission_queue.hpp"

#include <gtest/gtest.h>

#include <array>

namespace tickarena {
namespace {

class AdmissionOrder : public testing::Test {
 protected:
  void request_admissions(Duration tick_cost) {
    advance_time({});
    for (AdmissionTicket& ticket : tickets) {
      queue.request_admission(ticket, tick_cost, /*expected_memory_kib=*/1024, now);
    }
  }

  void advance_time(Duration duration) {
    queue.set_capacity(capacity, share, /*draw=*/0, now += duration);
  }

  /// Returns 'w' for each waiting ticket and 'A' for each other one.
  [[nodiscard]] std::string format_states() const {
    std::string states;
    for (const AdmissionTicket& ticket : tickets) {
      states += ticket.is_waiting() ? 'w' : 'A';
    }
    return states;
  }

  Capacity capacity{.cores = {0, 4}, .hot_cores = {0, 4}};
  double share = 1;
  Instant now{1h};
  AdmissionQueue queue;
  std::array<AdmissionTicket, 8> tickets;
};

TEST_F(AdmissionOrder, BurstUsesItsShareOfTheHeadroomAndTheRestStartsInOrder) {
  share = 0.5;
  request_admissions(5ms);
  advance_time(250ms);
  EXPECT_EQ(format_states(), "AAwwwwww");
  capacity.cores.reserved = 3.5;
  advance_time(10s);
  EXPECT_EQ(format_states(), "AAwwwwww");
  capacity.cores.reserved = 3;
  advance_time(250ms);
  EXPECT_EQ(format_states(), "AAAwwwww");
}

TEST_F(AdmissionOrder, RoomBeyondItsShareIsTakenOnlyAfterALowDraw) {
  capacity.cores.reserved = 4;
  request_admissions(5ms);
  capacity.cores.reserved = 3;
  queue.set_capacity(capacity, 1.0 / 3, /*draw=*/0.2, now);
  EXPECT_EQ(format_states(), "wwwwwwww");
  queue.set_capacity(capacity, 1.0 / 3, /*draw=*/0.1, now);
  EXPECT_EQ(format_states(), "Awwwwwww");
}

TEST_F(AdmissionOrder, LightArenasNeedNoHotThread) {
  capacity.hot_cores.reserved = 4;
  request_admissions(100us);
  EXPECT_EQ(format_states(), "AAAAAAAA");
}

TEST_F(AdmissionOrder, LightArenaPassesOnlyThoseThatWaitForAThread) {
  capacity.hot_cores.reserved = 4;
  advance_time({});
  queue.request_admission(tickets[0], 5ms, 0, now);
  queue.request_admission(tickets[1], 100us, 0, now);
  EXPECT_EQ(format_states(), "wAAAAAAA");
  capacity.hot_cores.reserved = 0;
  capacity.cores.reserved = 3.5;
  advance_time(1s);
  queue.request_admission(tickets[2], 100us, 0, now);
  EXPECT_EQ(format_states(), "wAwAAAAA");
}

TEST_F(AdmissionOrder, BurstReservesMemory) {
  capacity.memory_mib = {90, 100};
  request_admissions({});
  EXPECT_EQ(format_states(), "AAAwwwww");
}

TEST_F(AdmissionOrder, ArenaThatExceedsTheLimitStartsAlone) {
  capacity.cores = {0.2, 1};
  request_admissions(1s);
  EXPECT_EQ(format_states(), "Awwwwwww");
}

TEST_F(AdmissionOrder, ArenasThatProveTooHotAreHeldInOneStep) {
  capacity.has_established_arenas = true;
  request_admissions({});
  for (size_t index = 0; index < 7; ++index) {
    tickets.at(index).set_tick_cost(5ms);
  }
  capacity.hot_cores.reserved = 6.3;
  capacity.congestion_duration = 250ms;
  advance_time(250ms);
  EXPECT_EQ(format_states(), "AAAAwwwA");
}

TEST_F(AdmissionOrder, CongestionNeitherDelaysNorShedsAColdStart) {
  capacity.congestion_duration = 5s;
  request_admissions(10us);
  capacity.has_established_arenas = true;
  capacity.cores.reserved = 5;
  advance_time(20s);
  EXPECT_EQ(format_states(), "AAAAAAAA");
}

TEST_F(AdmissionOrder, CongestionNeitherDelaysNorShedsArenasThatFit) {
  capacity.has_established_arenas = true;
  capacity.cores.reserved = capacity.hot_cores.reserved = 3;
  capacity.congestion_duration = 1min;
  request_admissions(10us);
  EXPECT_EQ(format_states(), "AAAAAAAA");
  advance_time(2s);
  EXPECT_EQ(format_states(), "AAAAAAAA");
}

TEST_F(AdmissionOrder, LastingCongestionShedsTheNewestArenasWhichResumeInOrder) {
  capacity.has_established_arenas = true;
  request_admissions(10us);
  capacity.cores.reserved = 5;
  capacity.congestion_duration = 2s;
  advance_time(2s);
  advance_time(1s);
  EXPECT_EQ(format_states(), "AAAAwwww");
  capacity.cores.reserved = 3;
  capacity.congestion_duration = {};
  advance_time(1s);
  EXPECT_EQ(format_states(), "AAAAAwww");
  capacity.replica_count = 200;
  advance_time(1s);
  EXPECT_EQ(format_states(), "AAAAAAAw");
}

}  // namespace
}  // namespace tickarena
