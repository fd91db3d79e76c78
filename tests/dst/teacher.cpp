#include "dst/teacher.hpp"

#include <nlohmann/json.hpp>

#include "base/coverage.hpp"
#include "dst/experiment_checkers.hpp"

namespace tickarena::dst {
namespace {

constexpr const char* kImportTarget = "/v1/experiments";

}  // namespace

void Teacher::advance() {
  Random& random = harness_.random;
  if (!is_sending_ || random.draw_below(25) != 0) {
    return;
  }
  const uint64_t choice = random.draw_below(12);
  if (choice < 2 || resources_.empty()) {
    create_resource("/v1/arenas", R"({"name": "empty", "scene": {}})", {});
    return;
  }
  Resource& resource = draw_element(random, resources_);
  const bool is_experiment = resource.kind == ResourceKind::kExperiment;
  if (choice < 5) {
    save_experiment();
  } else if (choice == 5) {
    fork_source(is_experiment ? resource : draw_tick_range());
  } else if (choice == 6) {
    delete_resource(resource);
  } else if (is_experiment && !resource.files.empty() && choice < 10) {
    create_resource(kImportTarget, *resource.files.begin(), resource);
  } else {
    export_resource(resource);
  }
}

Teacher::Resource Teacher::draw_tick_range() {
  constexpr uint64_t kTickCountMax = 60;
  const ArenaRecord& arena = harness_.draw_arena();
  const uint64_t last_tick = 1 + harness_.random.draw_below(arena.get_newest_tick().value + 1);
  return {
      .kind = ResourceKind::kExperiment,
      .source_id = arena.arena_id,
      .first_tick = {last_tick - harness_.random.draw_below(std::min(last_tick, kTickCountMax))},
      .last_tick = {last_tick},
      .path = fmt::format("/v1/arenas/{}", arena.arena_id)};
}

void Teacher::save_experiment() {
  const Resource range = draw_tick_range();
  create_resource(range.path + "/experiments",
                  fmt::format(R"({{"name": "{:x}", "first_tick": {}, "last_tick": {}}})",
                              harness_.random.draw(), range.first_tick, range.last_tick),
                  range);
}

void Teacher::fork_source(const Resource& source) {
  const Tick tick{source.first_tick.value +
                  harness_.random.draw_below(source.last_tick.value - source.first_tick.value + 1)};
  create_resource(source.path + "/fork", fmt::format(R"({{"tick": {}}})", tick),
                  {.kind = ResourceKind::kFork, .source_id = source.source_id, .last_tick = tick});
}

void Teacher::create_resource(const std::string& target, Bytes body, Resource resource) {
  resource.deletion = Deletion::kNone;
  resource.files.clear();
  const bool is_import = target == kImportTarget;
  send_request("POST", target, std::move(body),
               [this, resource, is_import](const Result<Bytes>& response) mutable {
                 if (!response) {
                   return;
                 }
                 const auto fields = nlohmann::json::parse(*response);
                 const uint64_t id = fields.at("id");
                 resource.path = resource.kind == ResourceKind::kExperiment
                                     ? fmt::format("/v1/arenas/{}/experiments/{}",
                                                   fields.at("arena_id").get<uint64_t>(), id)
                                     : fmt::format("/v1/arenas/{}", id);
                 const auto existing =
                     std::ranges::find(resources_, resource.path, &Resource::path);
                 if (existing == resources_.end()) {
                   resources_.push_back(std::move(resource));
                 } else if (!is_import || existing->last_tick != resource.last_tick) {
                   report_violation(resource, "it was created twice");
                 }
               });
}

void Teacher::export_resource(Resource& resource) {
  const bool was_deleted = resource.deletion == Deletion::kConfirmed;
  send_request("GET", resource.path + "/file", {},
               [this, &resource, was_deleted](const Result<Bytes>& file) {
                 if (file && was_deleted) {
                   report_violation(resource, "it was exported after its deletion");
                 } else if (file) {
                   resource.files.insert(*file);
                 } else if (resource.deletion == Deletion::kNone &&
                            (file.error().code == ErrorCode::kNotFound ||
                             file.error().code == ErrorCode::kCorruptData)) {
                   report_violation(resource, file.error().message);
                 }
               });
}

void Teacher::delete_resource(Resource& resource) {
  resource.deletion = std::max(resource.deletion, Deletion::kRequested);
  send_request("DELETE", resource.path, {}, [&resource](const Result<Bytes>& response) {
    if (response) {
      resource.deletion = Deletion::kConfirmed;
    }
  });
}

void Teacher::send_request(const std::string& method, const std::string& target, Bytes body,
                           GatewayApi::Callback<Bytes> callback) {
  ++pending_request_count_;
  admin_.send_request(method, target, std::move(body),
                      [this, callback = std::move(callback)](Result<Bytes> response) {
                        --pending_request_count_;
                        callback(std::move(response));
                      });
}

void Teacher::check_resources(const std::map<ArenaId, History>& histories) {
  // A late response may add a resource, which invalidates iterators.
  for (size_t count = resources_.size(); count > 0; --count) {
    Resource& resource = resources_[count - 1];
    const bool was_deleted = resource.deletion == Deletion::kConfirmed;
    Result<Bytes> last_file = admin_.call_api("GET", resource.path + "/file");
    if (last_file && !was_deleted && resource.deletion == Deletion::kConfirmed) {
      // The export overlapped the deletion. Its file must be valid, and the next export must fail.
      resource.files.insert(*last_file);
      last_file = admin_.call_api("GET", resource.path + "/file");
    }
    if (last_file && resource.deletion == Deletion::kConfirmed) {
      report_violation(resource, "it was exported after its deletion");
    } else if (last_file) {
      resource.files.insert(*last_file);
    } else if (resource.deletion == Deletion::kNone ||
               last_file.error().code != ErrorCode::kNotFound) {
      report_violation(resource, last_file.error().message);
    }
    if (resource.kind == ResourceKind::kEmptyArena) {
      continue;
    }
    const History& source = histories.at(resource.source_id);
    const bool is_fork = resource.kind == ResourceKind::kFork;
    for (const Bytes& file : resource.files) {
      record_coverage(is_fork ? "dst.fork_checked" : "dst.experiment_checked");
      const Result<void> result =
          is_fork ? check_fork_file(file, source, resource.last_tick)
                  : check_experiment_file(file, source, resource.first_tick, resource.last_tick);
      if (!result) {
        report_violation(resource, result.error().message);
      }
    }
  }
}

void Teacher::report_violation(const Resource& resource, std::string_view description) {
  harness_.violations.push_back({"experiment", fmt::format("{}: {}", resource.path, description)});
}

}  // namespace tickarena::dst
