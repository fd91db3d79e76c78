#include "app/cli/match_commands.hpp"

#include <algorithm>

#include "app/cli/table.hpp"

namespace tickarena::cli {

Result<void> post_match_request(ApiClient& client, uint64_t arena_id, std::string_view path,
                                const Json& body, bool prints_json) {
  const Result<Json> response =
      request_json(client, "POST", fmt::format("/v1/arenas/{}/{}", arena_id, path), body);
  return print_object(response && response->is_null() ? Json{{"status", "saved"}} : response,
                      prints_json);
}

Result<void> show_results(ApiClient& client, uint64_t arena_id, bool prints_csv, bool prints_json) {
  const std::string target = fmt::format("/v1/arenas/{}/results?csv={}", arena_id, prints_csv);
  return client.send_request("GET", target, {}, kRequestTimeout).map([&](const Bytes& body) {
    if (prints_csv || prints_json) {
      fmt::print("{}{}", body, prints_csv ? "" : "\n");
    } else {
      print_results(Json::parse(body));
    }
  });
}

void print_results(const Json& results) {
  if (results.at("rounds").empty()) {
    fmt::print("No round has been played.\n");
  } else if (results.at("omitted_round_count") != 0) {
    fmt::print("The first {} rounds are omitted; `tickarena replay` of the whole arena has them.\n",
               results.at("omitted_round_count").dump());
  }
  const Json& counter_names = results.at("counter_names");
  const std::string score_column = counter_names.size() > 1 ? "counters" : "score";
  if (counter_names.size() > 1) {
    fmt::print("The counters are {}.\n", counter_names.dump());
  }
  for (const Json& round : results.at("rounds")) {
    fmt::print("\nRound {}: {} after {} s\n", round.at("round").dump(),
               format_value(round.at("phase")), round.at("time_s").dump());
    if (!round.at("teams").empty()) {
      print_table(round.at("teams"), {"rank", score_column, "name"});
    }
    std::vector<std::string> columns = {"rank", score_column, "participant_id"};
    if (std::ranges::any_of(round.at("players"),
                            [](const Json& player) { return player.contains("inherited_id"); })) {
      columns.emplace_back("inherited_id");
    }
    columns.insert(columns.end(), {"team", "status", "time_s", "name"});
    print_table(round.at("players"), columns);
  }
}

void ResultCollector::observe_tick(const world::World& world) {
  const auto changes_result = [](const match::Event& event) {
    return event.kind == match::EventKind::kRoundEnd || event.kind == match::EventKind::kCorrection;
  };
  if (const auto reference = world.find_match();
      reference && std::ranges::any_of(reference->state.tick_events, changes_result)) {
    const match::Results results = world.collect_results().value();
    for (const match::Scoreboard& round : results.rounds) {
      rounds_[round.status.round] = round;
    }
  }
}

Json ResultCollector::format_results(const world::World& world) {
  Result<match::Results> results = world.collect_results();
  if (!results) {
    return nullptr;
  }
  for (const match::Scoreboard& round : std::exchange(results->rounds, {})) {
    rounds_[round.status.round] = round;
  }
  for (const auto& [number, round] : rounds_) {
    results->rounds.push_back(round);
  }
  return Json::parse(match::format_results_json(*results, {}));
}

}  // namespace tickarena::cli
