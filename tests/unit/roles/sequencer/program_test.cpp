#include <gmock/gmock.h>

#include "arena_fixture.hpp"
#include "base/coverage.hpp"
#include "history/records/program_store.hpp"

namespace tickarena {
namespace {

class Programs : public Arenas {
 protected:
  pb::ArenaRequest make_change(const std::string& subject) {
    pb::ArenaRequest request;
    request.set_partition_id(kPartitionId.value);
    request.mutable_change_access()->set_arena_id(arena_id.value);
    pb::AccessChange& change = *request.mutable_change_access()->mutable_change();
    change.set_base_revision(0);
    change.mutable_program_change()->set_subject(subject);
    change.mutable_program_change()->mutable_round_input()->set_round(1);
    return request;
  }

  Duration measure_wait(const std::function<bool()>& condition) {
    const Instant start_time = simulation.get_time();
    wait_until(condition, 20s);
    return simulation.get_time() - start_time;
  }

  /// Lets `count` students join, save a program of 16,000 bytes and leave.
  void add_programs(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string subject = std::to_string(index);
      get_gateway().close_session(open_session({.subject = subject}));
      pb::ArenaRequest request = make_change(subject);
      pb::AccessChange& change = *request.mutable_change_access()->mutable_change();
      pb::Program& program = *change.mutable_program_change()->mutable_saved_program();
      program.add_versions()->set_frame(std::string(16'000, 'x'));
      ASSERT_EQ(call_leader(request).error_message(), "");
    }
  }
};

TEST_F(Programs, RateOfChangesHoldsAcrossGateways) {
  start_cluster();
  open_session({});
  const NodeId leader_id = wait_for_leader();
  std::vector<std::pair<NodeId, uint64_t>> requests;
  for (int index = 0; index < 100; ++index) {
    const NodeId gateway_id = index % 2 == 0 ? kGatewayId : kOtherGatewayId;
    requests.emplace_back(gateway_id,
                          get_gateway(gateway_id).send_request(leader_id, make_change("ada")));
  }
  simulation.run_for(1s);
  std::map<uint32_t, int> counts;
  for (const auto& [gateway_id, request_id] : requests) {
    ++counts[get_gateway(gateway_id).responses.at(request_id).error_code()];
  }
  EXPECT_EQ(counts[0], 60);
  EXPECT_EQ(counts[static_cast<uint32_t>(ErrorCode::kRateLimited)], 40);
}

TEST_F(Programs, CopiesOfAChangeAreChargedOnce) {
  start_cluster();
  open_session({});
  const NodeId leader_id = wait_for_leader();
  std::vector<uint64_t> request_ids;
  for (int index = 0; index < 3 * 61; ++index) {
    pb::ArenaRequest request = make_change("ada");
    request.mutable_change_access()->mutable_change()->set_idempotency_key(
        std::to_string(index / 3));
    request_ids.push_back(get_gateway().send_request(leader_id, request));
  }
  simulation.run_for(1s);
  std::map<uint32_t, int> counts;
  for (const uint64_t request_id : request_ids) {
    ++counts[get_gateway().responses.at(request_id).error_code()];
  }
  EXPECT_EQ(counts[0], 3 * 60);
  EXPECT_EQ(counts[static_cast<uint32_t>(ErrorCode::kRateLimited)], 3);
}

TEST_F(Programs, ListingsOfAClassRunOneAtATimeInTheBackground) {
  start_cluster();
  add_programs(3);
  const NodeId leader_id = wait_for_leader();
  get_machine(leader_id).set_background_task_delay(200ms);
  pb::ArenaRequest request;
  request.set_partition_id(kPartitionId.value);
  request.mutable_program_query()->set_arena_id(arena_id.value);
  request.mutable_program_query()->set_is_teacher(true);
  const uint64_t first_id = get_gateway().send_request(leader_id, request);
  const uint64_t second_id = get_gateway().send_request(leader_id, request);
  simulation.run_for(300ms);
  EXPECT_TRUE(get_gateway().responses.contains(first_id));
  EXPECT_FALSE(get_gateway().responses.contains(second_id));
  simulation.run_for(200ms);
  const pb::ProgramStore& listing = get_gateway().responses.at(second_id).programs();
  ASSERT_EQ(listing.participants_size(), 3);
  EXPECT_EQ(parse_participant_programs(listing.participants(2)).programs(0).program_id(), 3);
}

TEST_F(Programs, RecordsAreArchivedAndLoadedAtABoundedRate) {
  options.archival_delay = 10s;
  log_options = {};
  start_cluster();
  delete_arena();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  std::vector<ArenaId> arena_ids;
  for (int index = 0; index < 6; ++index) {
    arena_ids.push_back(arena_id = {create_arena(std::to_string(index)).arena().arena_id()});
    add_programs(64);
  }
  const auto inspect_arenas = [&] {
    std::vector<uint64_t> request_ids;
    for (const ArenaId inspected_id : arena_ids) {
      pb::ArenaRequest request;
      request.set_partition_id(kPartitionId.value);
      request.mutable_inspect()->set_arena_id(inspected_id.value);
      request_ids.push_back(get_gateway().send_request(wait_for_leader(), request));
    }
    return measure_wait([&] {
      return std::ranges::all_of(request_ids, [&](uint64_t id) {
        return get_gateway().responses.contains(id) &&
               get_gateway().responses.at(id).arena().participant_count() == 64;
      });
    });
  };
  simulation.run_for(3s);
  inspect_arenas();
  int archival_count = 0;
  set_coverage_observer(
      [&](std::string_view name) { archival_count += name == "sequencer.archival"; });
  wait_until([&] { return archival_count > 0; }, 20s);
  // 6 MB at 8 MiB/s, after a burst of 2 MiB.
  EXPECT_GE(measure_wait([&] { return archival_count == 6; }), 200ms);
  set_coverage_observer({});
  simulation.run_for(1s);
  // 6 MB at 256 KiB per tick.
  EXPECT_GE(inspect_arenas(), 380ms);
}

}  // namespace
}  // namespace tickarena
