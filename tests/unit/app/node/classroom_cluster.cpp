#include "classroom_cluster.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "net/http_client.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {

RecordingStudent::RecordingStudent(const Simulation& simulation, ClientHost& host, ArenaId id,
                                   const JoinResponse& join)
    : arena_id(id),
      client(host, make_client_options(join, host.get_environment().generate_random()), *this),
      simulation_(simulation) {
  EXPECT_TRUE(client.submit_command(world::encode_command(world::ClaimRoverCommand{})));
}

void RecordingStudent::on_command_acknowledged(
    client::CommandId /*id*/, const protocol::Acknowledgement& /*acknowledgement*/) {
  acknowledgement_times.push_back(simulation_.get_time());
}

void RecordingStudent::on_view_update(const client::ViewUpdate& update) {
  updates.emplace_back(update).payload = {};
  update_times.push_back(simulation_.get_time());
}

void RecordingStudent::on_view_error(const Error& error) {
  ADD_FAILURE() << error.message;
}

template <typename Value, typename SendRequest>
Value ClassroomCluster::call_api(SendRequest send_request) {
  std::optional<Result<Value>> result;
  for (int attempt = 0; attempt < 50 && !(result && *result); ++attempt) {
    result.reset();
    send_request([&](Result<Value> response) { result = std::move(response); });
    run_until([&] { return result.has_value(); });
    simulation.run_for(*result ? 0ms : 100ms);
  }
  if (!*result) {
    throw std::runtime_error(result->error().message);
  }
  return **result;
}

ClassroomCluster::ClassroomCluster(uint64_t seed, const dst::ClusterShape& shape,
                                   size_t arena_count)
    : simulation({.seed = seed}),
      cluster(simulation, shape),
      client_machine(simulation.add_machine("clients")),
      client_environment(client_machine.start_process()),
      api_(client_machine.emplace<GatewayApi>(client_environment,
                                              cluster.get_client_urls(NodeRole::kGateway))),
      admin_token_(cluster.sign_token(Role::kAdmin, std::nullopt, "admin")) {
  run_until([&] {
    return std::ranges::all_of(cluster.get_nodes(), [](const dst::SimulatedNode& node) {
      return node.node->get_cluster().check_readiness().has_value();
    });
  });
  host_ = &client_machine.emplace<ClientHost>(client_environment);
  while (arena_ids.size() < arena_count) {
    const ArenaId arena_id = arena_ids.emplace_back(call_api<ArenaId>([&](const auto& callback) {
      api_.create_arena(admin_token_, "arena", R"({"kind": "field", "bodies": 12, "rovers": 5})",
                        callback);
    }));
    for (const std::string& router_url : cluster.get_client_urls(NodeRole::kRouter)) {
      const std::string token =
          cluster.sign_token(Role::kStudent, arena_id, fmt::format("student-{}", students.size()));
      auto join =
          call_api<JoinResponse>([&](const auto& callback) { api_.join_arena(token, callback); });
      // One URL each, so that no client hides a fault by changing its server.
      join.router_urls = {router_url + "/v1/view"};
      students.push_back(
          &client_machine.emplace<RecordingStudent>(simulation, *host_, arena_id, join));
    }
  }
  send_commands();
  simulation.run_for(2s);
  run_until([&] { return are_all_students_live(); });
}

RecordingStudent& ClassroomCluster::add_student() {
  const std::string token =
      cluster.sign_token(Role::kStudent, arena_ids[0], fmt::format("student-{}", students.size()));
  const auto join = call_api<JoinResponse>([&](const auto& callback) {
    api_.join_arena(token, callback);
    client_machine.request_poll();
  });
  students.push_back(
      &client_machine.emplace<RecordingStudent>(simulation, *host_, arena_ids[0], join));
  client_machine.request_poll();
  return *students.back();
}

RecordingStudent& ClassroomCluster::connect_student(const std::string& token,
                                                    const dst::SimulatedNode& router) {
  auto join = call_api<JoinResponse>([&](const auto& callback) {
    api_.join_arena(token, callback);
    client_machine.request_poll();
  });
  join.router_urls = {get_client_url(router.config) + "/v1/view"};
  auto& student = client_machine.emplace<RecordingStudent>(simulation, *host_, join.arena_id, join);
  client_machine.request_poll();
  return student;
}

std::shared_ptr<std::optional<HttpResponse>> ClassroomCluster::start_request(
    const dst::SimulatedNode& gateway, const std::string& token, HttpRequest request) {
  auto response = std::make_shared<std::optional<HttpResponse>>();
  request.headers.push_back({"Authorization", "Bearer " + token});
  client_machine.emplace<HttpClient>(client_environment)
      .send_request(get_client_url(gateway.config), request, 20s,
                    [response](const Result<HttpResponse>& result) { *response = result.value(); });
  client_machine.request_poll();
  return response;
}

HttpResponse ClassroomCluster::send_request(const dst::SimulatedNode& gateway,
                                            const std::string& token, HttpRequest request) {
  const auto response = start_request(gateway, token, std::move(request));
  run_until([&] { return response->has_value(); });
  return response->value();
}

void ClassroomCluster::send_commands() {
  for (RecordingStudent* student : students) {
    const double force = 400 * simulation.get_random().draw_fraction() - 200;
    EXPECT_TRUE(student->client.submit_command(world::encode_command(
        world::ForceCommand{.force = {physics::to_force(force), 0}, .duration_ticks = 3})));
  }
  client_machine.request_poll();
  simulation.schedule(40ms, [this] { send_commands(); });
}

void ClassroomCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  if (!simulation.run_until(condition, timeout)) {
    throw std::runtime_error(
        fmt::format("the condition is false after timeout_ms={}", timeout / 1ms));
  }
}

double ClassroomCluster::measure_gap_ms(Duration duration) {
  const Instant start_time = simulation.get_time();
  simulation.run_for(duration);
  Duration gap{};
  for (const RecordingStudent* student : students) {
    for (std::vector<Instant> times : {student->update_times, student->acknowledgement_times}) {
      times.push_back(simulation.get_time());
      for (auto time = std::ranges::upper_bound(times, start_time); time != times.end(); ++time) {
        gap = std::max(gap, *time - *std::prev(time));
      }
    }
  }
  return to_milliseconds(gap);
}

void ClassroomCluster::set_blocked(const Nodes& sources, const Nodes& targets, bool is_blocked) {
  for (const dst::SimulatedNode* source : sources) {
    for (const dst::SimulatedNode* target : targets) {
      simulation.get_network().set_blocked(source->machine->get_host(), target->machine->get_host(),
                                           is_blocked);
    }
  }
}

bool ClassroomCluster::are_all_students_live() const {
  return std::ranges::all_of(students, [](const RecordingStudent* student) {
    return student->client.get_view_status() == client::ViewStatus::kLive;
  });
}

std::map<Tick, uint64_t> ClassroomCluster::read_logged_hashes(ArenaId arena_id) {
  std::map<Tick, uint64_t> hashes;
  pb::HistoryPage page;
  do {
    page = call_api<pb::HistoryPage>([&](const auto& callback) {
      api_.get_history_page(admin_token_, arena_id, Tick{hashes.size() + 1}, callback);
    });
    for (const uint64_t hash : page.state_hashes()) {
      hashes.emplace(Tick{hashes.size() + 1}, hash);
    }
  } while (page.first_tick() + page.tick_count() <= page.committed_tick());
  return hashes;
}

}  // namespace tickarena
