#include "dst/account.hpp"

#include <nlohmann/json.hpp>

#include "base/coverage.hpp"

namespace tickarena::dst {

Account::Account(Harness& harness, AdminClient& admin, const std::string& owner)
    : harness_(harness),
      admin_(admin),
      owner_(owner),
      client_(harness, owner, harness.cluster.get_client_urls(NodeRole::kGateway), owner,
              Role::kTeacher) {}

void Account::advance() {
  Random& random = harness_.random;
  if (!is_sending_ || random.draw_below(30) != 0) {
    return;
  }
  std::vector<uint64_t> arena_ids;
  for (const auto& [arena_id, arena] : arenas_) {
    if (arena.deleted_time == kNever) {
      arena_ids.push_back(arena_id);
    }
  }
  // The requests of one burst race with each other.
  const uint64_t choice = random.draw_below(10);
  for (int64_t count = random.draw_between(1, 3); count > 0; --count) {
    if (choice < 2) {
      list_arenas();
    } else if (choice < 6 || arena_ids.empty()) {
      create_arena();
    } else if (choice < 8) {
      delete_arena(draw_element(random, arena_ids));
    } else {
      const uint64_t arena_id = draw_element(random, arena_ids);
      set_keeps_running(arena_id, random.draw_below(4) != 0);
    }
  }
}

void Account::create_arena() {
  const std::string name = fmt::format("key-{}", harness_.random.draw_below(5));
  client_.send_request(
      "POST", "/v1/arenas",
      fmt::format(R"({{"name": "{0}", "scene": {{}}, "idempotency_key": "{0}"}})", name),
      [this, name](const Result<Bytes>& response) {
        if (response) {
          record_arena(nlohmann::json::parse(*response).at("id"), name);
          check_limits();
        }
      });
}

void Account::delete_arena(uint64_t arena_id) {
  Arena& arena = arenas_.at(arena_id);
  arena.is_deletion_requested = true;
  client_.send_request("DELETE", fmt::format("/v1/arenas/{}", arena_id), {},
                       [this, &arena](const Result<Bytes>& response) {
                         if (response || response.error().code == ErrorCode::kNotFound) {
                           arena.deleted_time = std::min(arena.deleted_time, harness_.get_time());
                         }
                       });
}

void Account::set_keeps_running(uint64_t arena_id, bool keeps_running) {
  Arena& arena = arenas_.at(arena_id);
  arena.is_stop_requested |= !keeps_running;
  client_.send_request("POST", fmt::format("/v1/arenas/{}/settings", arena_id),
                       fmt::format(R"({{"keeps_running": {}}})", keeps_running),
                       [this, &arena, keeps_running](const Result<Bytes>& response) {
                         arena.was_started |= response && keeps_running;
                         check_limits();
                       });
}

void Account::list_arenas() {
  client_.send_request(
      "GET", "/v1/arenas", {},
      [this, start_time = harness_.get_time()](const Result<Bytes>& response) {
        if (!response) {
          return;
        }
        record_coverage("dst.listing_checked");
        const std::set<uint64_t> listed_ids = record_list(*response);
        for (const auto& [arena_id, arena] : arenas_) {
          if (listed_ids.contains(arena_id) && arena.deleted_time < start_time) {
            report_violation("listing", fmt::format("the deleted arena {} is listed", arena_id));
          } else if (!listed_ids.contains(arena_id) && arena.known_time < start_time &&
                     !arena.is_deletion_requested) {
            report_violation("listing", fmt::format("arena {} is not listed", arena_id));
          }
        }
      });
}

std::set<uint64_t> Account::record_list(const Bytes& body) {
  std::set<uint64_t> arena_ids;
  const auto list = nlohmann::json::parse(body);
  for (const auto& fields : list.at("arenas")) {
    if (fields.at("owner") == owner_) {
      arena_ids.insert(fields.at("id").get<uint64_t>());
      record_arena(fields.at("id"), fields.at("name")).was_started |=
          fields.at("keeps_running").get<bool>();
    }
  }
  check_limits();
  return arena_ids;
}

Account::Arena& Account::record_arena(uint64_t arena_id, const std::string& name) {
  return arenas_.try_emplace(arena_id, Arena{name, harness_.get_time()}).first->second;
}

void Account::check_limits() {
  std::set<std::string> names;
  uint32_t running_count = 0;
  for (const auto& [arena_id, arena] : arenas_) {
    if (arena.is_deletion_requested) {
      continue;
    }
    if (!names.insert(arena.name).second) {
      report_violation("duplicate", fmt::format("{} has a second arena {}", arena.name, arena_id));
    }
    running_count += arena.was_started && !arena.is_stop_requested ? 1 : 0;
  }
  const OwnerQuotas& quotas = harness_.cluster.get_shape().resources.owner_quotas;
  if (names.size() > quotas.arena_count_max || running_count > quotas.running_count_max) {
    report_violation("quota", fmt::format("it has {} arenas, of which {} keep running",
                                          names.size(), running_count));
  }
}

void Account::check_final_list() {
  is_sending_ = false;
  const auto read_ids = [this](AdminClient& client) {
    return client.call_api("GET", "/v1/arenas?limit=1000")
        .map(std::bind_front(&Account::record_list, this));
  };
  // Requests may still be in progress, so two enumerations bracket the list.
  const auto earlier_ids = read_ids(admin_);
  const auto listed_ids =
      earlier_ids.and_then([&](const auto& /*ids*/) { return read_ids(client_); });
  const auto later_ids = listed_ids.and_then([&](const auto& /*ids*/) { return read_ids(admin_); });
  if (!later_ids) {
    harness_.violations.push_back({"progress", later_ids.error().message});
    return;
  }
  for (const auto& [arena_id, arena] : arenas_) {
    if (earlier_ids->contains(arena_id) && later_ids->contains(arena_id) &&
        !listed_ids->contains(arena_id)) {
      harness_.violations.push_back(
          {"listing", fmt::format("{}: arena {} has no entry", owner_, arena_id)});
    }
  }
}

void Account::report_violation(const std::string& checker, std::string_view description) {
  if (!expects_data_loss_) {
    harness_.violations.push_back({checker, fmt::format("{}: {}", owner_, description)});
  }
}

}  // namespace tickarena::dst
