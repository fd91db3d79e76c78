// Frames and snapshots, with the view hash that their content decodes to.
#include <charconv>

#include "fuzz/fuzz_target.hpp"
#include "fuzz/seed_arenas.hpp"

namespace tickarena::fuzz {
namespace {

using view::View;

constexpr uint32_t kBaseTick = 20;

/// If `error` reports a wrong view hash, returns `payload` with the hash that it names.
std::optional<Bytes> correct_view_hash(ByteView payload, const Error& error) {
  constexpr std::string_view kPrefix = "decodes to view_hash=";
  const size_t offset = error.message.find(kPrefix);
  if (offset == std::string::npos) {
    return std::nullopt;
  }
  ByteReader reader(payload);
  view::FrameHeader header = view::read_frame_header(reader).value();
  const std::string_view digits = std::string_view(error.message).substr(offset + kPrefix.size());
  std::from_chars(digits.begin(), digits.end(), header.view_hash, 16);
  Bytes corrected_payload;
  ByteWriter writer(corrected_payload);
  view::write_frame_header(header, writer);
  writer.write_bytes(reader.get_remaining());
  return corrected_payload;
}

/// Any view that decodes can be drawn, and passed on as a snapshot.
void check_view(const View& view) {
  TICKARENA_ASSERT(view.is_intact());
  size_t body_count = 0;
  view.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    TICKARENA_ASSERT(view.find_pose(body.id) == pose);
    ++body_count;
  });
  TICKARENA_ASSERT_EQ(body_count, view.get_body_count());
  const Bytes snapshot = view.save_snapshot();
  const Result<View> loaded_view = View::load_snapshot(snapshot);
  FUZZ_ASSERT_SUCCESS(loaded_view);
  TICKARENA_ASSERT(loaded_view->save_snapshot() == snapshot);
}

/// Seeds have no valid hash, so that they are accepted only if correct_view_hash() works.
Bytes clear_view_hash(ByteView payload) {
  return *correct_view_hash(payload, {ErrorCode::kCorruptData, "decodes to view_hash=0"});
}

std::vector<Bytes> make_snapshot_seeds() {
  std::vector<Bytes> seeds = {View().save_snapshot()};
  for (const uint32_t tick_count : {0U, kBaseTick}) {
    for (const RecordedArena& arena : record_seed_arenas(tick_count)) {
      seeds.push_back(clear_view_hash(arena.get_producer().get_view().save_snapshot()));
    }
  }
  return seeds;
}

bool run_snapshot(ByteView input) {
  Result<View> view = View::load_snapshot(input);
  if (const auto snapshot = view ? std::nullopt : correct_view_hash(input, view.error())) {
    view = View::load_snapshot(*snapshot);
    FUZZ_ASSERT_SUCCESS(view);
  }
  if (view) {
    check_view(*view);
  }
  return view.has_value();
}

std::vector<Bytes> make_frame_seeds() {
  std::vector<Bytes> seeds;
  for (uint32_t seed_index = 0; seed_index < 8; ++seed_index) {
    RecordedArena arena = record_seed_arenas(kBaseTick).front();
    std::vector<Bytes> frames;
    for (uint32_t index = 0; index <= seed_index; ++index) {
      frames.push_back(clear_view_hash(arena.run_tick(4 * seed_index).frame));
    }
    seeds.push_back(join_parts(frames));
  }
  return seeds;
}

/// The parts are the frames that follow kBaseTick.
bool run_frames(ByteView input) {
  static const View base_view = record_seed_arenas(kBaseTick).front().get_producer().get_view();
  View view = base_view;
  for (const ByteView part : split_parts(input)) {
    const Result<void> result = View(view).apply_frame(part);
    const std::optional<Bytes> frame =
        result ? Bytes(part) : correct_view_hash(part, result.error());
    if (!frame) {
      break;
    }
    FUZZ_ASSERT_SUCCESS(view.apply_frame(*frame));
    FUZZ_ASSERT_SUCCESS(view::parse_frame_commands(*frame));
    TICKARENA_ASSERT(view::parse_frame_header(*frame) == view.get_header());
  }
  if (view.get_header() == base_view.get_header()) {
    return false;
  }
  check_view(view);
  return true;
}

}  // namespace

std::vector<FuzzTarget> get_view_targets() {
  return {{"snapshot", make_snapshot_seeds, run_snapshot},
          {"frames", make_frame_seeds, run_frames}};
}

}  // namespace tickarena::fuzz
