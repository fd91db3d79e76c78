#include "bench/workload.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>
#include <functional>
#include <span>
#include <stdexcept>

#include "base/random.hpp"

namespace tickarena::bench {
namespace {

using nlohmann::json;
using Names = std::initializer_list<std::string_view>;

constexpr double kSecondsMax = 86'400;
constexpr double kCountMax = 10'000'000;
constexpr double kRateMax = 10'000;

/// A JSON value and its path. The accessors throw std::invalid_argument.
class Field {
 public:
  Field(const json& value, std::string path) : value_(value), path_(std::move(path)) {}

  [[noreturn]] void reject(std::string_view requirement) const {
    throw std::invalid_argument(
        fmt::format("{}={:.80} must be {}", path_, value_.dump(), requirement));
  }

  void check_keys(Names keys) const {
    if (!value_.is_object()) {
      reject("an object");
    }
    for (const auto& item : value_.items()) {
      if (std::ranges::find(keys, item.key()) == keys.end()) {
        throw std::invalid_argument(fmt::format("{}.{} is an unknown key; expected one of: {}",
                                                path_, item.key(), fmt::join(keys, ", ")));
      }
    }
  }

  [[nodiscard]] bool is_object() const { return value_.is_object(); }
  [[nodiscard]] std::string format_json() const { return value_.dump(); }

  [[nodiscard]] std::optional<Field> find_field(const std::string& key) const {
    return value_.contains(key) ? std::optional(Field(value_[key], path_ + "." + key))
                                : std::nullopt;
  }

  Field operator[](const std::string& key) const {
    if (std::optional<Field> field = find_field(key)) {
      return *field;
    }
    throw std::invalid_argument(fmt::format("{}.{} is missing", path_, key));
  }

  [[nodiscard]] std::vector<Field> get_elements() const {
    if (!value_.is_array()) {
      reject("an array");
    }
    std::vector<Field> elements;
    for (const json& element : value_) {
      elements.emplace_back(element, fmt::format("{}[{}]", path_, elements.size()));
    }
    return elements;
  }

  [[nodiscard]] double get_number(double maximum, double minimum = 0) const {
    if (!value_.is_number() || value_.get<double>() < minimum || value_.get<double>() > maximum) {
      reject(fmt::format("a number from {} to {}", minimum, maximum));
    }
    return value_;
  }

  [[nodiscard]] double get_number_or_zero(const std::string& key, double maximum) const {
    return value_.contains(key) ? (*this)[key].get_number(maximum) : 0;
  }

  [[nodiscard]] uint32_t get_count(uint32_t minimum = 0) const {
    const double number = get_number(kCountMax, minimum);
    if (number != std::floor(number)) {
      reject("an integer");
    }
    return static_cast<uint32_t>(number);
  }

  [[nodiscard]] uint64_t get_seed() const {
    if (!value_.is_number_integer()) {
      reject("an integer");
    }
    return value_;
  }

  [[nodiscard]] Duration get_duration(Duration maximum = to_duration(kSecondsMax),
                                      Duration minimum = {}) const {
    return to_duration(get_number(to_seconds(maximum), to_seconds(minimum)));
  }

  [[nodiscard]] bool get_boolean() const {
    if (!value_.is_boolean()) {
      reject("true or false");
    }
    return value_;
  }

  [[nodiscard]] std::string get_string() const {
    if (!value_.is_string()) {
      reject("a string");
    }
    return value_;
  }

  /// Returns the index of the value in `names`.
  [[nodiscard]] uint8_t get_choice(std::span<const std::string_view> names) const {
    const auto name = std::ranges::find(names, value_.is_string() ? get_string() : "");
    if (name == names.end()) {
      reject(fmt::format("one of: {}", fmt::join(names, ", ")));
    }
    return name - names.begin();
  }

  [[nodiscard]] uint8_t get_choice(Names names) const { return get_choice(std::span(names)); }

 private:
  const json& value_;
  std::string path_;
};

/// Returns the value for the arena at `position` (from 1) in its group; 0 without `field`.
uint32_t evaluate_distribution(const std::optional<Field>& field, uint32_t position,
                               Random& random) {
  if (!field || !field->is_object()) {
    return field ? field->get_count() : 0;
  }
  if (const std::optional<Field> uniform = field->find_field("uniform")) {
    field->check_keys({"uniform"});
    const std::vector<Field> bounds = uniform->get_elements();
    if (bounds.size() != 2 || bounds[0].get_count() > bounds[1].get_count()) {
      uniform->reject("[min, max]");
    }
    return random.draw_between(bounds[0].get_count(), bounds[1].get_count());
  }
  field->check_keys({"uniform", "zipf"});
  const Field zipf = (*field)["zipf"];
  zipf.check_keys({"max", "min", "exponent"});
  const double value =
      zipf["max"].get_count() / std::pow(position, zipf["exponent"].get_number(100));
  return std::max<uint32_t>(zipf["min"].get_count(), std::lround(value));
}

void parse_commands(const Field& field, ArenaGroup& group) {
  group.commands_per_s = field.get_number_or_zero("commands_per_s", kRateMax);
  if (const auto mix = field.find_field("command_mix")) {
    mix->check_keys({"force", "spawn", "joint", "remove"});
    group.command_mix = {
        mix->get_number_or_zero("force", kCountMax), mix->get_number_or_zero("spawn", kCountMax),
        mix->get_number_or_zero("joint", kCountMax), mix->get_number_or_zero("remove", kCountMax)};
    if (std::ranges::max(group.command_mix) == 0) {
      mix->reject("an object with a positive weight");
    }
  }
  if (const auto steering = field.find_field("steering")) {
    group.steering = Steering{steering->get_choice({"wander", "converge", "idle"})};
  }
  if (const auto arrival = field.find_field("arrival")) {
    group.arrival = Arrival{arrival->get_choice({"periodic", "poisson", "synchronized"})};
  }
  if (const auto over_limit = field.find_field("over_limit_students")) {
    over_limit->check_keys({"fraction", "commands_per_s"});
    group.over_limit_fraction = (*over_limit)["fraction"].get_number(1);
    group.over_limit_commands_per_s = (*over_limit)["commands_per_s"].get_number(kRateMax);
  }
}

void parse_audience(const Field& field, const Workload& workload, ArenaGroup& group) {
  const auto start = field.find_field("start_s");
  group.start = start ? start->get_duration(workload.duration) : Duration{};
  const auto stop = field.find_field("stop_s");
  group.stop =
      std::min(workload.duration, stop ? stop->get_duration(to_duration(kSecondsMax), group.start)
                                       : workload.duration);
  const auto ramp = field.find_field("ramp_s");
  group.ramp = ramp ? ramp->get_duration(group.stop - group.start)
                    : std::max(std::min(workload.warmup, group.stop) - group.start, Duration{}) / 2;
  if (const auto slow = field.find_field("slow_viewers")) {
    slow->check_keys({"fraction", "read_bytes_per_s"});
    group.slow_fraction = (*slow)["fraction"].get_number(1);
    group.slow_read_bytes_per_s = (*slow)["read_bytes_per_s"].get_number(1e12);
  }
  group.churn_per_s = field.get_number_or_zero("churn_per_s", 10);
  if (const auto reconnect = field.find_field("reconnect")) {
    group.resumes_view = reconnect->get_choice({"resume", "snapshot"}) == 0;
  }
  if (const auto surge = field.find_field("spectator_surge")) {
    surge->check_keys({"at_s", "over_s", "add"});
    group.surge_at = (*surge)["at_s"].get_duration(group.stop);
    group.surge_over = (*surge)["over_s"].get_duration();
  }
  group.replays_per_s = field.get_number_or_zero("replays_per_s", kRateMax);
}

ClientLink parse_link(const Field& link) {
  link.check_keys({"round_trip_ms", "loss_percent", "bits_per_s", "burst_ms"});
  return {.round_trip = to_duration(link["round_trip_ms"].get_number(10'000) / 1000),
          .loss_fraction = link["loss_percent"].get_number(100) / 100,
          .bits_per_s = link["bits_per_s"].get_number(1e12, 1000),
          .mean_burst = to_duration(link.get_number_or_zero("burst_ms", 60'000) / 1000)};
}

void add_group(const Field& field, Workload& workload, Random& random) {
  field.check_keys({"name",
                    "count",
                    "scene",
                    "students",
                    "spectators",
                    "commands_per_s",
                    "command_mix",
                    "steering",
                    "arrival",
                    "start_s",
                    "stop_s",
                    "ramp_s",
                    "slow_viewers",
                    "churn_per_s",
                    "over_limit_students",
                    "spectator_surge",
                    "replays_per_s",
                    "reconnect",
                    "link",
                    "may_be_refused"});
  ArenaGroup group{.name = field["name"].get_string()};
  if (std::ranges::count(workload.groups, group.name, &ArenaGroup::name) != 0) {
    field["name"].reject("unique");
  }
  const Field scene = field["scene"];
  scene.check_keys({"kind", "bodies", "match"});
  const Names kinds = {"field", "pile", "chains", "maze", "empty"};
  group.scene_kind = std::data(kinds)[scene["kind"].get_choice(kinds)];
  if (const auto match = scene.find_field("match")) {
    group.match_document = match->format_json();
  }
  parse_commands(field, group);
  parse_audience(field, workload, group);
  if (const auto link = field.find_field("link")) {
    group.link = parse_link(*link);
  }
  if (const auto may_be_refused = field.find_field("may_be_refused")) {
    group.may_be_refused = may_be_refused->get_boolean();
  }

  const auto surge = field.find_field("spectator_surge");
  const auto surge_size = surge ? std::optional((*surge)["add"]) : std::nullopt;
  for (uint32_t position = 1; position <= field["count"].get_count(1); ++position) {
    workload.arenas.push_back(
        {.group_index = workload.groups.size(),
         .body_count = evaluate_distribution(scene.find_field("bodies"), position, random),
         .student_count = evaluate_distribution(field.find_field("students"), position, random),
         .spectator_count = evaluate_distribution(field.find_field("spectators"), position, random),
         .surge_count = evaluate_distribution(surge_size, position, random),
         .seed = random.draw()});
  }
  workload.groups.push_back(std::move(group));
}

void parse_scope(const Field& scope, Fault& fault) {
  if (scope.is_object()) {
    scope.check_keys({"viewers"});
    fault.scope = FaultScope::kViewers;
    fault.viewer_count = scope["viewers"].get_count(1);
  } else {
    fault.scope = FaultScope{scope.get_choice({"process", "machine", "quorum"})};
  }
  if ((fault.scope == FaultScope::kViewers && fault.role != NodeRole::kRouter) ||
      (fault.scope == FaultScope::kQuorum && fault.role != NodeRole::kSequencer)) {
    scope.reject(fmt::format("a scope that applies to role={}", get_role_name(fault.role)));
  }
}

Fault parse_fault(const Field& field, const Workload& workload) {
  field.check_keys({"at_s", "duration_s", "action", "role", "target", "scope", "cpu_share"});
  Fault fault{
      .at = field["at_s"].get_duration(workload.duration),
      .action = FaultAction{field["action"].get_choice(kFaultActionNames)},
      .role = kNodeRoles[field["role"].get_choice({"sequencer", "simulator", "router", "gateway"})],
      .targets_busiest = field["target"].get_choice({"busiest", "random"}) == 0};
  if (const auto duration = field.find_field("duration_s")) {
    fault.duration = duration->get_duration();
  } else if (fault.action >= FaultAction::kWipeDisk) {
    fault.duration = Duration{};
  }
  if (fault.action == FaultAction::kDiverge && fault.role != NodeRole::kSimulator) {
    field["role"].reject("\"simulator\" for action=diverge");
  }
  if (fault.action == FaultAction::kSlow) {
    fault.cpu_share = field["cpu_share"].get_number(1);
  } else if (const auto cpu_share = field.find_field("cpu_share")) {
    cpu_share->reject("absent unless action=slow");
  }
  if (const auto scope = field.find_field("scope")) {
    parse_scope(*scope, fault);
  }
  return fault;
}

NoisyHosts parse_noisy_hosts(const Field& field) {
  field.check_keys(
      {"sequencers", "simulators", "routers", "replication_factor", "stall_share_max", "stall_ms"});
  return {.sequencer_count = field["sequencers"].get_count(3),
          .simulator_count = field["simulators"].get_count(3),
          .router_count = field["routers"].get_count(2),
          .replication_factor = field["replication_factor"].get_count(3),
          .stall_share_max = field["stall_share_max"].get_number(0.9),
          .mean_stall = to_duration(field["stall_ms"].get_number(10'000, 1) / 1000)};
}

Workload parse_root(const Field& root) {
  root.check_keys(
      {"name", "seed", "duration_s", "warmup_s", "arena_groups", "faults", "noisy_hosts"});
  Workload workload{.name = root["name"].get_string(),
                    .seed = root["seed"].get_seed(),
                    .duration = root["duration_s"].get_duration(to_duration(kSecondsMax), 100ms)};
  workload.warmup = root["warmup_s"].get_duration(workload.duration - 100ms);
  Random random(workload.seed);
  for (const Field& group : root["arena_groups"].get_elements()) {
    add_group(group, workload, random);
  }
  if (workload.groups.empty()) {
    root["arena_groups"].reject("a non-empty array");
  }
  if (const auto faults = root.find_field("faults")) {
    for (const Field& fault : faults->get_elements()) {
      workload.faults.push_back(parse_fault(fault, workload));
    }
  }
  if (const auto noisy_hosts = root.find_field("noisy_hosts")) {
    workload.noisy_hosts = parse_noisy_hosts(*noisy_hosts);
    for (const Fault& fault : workload.faults) {
      if (fault.action == FaultAction::kPause || fault.action == FaultAction::kSlow) {
        noisy_hosts->reject(
            "absent with action=pause or slow, which the end of a stall would undo");
      }
    }
  }
  return workload;
}

}  // namespace

Result<Workload> parse_workload(std::string_view document) {
  try {
    const json root = json::parse(document);
    return parse_root(Field(root, "workload"));
  } catch (const json::exception& exception) {
    return make_error(ErrorCode::kMalformed, "workload is not valid JSON: {}", exception.what());
  } catch (const std::invalid_argument& exception) {
    return make_error(ErrorCode::kInvalidArgument, "{}", exception.what());
  }
}

}  // namespace tickarena::bench
