#include "app/cli/csv_command.hpp"

#include <algorithm>
#include <set>

#include "app/cli/json_api.hpp"
#include "app/cli/output_file.hpp"
#include "simulation/world/measurement.hpp"

namespace tickarena::cli {
namespace {

/// Makes spreadsheets read UTF-8.
constexpr ByteView kByteOrderMark = "\xEF\xBB\xBF";

/// Returns the selected bodies that exist, in ascending order of id.
std::vector<physics::BodyIndex> select_bodies(const world::EngineView& engine,
                                              const std::set<uint32_t>& body_ids) {
  std::vector<physics::BodyIndex> indexes;
  for (const uint32_t body_id : body_ids) {
    if (const auto index = engine.find_body({body_id})) {
      indexes.push_back(*index);
    }
  }
  if (body_ids.empty()) {
    for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
      if (engine.get_body_id(index).value != 0 &&
          engine.get_body_definition(index).type != physics::BodyType::kStatic) {
        indexes.push_back(index);
      }
    }
    std::ranges::sort(indexes, {}, [&](auto index) { return engine.get_body_id(index); });
  }
  return indexes;
}

/// Returns the number of rows.
Result<uint64_t> write_rows(const ExperimentSource& source, const CsvOptions& options,
                            Tick first_tick, Tick last_tick, const ByteConsumer& append_bytes) {
  const std::set<uint32_t> body_ids(options.body_ids.begin(), options.body_ids.end());
  std::set<uint32_t> missing_body_ids = body_ids;
  auto names = source.fetch_participant_names();
  TICKARENA_RETURN_IF_ERROR(names);
  uint64_t row_count = 0;
  Result<void> write_result = append_bytes(Bytes(kByteOrderMark) + world::format_csv_header());
  Replayer replayer([&](const world::World& world) {
    const Tick tick = world.get_tick();
    if (tick < first_tick || (tick.value - first_tick.value) % options.interval_ticks != 0) {
      return;
    }
    for (const physics::BodyIndex index : select_bodies(world.get_engine(), body_ids)) {
      const BodyId body_id = world.get_engine().get_body_id(index);
      const ParticipantId owner_id = world.get_ownership().body_owners.get_value(body_id);
      const std::string row =
          world::format_csv_row(world::measure_body(world, index), world.get_body_name(body_id),
                                source.get_header().name(), (*names)[owner_id.value]);
      write_result = write_result.and_then([&] { return append_bytes(row); });
      missing_body_ids.erase(body_id.value);
      ++row_count;
    }
  });
  TICKARENA_RETURN_IF_ERROR(
      source.read_pages(first_tick, last_tick, [&](const pb::HistoryPage& page) {
        return replayer.replay_page(page).and_then([&] { return write_result; });
      }));
  if (!missing_body_ids.empty()) {
    return make_error(ErrorCode::kNotFound, "body_id={} exists at none of the selected ticks",
                      *missing_body_ids.begin());
  }
  return row_count;
}

}  // namespace

Result<void> export_csv(const ExperimentSource& source, const CsvOptions& options,
                        const std::string& output_file, bool prints_json) {
  const pb::ExperimentHeader& header = source.get_header();
  const Tick first_tick{options.first_tick.value_or(header.first_tick())};
  const Tick last_tick{options.last_tick.value_or(header.verified_tick())};
  if (first_tick.value < header.first_tick() || first_tick > last_tick ||
      last_tick.value > header.verified_tick()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_tick={} and last_tick={} are not a range within {} to {}", first_tick,
                      last_tick, header.first_tick(), header.verified_tick());
  }
  uint64_t row_count = 0;
  TICKARENA_RETURN_IF_ERROR(write_output_file(output_file, [&](const ByteConsumer& append_bytes) {
    return write_rows(source, options, first_tick, last_tick, append_bytes)
        .map([&](uint64_t count) { row_count = count; });
  }));
  if (prints_json) {
    fmt::print("{}\n", Json{{"file", output_file}, {"row_count", row_count}}.dump());
  } else {
    fmt::print("Saved {} rows in {}\n", row_count, output_file);
  }
  return {};
}

}  // namespace tickarena::cli
