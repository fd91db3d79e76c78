#include "roles/gateway/api/api_requests.hpp"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "history/experiment/experiment_file.hpp"
#include "net/base64.hpp"
#include "roles/gateway/api/scene_cost.hpp"
#include "simulation/formats/command.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/scene/json_node.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::api {
namespace {

using nlohmann::json;

constexpr int kNestingDepthMax = 32;
/// Those of a scene, and the other fields of its request.
constexpr size_t kValueCountMax = scene::kJsonValueCountMax + 8;
constexpr size_t kNameBytesMax = 256;
constexpr std::chrono::seconds kDefaultTimeToLive = std::chrono::days(7);
constexpr std::chrono::seconds kTimeToLiveMax = std::chrono::days(400);
constexpr uint64_t kDefaultParticipantLimit = 300;
constexpr uint64_t kParticipantLimitMax = 1'000;

/// Runs before parsing, because the JSON library serializes and copies recursively, and its tree
/// takes about 150 bytes per value.
Result<void> check_json_structure(ByteView text) {
  int depth = 0;
  // A value follows each comma, and each opening bracket that does not close at once.
  size_t value_count = 1;
  char previous_character = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size() && depth <= kNestingDepthMax; ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      index += character == '\\' ? 1 : 0;
    } else if (character == '[' || character == '{') {
      ++depth;
      ++value_count;
    } else if (character == ']' || character == '}') {
      --depth;
      value_count -= previous_character == '[' || previous_character == '{' ? 1 : 0;
    } else if (character == ',') {
      ++value_count;
    }
    previous_character =
        static_cast<unsigned char>(character) > ' ' ? character : previous_character;
  }
  if (value_count > kValueCountMax) {
    return make_error(ErrorCode::kTooLarge, "the body has {} JSON values; the maximum is {}",
                      value_count, scene::kJsonValueCountMax);
  }
  if (depth > kNestingDepthMax) {
    return make_error(ErrorCode::kTooLarge, "the body is nested more than {} levels deep",
                      kNestingDepthMax);
  }
  return {};
}

/// Finds the first field that occurs twice in one object, of which a parser would keep only one.
class RepeatedFieldFinder final : public nlohmann::detail::json_sax_acceptor<json> {
 public:
  bool start_object(size_t /*size*/) {
    open_objects_.emplace_back();
    return true;
  }

  bool key(const std::string& name) {
    if (!open_objects_.back().insert(name).second) {
      repeated_name = name;
    }
    return !repeated_name;
  }

  bool end_object() {
    open_objects_.pop_back();
    return true;
  }

  std::optional<std::string> repeated_name;

 private:
  std::vector<std::set<std::string>> open_objects_;
};

Result<json> parse_object(ByteView body, std::initializer_list<std::string_view> field_names) {
  TICKARENA_RETURN_IF_ERROR(check_json_structure(body));
  json object;
  try {
    object = json::parse(body);
  } catch (const json::exception& error) {
    const std::string_view message = error.what();
    return make_error(ErrorCode::kMalformed, "the body is not JSON: {:.200}",
                      message.substr(message.find(' ') + 1));
  }
  if (!object.is_object()) {
    return make_error(ErrorCode::kMalformed, "the body is not a JSON object");
  }
  RepeatedFieldFinder finder;
  json::sax_parse(body, &finder);
  if (finder.repeated_name) {
    return make_error(ErrorCode::kInvalidArgument, "field={:.40} is repeated",
                      *finder.repeated_name);
  }
  for (const auto& field : object.items()) {
    if (std::ranges::find(field_names, field.key()) == field_names.end()) {
      return make_error(ErrorCode::kInvalidArgument, "field={:.40} is not one of {}", field.key(),
                        fmt::join(field_names, ", "));
    }
  }
  return object;
}

/// An absent field is empty.
Result<std::string> read_string(const json& object, const char* name) {
  const json value = object.value(name, json(""));
  if (!value.is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "{}={:.40} is not a string", name, value.dump());
  }
  return value.get<std::string>();
}

Result<uint64_t> read_integer(const json& object, const char* name, uint64_t default_value,
                              uint64_t maximum) {
  return parse_integer(name, object.value(name, json(default_value)).dump(), maximum);
}

Result<std::string> read_name(const json& object) {
  Result<std::string> name = read_string(object, "name");
  TICKARENA_RETURN_IF_ERROR(name);
  if (name->empty() || name->size() > kNameBytesMax || has_control_character(*name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name must have 1 to {} bytes and no control characters", kNameBytesMax);
  }
  return name;
}

/// Returns true if the UTF-8 `text` has only white space and characters without a glyph.
bool is_blank(std::string_view text) {
  // Inclusive ranges. UTF-8 sequences sort as their code points do.
  static constexpr auto kBlankRanges =
      std::to_array<std::pair<std::string_view, std::string_view>>({{" ", " "},
                                                                    {"\u00A0", "\u00A0"},
                                                                    {"\u00AD", "\u00AD"},
                                                                    {"\u115F", "\u1160"},
                                                                    {"\u1680", "\u1680"},
                                                                    {"\u180E", "\u180E"},
                                                                    {"\u2000", "\u200F"},
                                                                    {"\u2028", "\u202F"},
                                                                    {"\u205F", "\u206F"},
                                                                    {"\u2800", "\u2800"},
                                                                    {"\u3000", "\u3000"},
                                                                    {"\u3164", "\u3164"},
                                                                    {"\uFE00", "\uFE0F"},
                                                                    {"\uFEFF", "\uFEFF"},
                                                                    {"\uFFA0", "\uFFA0"}});
  while (!text.empty()) {
    const auto* const range = std::ranges::find_if(kBlankRanges, [&](const auto& bounds) {
      const std::string_view prefix = text.substr(0, bounds.first.size());
      return bounds.first <= prefix && prefix <= bounds.second;
    });
    if (range == kBlankRanges.end()) {
      return false;
    }
    text.remove_prefix(std::min(text.size(), range->first.size()));
  }
  return true;
}

Result<std::string> refuse_blank_name(std::string name) {
  if (!name.empty() && is_blank(name)) {
    return make_error(ErrorCode::kInvalidArgument, "name must have a visible character");
  }
  return name;
}

/// Unlike a stored name, one that a request introduces cannot be blank.
Result<std::string> read_new_name(const json& object) {
  return read_name(object).and_then(refuse_blank_name);
}

/// Returns a key that only a repetition of `body` with the same `seed` shares, or an empty one if
/// the client has sent no idempotency_key.
Result<std::string> read_idempotency_key(const json& object, ByteView body, uint64_t seed) {
  return read_string(object, "idempotency_key").map([&](const std::string& key) {
    return key.empty()
               ? key
               : fmt::format("request-{:016x}{:016x}", hash_bytes(key), hash_bytes(body, seed));
  });
}

/// Frees `document` before the scene's parser builds a tree of its own.
Result<Bytes> read_scene(json document, physics::EngineVersion engine_version) {
  const std::string text = document.is_string() ? document.get<std::string>() : document.dump();
  document = nullptr;
  Result<Bytes> bytes = scene::compile_scene(text);
  if (!bytes || engine_version == physics::kEngineVersion) {
    return bytes;
  }
  return world::decode_scene(*bytes).and_then([&](world::Scene scene) -> Result<Bytes> {
    scene.engine_version = engine_version;
    Bytes converted = world::encode_scene(scene);
    if (const Result<world::Scene> decoded = world::decode_scene(converted); !decoded) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "the scene needs `tickarena finalize-upgrade`; with engine_version={}, {}",
                        engine_version, decoded.error().message);
    }
    return converted;
  });
}

Result<Bytes> read_checkpoint(const json& object) {
  const Result<std::string> text = read_string(object, "checkpoint");
  TICKARENA_RETURN_IF_ERROR(text);
  std::optional<Bytes> checkpoint = decode_base64(*text);
  if (!checkpoint) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint is not base64");
  }
  if (checkpoint->size() > limits::kSceneBytesMax) {
    return make_error(ErrorCode::kTooLarge, "checkpoint has {} bytes, more than the maximum of {}",
                      checkpoint->size(), limits::kSceneBytesMax);
  }
  if (const Result<world::World> world = world::World::load(*checkpoint); !world) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint is invalid: {}",
                      world.error().message);
  }
  return std::move(*checkpoint);
}

Result<TokenClaims> read_claims(const json& object, std::chrono::sys_seconds wall_time) {
  const Result<Role> role = read_string(object, "role").and_then(parse_role);
  TICKARENA_RETURN_IF_ERROR(role);
  const Result<std::string> subject = read_string(object, "subject");
  TICKARENA_RETURN_IF_ERROR(subject);
  const Result<uint64_t> time_to_live =
      read_integer(object, "ttl_s", kDefaultTimeToLive.count(), kTimeToLiveMax.count());
  TICKARENA_RETURN_IF_ERROR(time_to_live);
  if (*time_to_live == 0) {
    return make_error(ErrorCode::kInvalidArgument, "ttl_s=0 must be positive");
  }
  const Result<uint64_t> arena_id = read_integer(object, "arena_id", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(arena_id);
  return TokenClaims{
      .role = *role,
      .arena_id = object.contains("arena_id") ? std::optional(ArenaId{*arena_id}) : std::nullopt,
      .subject = *subject,
      .expires_at = wall_time + std::chrono::seconds(*time_to_live)};
}

/// An omitted permission keeps its value.
Result<world::ChangePermissionsCommand> read_permissions(const json& object) {
  world::ChangePermissionsCommand permissions;
  for (const auto& [name, flag] : {std::pair("can_move_unowned", &permissions.can_move_unowned),
                                   std::pair("can_move_others", &permissions.can_move_others),
                                   std::pair("can_remove_others", &permissions.can_remove_others),
                                   std::pair("is_drive_only", &permissions.is_drive_only)}) {
    if (!object.contains(name)) {
      continue;
    }
    if (!object.at(name).is_boolean()) {
      return make_error(ErrorCode::kInvalidArgument, "{} must be true or false", name);
    }
    *flag = object.at(name).get<bool>();
  }
  for (const auto& [name, quota] : {std::pair("body_quota", &permissions.body_quota),
                                    std::pair("joint_quota", &permissions.joint_quota)}) {
    if (!object.contains(name)) {
      continue;
    }
    const Result<uint64_t> value = parse_integer(name, object.at(name).dump(), UINT16_MAX);
    TICKARENA_RETURN_IF_ERROR(value);
    *quota = static_cast<uint16_t>(*value);
  }
  if (permissions == world::ChangePermissionsCommand{}) {
    return make_error(ErrorCode::kInvalidArgument,
                      "action=set_permissions needs a permission, such as can_move_unowned");
  }
  return permissions;
}

/// Prefers the command that every engine version, and so every reader of the history, knows.
Bytes encode_permissions(const world::ChangePermissionsCommand& change) {
  if (change.can_move_unowned && change.can_move_others && change.can_remove_others &&
      change.body_quota && change.joint_quota && !change.is_drive_only.has_value()) {
    return world::encode_command(world::SetPermissionsCommand{
        {*change.can_move_unowned, *change.can_move_others, *change.can_remove_others,
         *change.body_quota, *change.joint_quota}});
  }
  return world::encode_command(change);
}

Result<uint8_t> find_name_index(std::string_view field, std::string_view name,
                                std::span<const std::string> names) {
  const auto entry = std::ranges::find(names, name);
  if (entry == names.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{}={:.40} is not one of [{}]", field, name,
                      fmt::join(names, ", "));
  }
  return static_cast<uint8_t>(entry - names.begin());
}

/// Parses the action set_team or, if `is_correction`, adjust_score.
Result<world::Command> parse_match_action(ByteView body, bool is_correction,
                                          const match::Definition& definition) {
  const Result<json> object =
      is_correction
          ? parse_object(body, {"action", "participant_id", "team", "round", "counter", "amount"})
          : parse_object(body, {"action", "participant_id", "team"});
  TICKARENA_RETURN_IF_ERROR(object);
  // A correction can also name the inherited_id of a result.
  const Result<uint64_t> id = read_integer(*object, "participant_id", 0,
                                           is_correction ? UINT32_MAX : world::kParticipantIdMax);
  TICKARENA_RETURN_IF_ERROR(id);
  const ParticipantId participant_id{static_cast<uint32_t>(*id)};
  Result<uint8_t> team = 0;
  if (!is_correction || object->contains("team")) {
    team = read_string(*object, "team").and_then([&](const std::string& name) {
      return find_team_number(definition, name);
    });
  }
  TICKARENA_RETURN_IF_ERROR(team);
  if (!is_correction) {
    return world::SetTeamCommand{participant_id, *team};
  }
  const Result<uint64_t> round = read_integer(*object, "round", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(round);
  const Result<uint8_t> counter_index =
      read_string(*object, "counter").and_then([&](const std::string& name) {
        return name.empty() ? Result<uint8_t>(0)
                            : find_name_index("counter", name, definition.counter_names);
      });
  TICKARENA_RETURN_IF_ERROR(counter_index);
  const json amount = object->value("amount", json());
  if (!amount.is_number_integer() || std::abs(amount.get<double>()) > match::kCounterMagnitudeMax) {
    return make_error(ErrorCode::kInvalidArgument,
                      "amount={0:.40} is not an integer from -{1} to {1}", amount.dump(),
                      match::kCounterMagnitudeMax);
  }
  const world::AdjustScoreCommand command{static_cast<uint32_t>(*round), participant_id, *team,
                                          *counter_index, amount.get<int32_t>()};
  TICKARENA_RETURN_IF_ERROR(world::validate_command(command));
  return command;
}

}  // namespace

Result<uint64_t> parse_integer(std::string_view name, std::string_view text, uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} is not an integer from 0 to {}", name,
                      text.substr(0, 40), maximum);
  }
  return value;
}

Result<uint64_t> parse_query_integer(const HttpRequest& request, std::string_view name,
                                     uint64_t default_value, uint64_t maximum) {
  const std::optional<std::string> text = request.find_query_parameter(name);
  return text ? parse_integer(name, *text, maximum) : default_value;
}

Result<pb::CreateArenaRequest> parse_create_request(ByteView body,
                                                    physics::EngineVersion engine_version) {
  Result<json> object = parse_object(body, {"name", "scene", "checkpoint", "idempotency_key"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<std::string> name = read_new_name(*object);
  TICKARENA_RETURN_IF_ERROR(name);
  const Result<std::string> key = read_idempotency_key(*object, body, 0);
  TICKARENA_RETURN_IF_ERROR(key);
  if (object->contains("scene") == object->contains("checkpoint")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body must have either the field scene or the field checkpoint");
  }
  Result<Bytes> scene = object->contains("scene")
                            ? read_scene(std::move(object->at("scene")), engine_version)
                            : read_checkpoint(*object);
  TICKARENA_RETURN_IF_ERROR(scene);
  pb::CreateArenaRequest request;
  request.set_name(*name);
  request.set_idempotency_key(*key);
  request.set_scene(std::move(*scene));
  request.set_engine_version(world::read_engine_version(request.scene()));
  *request.mutable_scene_cost() = estimate_scene_cost(request.scene());
  return request;
}

Error blame_request(const Error& error) {
  return {error.code == ErrorCode::kCorruptData ? ErrorCode::kMalformed : error.code,
          error.message};
}

Result<void> validate_name(std::string name) {
  return read_name({{"name", std::move(name)}}).map([](const std::string& /*name*/) {});
}

Result<ForkRequest> parse_fork_request(ByteView body, const pb::ExperimentHeader& source,
                                       uint64_t source_hash) {
  const Result<json> object =
      parse_object(body.empty() ? "{}" : body, {"name", "tick", "idempotency_key"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<std::string> name =
      object->contains("name") ? read_new_name(*object) : source.name();
  TICKARENA_RETURN_IF_ERROR(name);
  const Result<uint64_t> tick = read_integer(*object, "tick", source.verified_tick(), INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(tick);
  TICKARENA_RETURN_IF_ERROR(check_fork_tick(source, {*tick}));
  const Result<std::string> key = read_idempotency_key(*object, body, source_hash);
  TICKARENA_RETURN_IF_ERROR(key);
  return ForkRequest{*name, {*tick}, *key};
}

Result<pb::Experiment> parse_experiment_request(ByteView body, const pb::ArenaDescription& arena) {
  const Result<json> object =
      parse_object(body, {"name", "first_tick", "last_tick", "idempotency_key"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<std::string> name = read_new_name(*object);
  TICKARENA_RETURN_IF_ERROR(name);
  const Result<uint64_t> first_tick =
      read_integer(*object, "first_tick", arena.first_tick(), INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(first_tick);
  const Result<uint64_t> last_tick =
      read_integer(*object, "last_tick", arena.verified_tick(), INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(last_tick);
  if (*first_tick < arena.first_tick() || *first_tick > *last_tick ||
      *last_tick > arena.verified_tick()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "first_tick={} and last_tick={} are not a range within {} to verified_tick={}", *first_tick,
        *last_tick, arena.first_tick(), arena.verified_tick());
  }
  const Result<std::string> key = read_idempotency_key(*object, body, 0);
  TICKARENA_RETURN_IF_ERROR(key);
  pb::Experiment experiment;
  experiment.set_idempotency_key(*key);
  experiment.set_name(*name);
  experiment.set_first_tick(*first_tick);
  experiment.set_last_tick(*last_tick);
  return experiment;
}

Result<bool> parse_query_flag(const HttpRequest& request, std::string_view name) {
  const std::string text = request.find_query_parameter(name).value_or("false");
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "{}={} is not true or false", name,
                      text.substr(0, 40));
  }
  return text == "true";
}

Result<bool> parse_settings_request(ByteView body) {
  const Result<json> object = parse_object(body, {"keeps_running"});
  TICKARENA_RETURN_IF_ERROR(object);
  const json value = object->value("keeps_running", json());
  if (!value.is_boolean()) {
    return make_error(ErrorCode::kInvalidArgument, "keeps_running={:.40} is not true or false",
                      value.dump());
  }
  return value.get<bool>();
}

Result<std::string> parse_join_request(ByteView body) {
  if (body.empty()) {
    return std::string();
  }
  return parse_object(body, {"name"}).and_then([](const json& object) {
    return read_string(object, "name").and_then(refuse_blank_name);
  });
}

Result<std::optional<std::set<uint64_t>>> parse_clear_request(ByteView body) {
  const Result<json> object = parse_object(body.empty() ? "{}" : body, {"participant_ids"});
  TICKARENA_RETURN_IF_ERROR(object);
  const auto ids = object->find("participant_ids");
  if (ids == object->end()) {
    return std::nullopt;
  }
  if (!ids->is_array() || !std::all_of(ids->begin(), ids->end(),
                                       [](const json& id) { return id.is_number_unsigned(); })) {
    return make_error(ErrorCode::kInvalidArgument, "participant_ids must be an array of ids");
  }
  return ids->get<std::set<uint64_t>>();
}

Result<uint8_t> find_team_number(const match::Definition& definition, std::string_view name) {
  std::vector<std::string> names(definition.teams.size());
  std::ranges::transform(definition.teams, names.begin(), &match::Team::name);
  return find_name_index("team", name, names).map([](uint8_t index) { return ++index; });
}

Result<pb::Program> parse_program_request(ByteView body, bool is_creation) {
  constexpr size_t kProgramNameBytesMax = 128;
  const Result<json> object = is_creation ? parse_object(body, {"name", "language", "source"})
                                          : parse_object(body, {"base_version", "source"});
  TICKARENA_RETURN_IF_ERROR(object);
  for (const char* name : {"source", is_creation ? "language" : "base_version"}) {
    if (!object->contains(name)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is missing", name);
    }
  }
  const Result<std::string> source = read_string(*object, "source");
  TICKARENA_RETURN_IF_ERROR(source);
  if (source->size() > kProgramSourceBytesMax) {
    return make_error(ErrorCode::kTooLarge, "source has {} bytes; the maximum is {}",
                      source->size(), kProgramSourceBytesMax);
  }
  const Result<uint64_t> base_version = read_integer(*object, "base_version", 0, INT32_MAX);
  TICKARENA_RETURN_IF_ERROR(base_version);
  pb::Program program;
  if (is_creation) {
    const Result<std::string> name = read_string(*object, "name").and_then(refuse_blank_name);
    TICKARENA_RETURN_IF_ERROR(name);
    if (name->empty() || name->size() > kProgramNameBytesMax || has_control_character(*name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name must have 1 to {} bytes and no control characters",
                        kProgramNameBytesMax);
    }
    const json& language = object->at("language");
    if (language != "javascript" && language != "python" && language != "blocks") {
      return make_error(ErrorCode::kInvalidArgument,
                        "language={:.40} is not one of javascript, python, blocks",
                        language.dump());
    }
    program.set_name(*name);
    program.set_language(language.get<std::string>());
  }
  pb::ProgramVersion& version = *program.add_versions();
  version.set_version(static_cast<uint32_t>(*base_version));
  version.set_frame(compress_blob(*source));
  return program;
}

Result<pb::RoundInput> parse_input_request(ByteView body) {
  const Result<json> object = parse_object(body, {"round", "program_id", "version", "uses_keys"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<uint64_t> round = read_integer(*object, "round", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(round);
  const Result<uint64_t> program_id = read_integer(*object, "program_id", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(program_id);
  const Result<uint64_t> version = read_integer(*object, "version", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(version);
  const json uses_keys = object->value("uses_keys", json(false));
  if (*round == 0 || !uses_keys.is_boolean() || (*program_id == 0) != (*version == 0) ||
      (*program_id == 0 && uses_keys == false)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the body needs a round from 1, and program_id with version, or uses_keys=true");
  }
  pb::RoundInput input;
  input.set_round(static_cast<uint32_t>(*round));
  input.set_uses_keys(uses_keys.get<bool>());
  if (*program_id != 0) {
    pb::ProgramRun& run = *input.add_runs();
    run.set_program_id(static_cast<uint32_t>(*program_id));
    run.set_version(static_cast<uint32_t>(*version));
  }
  return input;
}

Result<pb::AccessChange> parse_names_request(ByteView body) {
  constexpr size_t kApprovedNameBytesMax = 128;
  const Result<json> object = parse_object(body, {"names"});
  TICKARENA_RETURN_IF_ERROR(object);
  const json names = object->value("names", json());
  const auto is_entry = [](const json& entry) {
    return entry.size() == 2 && entry.contains("id") && entry.contains("name");
  };
  if (!names.is_array() || !std::all_of(names.begin(), names.end(), is_entry)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "names must be an array of objects with the fields id and name");
  }
  pb::AccessChange change;
  pb::ApprovedNames& approved_names = *change.mutable_approved_names();
  for (const json& entry : names) {
    const Result<uint64_t> id = read_integer(entry, "id", 0, UINT32_MAX);
    TICKARENA_RETURN_IF_ERROR(id);
    const Result<std::string> name = read_string(entry, "name").and_then(refuse_blank_name);
    TICKARENA_RETURN_IF_ERROR(name);
    if (name->size() > kApprovedNameBytesMax || has_control_character(*name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name must have at most {} bytes and no control characters",
                        kApprovedNameBytesMax);
    }
    pb::ApprovedName& approved = *approved_names.add_entries();
    approved.set_participant_id(*id);
    approved.set_name(*name);
  }
  return change;
}

Result<Bytes> parse_action_request(ByteView body, const match::Definition* definition) {
  const Result<json> object =
      parse_object(body, {"action", "can_move_unowned", "can_move_others", "can_remove_others",
                          "body_quota", "joint_quota", "is_drive_only", "participant_id", "team",
                          "round", "counter", "amount"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<std::string> action = read_string(*object, "action");
  TICKARENA_RETURN_IF_ERROR(action);
  if (*action == "set_permissions") {
    return parse_object(body, {"action", "can_move_unowned", "can_move_others", "can_remove_others",
                               "body_quota", "joint_quota", "is_drive_only"})
        .and_then(read_permissions)
        .map(encode_permissions);
  }
  if (*action == "adjust_score" || *action == "set_team") {
    if (definition == nullptr) {
      return make_error(ErrorCode::kNotFound, "action={} needs a match", *action);
    }
    return parse_match_action(body, *action == "adjust_score", *definition)
        .map(world::encode_command);
  }
  TICKARENA_RETURN_IF_ERROR(parse_object(body, {"action"}));
  using Entry = std::pair<std::string_view, world::Command>;
  for (const auto& [name, command] :
       std::initializer_list<Entry>{{"pause", world::SetPausedCommand{true}},
                                    {"resume", world::SetPausedCommand{false}},
                                    {"step", world::SingleStepCommand{}},
                                    {"reset", world::ResetCommand{}},
                                    {"start_round", world::StartRoundCommand{}},
                                    {"end_round", world::EndRoundCommand{}},
                                    {"lock_spawning", world::SetSpawnLockedCommand{true}},
                                    {"unlock_spawning", world::SetSpawnLockedCommand{false}}}) {
    if (name == *action) {
      return world::encode_command(command);
    }
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "action={:.40} is not one of pause, resume, step, reset, lock_spawning, "
      "unlock_spawning, set_permissions, start_round, end_round, adjust_score, set_team",
      *action);
}

Result<NodeId> parse_replacement_request(ByteView body) {
  const Result<json> object = parse_object(body, {"replacement_node_id"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<uint64_t> node_id = read_integer(*object, "replacement_node_id", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(node_id);
  if (*node_id == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body must have a replacement_node_id of at least 1");
  }
  return NodeId{static_cast<uint32_t>(*node_id)};
}

Result<pb::SubjectRevocation> parse_revocation_request(ByteView body,
                                                       const TokenAuthority& authority,
                                                       std::chrono::sys_seconds wall_time,
                                                       bool is_restored) {
  const Result<json> object = parse_object(body, {"subject", "token", "revoked_at"});
  TICKARENA_RETURN_IF_ERROR(object);
  const uint64_t unix_s = wall_time.time_since_epoch().count();
  // Exceeds every time that a nanosecond clock can represent.
  constexpr uint64_t kRestoredUnixSMax = 9'999'999'999;
  const Result<uint64_t> revoked_at_unix_s =
      read_integer(*object, "revoked_at", unix_s, is_restored ? kRestoredUnixSMax : INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(revoked_at_unix_s);
  if (object->contains("subject") == object->contains("token")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body must have either the field subject or the field token");
  }
  Result<std::string> subject = read_string(*object, "subject");
  TICKARENA_RETURN_IF_ERROR(subject);
  std::chrono::sys_seconds revoked_at{std::chrono::seconds(
      is_restored ? *revoked_at_unix_s : std::min(*revoked_at_unix_s, unix_s))};
  if (object->contains("token")) {
    const json& token = object->at("token");
    const Result<TokenClaims> claims =
        authority.verify_token(token.is_string() ? token.get<std::string>() : "", wall_time);
    if (!claims) {
      const bool has_ended = claims.error().code == ErrorCode::kTokenExpired ||
                             claims.error().code == ErrorCode::kTokenRevoked;
      return make_error(ErrorCode::kInvalidArgument, "{}: {}",
                        has_ended
                            ? "token needs no revocation"
                            : "token was not revoked, and may work later or on another node; "
                              "revoke its subject. If its iat is in the future, that needs "
                              "revoked_at=IAT in POST /v1/revocations?is_restored=true, which "
                              "locks the subject out until then. This gateway cannot verify it",
                        claims.error().message);
    }
    if (claims->subject.empty() && claims->link_id != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "token is a share link; use DELETE /v1/arenas/{}/links/{}",
                        claims->arena_id.value_or(ArenaId{}), claims->link_id);
    }
    subject = claims->subject.empty() ? claims->grantor : claims->subject;
    revoked_at = std::max(revoked_at, claims->issued_at);
  }
  if (subject->empty() || subject->size() > kSubjectBytesMax) {
    return make_error(ErrorCode::kInvalidArgument, "subject must have 1 to {} bytes",
                      kSubjectBytesMax);
  }
  // Covers a token that was issued just after an earlier revocation of the subject.
  if (!object->contains("revoked_at")) {
    revoked_at = authority.get_revocations()->get_issue_time(*subject, revoked_at);
  }
  pb::SubjectRevocation revocation;
  revocation.set_subject(*subject);
  // A restore must accept every stored time.
  revocation.set_revoked_at_unix_s(
      std::min<int64_t>(revoked_at.time_since_epoch().count(), kRestoredUnixSMax));
  return revocation;
}

Result<LinkRequest> parse_link_request(ByteView body, std::chrono::sys_seconds wall_time) {
  const Result<json> object = parse_object(body, {"role", "ttl_s", "participant_limit", "team"});
  TICKARENA_RETURN_IF_ERROR(object);
  const Result<uint64_t> limit =
      read_integer(*object, "participant_limit", kDefaultParticipantLimit, kParticipantLimitMax);
  TICKARENA_RETURN_IF_ERROR(limit);
  if (*limit == 0) {
    return make_error(ErrorCode::kInvalidArgument, "participant_limit=0 must be positive");
  }
  const Result<std::string> team_name = read_string(*object, "team");
  TICKARENA_RETURN_IF_ERROR(team_name);
  return read_claims(*object, wall_time).map([&](const TokenClaims& claims) {
    return LinkRequest{claims, static_cast<uint32_t>(*limit),
                       object->contains("team") ? std::optional(*team_name) : std::nullopt};
  });
}

Result<TokenClaims> parse_token_request(ByteView body, std::chrono::sys_seconds wall_time) {
  const Result<json> object = parse_object(body, {"role", "ttl_s", "subject", "arena_id"});
  TICKARENA_RETURN_IF_ERROR(object);
  return read_claims(*object, wall_time);
}

}  // namespace tickarena::api
