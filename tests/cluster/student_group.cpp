#include "student_group.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "client/native/history_download.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "test_tools.hpp"

namespace tickarena {
namespace {

constexpr Duration kSendInterval = 40ms;

/// By tick and index within the tick.
using CommandsByPosition = std::map<std::pair<uint64_t, uint32_t>, Bytes>;

}  // namespace

class StudentGroup::Student final : public client::ArenaObserver {
 public:
  Student(ClientHost& host, const JoinResponse& join)
      : client(host, make_client_options(join, host.get_environment().generate_random()), *this) {
    submit_command(world::ClaimRoverCommand{});
  }

  void submit_command(const world::Command& command) {
    const Bytes payload = world::encode_command(command);
    if (const auto id = client.submit_command(payload)) {
      unresolved[*id] = payload;
    }
  }

  std::map<client::CommandId, Bytes> unresolved;
  CommandsByPosition acknowledged;
  std::map<Tick, uint64_t> state_hashes;
  /// Acknowledgements and hashes of earlier generations are not recorded.
  LogGeneration first_generation;
  NativeClient client;
  size_t refused_count = 0;
  std::optional<std::chrono::steady_clock::time_point> update_time;
  Duration gap_max{};

 private:
  void on_command_acknowledged(client::CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override {
    const std::pair position(acknowledgement.command.tick.value, acknowledgement.command.index);
    if (client.get_command_session()->get_generation() >= first_generation) {
      EXPECT_TRUE(acknowledged.emplace(position, unresolved.at(id)).second);
    }
    unresolved.erase(id);
  }

  void on_command_refused(client::CommandId id, const Error& /*error*/) override {
    EXPECT_EQ(unresolved.erase(id), 1);
    ++refused_count;
  }

  void on_view_update(const client::ViewUpdate& update) override {
    if (update.generation < first_generation) {
      return;
    }
    const auto now = std::chrono::steady_clock::now();
    gap_max = std::max<Duration>(gap_max, now - update_time.value_or(now));
    update_time = now;
    const uint64_t hash = update.header.state_hash;
    EXPECT_EQ(state_hashes.emplace(update.header.tick, hash).first->second, hash);
  }

  void on_view_error(const Error& error) override { ADD_FAILURE() << error.message; }
  void on_command_session_failed(const Error& error) override { ADD_FAILURE() << error.message; }
};

StudentGroup::StudentGroup(const ApiEndpoint& endpoint, size_t student_count)
    : runtime_(get_value(Runtime::create(
          {.tls = {.trusted_certificate_file = endpoint.trusted_certificate_file}}))),
      host_(runtime_->get_environment()),
      api_(runtime_->get_environment(), {endpoint.gateway_url}) {
  runtime_->get_environment().add_poller(*this);
  for (size_t index = 0; index < student_count; ++index) {
    api_.join_arena(endpoint.token, [this](Result<JoinResponse> join) {
      students_.push_back(std::make_unique<Student>(host_, get_value(std::move(join))));
    });
  }
  run_until("the joins", [&] { return students_.size() == student_count; });
}

StudentGroup::~StudentGroup() = default;

void StudentGroup::run_until(const std::string& description,
                             const std::function<bool()>& condition) {
  if (!runtime_->run_until(condition, kTestTimeout)) {
    throw std::runtime_error("timeout while waiting for " + description);
  }
}

void StudentGroup::run_until_acknowledged(size_t count) {
  std::map<const Student*, size_t> target_counts;
  for (const auto& student : students_) {
    target_counts[student.get()] = student->acknowledged.size() + count;
  }
  run_until("acknowledgements and live views", [&] {
    return std::ranges::all_of(target_counts, [](const auto& entry) {
      return entry.first->acknowledged.size() >= entry.second &&
             entry.first->client.get_view_status() == client::ViewStatus::kLive;
    });
  });
}

void StudentGroup::run_until_sent() {
  const int32_t initial_count = command_count_;
  run_until("the next commands", [&] { return command_count_ > initial_count; });
}

void StudentGroup::run_until_resolved() {
  next_send_time_ = kNever;
  run_until("all outcomes", [&] {
    return std::ranges::all_of(students_,
                               [](const auto& student) { return student->unresolved.empty(); });
  });
}

void StudentGroup::expect_abandoned_ticks() {
  expects_abandoned_ticks_ = true;
  for (const auto& student : students_) {
    student->first_generation = student->client.get_view_session().get_generation().next();
    student->acknowledged.clear();
    student->state_hashes.clear();
  }
}

size_t StudentGroup::count_refusals() const {
  size_t count = 0;
  for (const auto& student : students_) {
    count += student->refused_count;
  }
  return count;
}

Duration StudentGroup::take_longest_gap() {
  Duration gap{};
  for (const auto& student : students_) {
    gap = std::max(gap, std::exchange(student->gap_max, {}));
    student->update_time.reset();
  }
  return gap;
}

bool StudentGroup::is_any_view_live() const {
  return std::ranges::any_of(students_, [](const auto& student) {
    return student->client.get_view_status() == client::ViewStatus::kLive;
  });
}

void StudentGroup::check_history(ApiClient& admin, ArenaId arena_id) const {
  CommandsByPosition logged;
  std::map<Tick, uint64_t> logged_hashes;
  get_value(download_history(admin, arena_id, [&](const pb::HistoryPage& page) -> Result<void> {
    for (const pb::LoggedTick& tick : page.ticks()) {
      for (int index = 0; index < tick.commands_size(); ++index) {
        logged[{tick.tick(), index}] = tick.commands(index).data();
      }
    }
    for (int index = 0; index < page.state_hashes_size(); ++index) {
      logged_hashes[Tick{page.first_tick() + index}] = page.state_hashes(index);
    }
    return {};
  }));

  if (expects_engine_upgrade_) {
    const Bytes upgrade = world::encode_engine_upgrade(physics::kEngineVersion);
    EXPECT_EQ(std::erase_if(logged, [&](const auto& entry) { return entry.second == upgrade; }), 1);
  }

  CommandsByPosition acknowledged;
  size_t matched_hash_count = 0;
  for (const auto& student : students_) {
    for (const auto& command : student->acknowledged) {
      EXPECT_TRUE(acknowledged.insert(command).second) << "tick " << command.first.first;
    }
    for (const auto& [tick, hash] : student->state_hashes) {
      if (const auto entry = logged_hashes.find(tick); entry != logged_hashes.end()) {
        ASSERT_EQ(hash, entry->second) << "tick " << tick.value;
        ++matched_hash_count;
      }
    }
  }
  if (expects_abandoned_ticks_) {
    EXPECT_TRUE(std::ranges::includes(logged, acknowledged));
  } else {
    EXPECT_EQ(logged, acknowledged);
  }
  EXPECT_GT(matched_hash_count, 0);
}

Instant StudentGroup::poll() {
  const Instant now = runtime_->get_environment().get_time();
  if (now >= next_send_time_) {
    next_send_time_ = now + kSendInterval;
    for (const auto& student : students_) {
      // The torque makes every payload unique.
      student->submit_command(world::ForceCommand{
          .force = {physics::to_force(60), 0}, .torque = ++command_count_, .duration_ticks = 3});
    }
  }
  return next_send_time_;
}

}  // namespace tickarena
