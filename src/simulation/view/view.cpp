#include "simulation/view/view.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "simulation/view/hashing_encoder.hpp"
#include "simulation/view/motion_codec.hpp"
#include "simulation/view/step_clock.hpp"
#include "simulation/view/view_state.hpp"

namespace tickarena::view {

void TickChanges::clear() {
  tick = {};
  state_hash = 0;
  commands.command_count = 0;
  commands.results.clear();
  properties = {};
  is_reset = false;
  added_bodies.clear();
  added_joints.clear();
  removed_joints.clear();
  removed_bodies.clear();
  poses.clear();
  extensions.clear();
}

View::View() : state_(std::make_unique<ViewState>()) {
  state_->header.view_hash = state_->compute_view_hash();
}

View::View(const View& other) : state_(std::make_unique<ViewState>(*other.state_)) {}

View::View(View&& other) noexcept = default;

View& View::operator=(View other) noexcept {
  state_.swap(other.state_);
  return *this;
}

View::~View() = default;

void View::prefetch(PrefetchStage stage) const {
  const ViewState& state = *state_;
  if (stage == PrefetchStage::kHeaders) {
    prefetch_bytes(&state, offsetof(ViewState, model));
  } else if (stage == PrefetchStage::kLists) {
    prefetch_elements(state.motions);
    prefetch_elements(state.listed_resting_bodies);
  } else if (stage == PrefetchStage::kElements) {
    for (const auto& [id, slot] : state.listed_resting_bodies) {
      state.index.prefetch_entry(id);
      if (slot < state.bodies.size()) {
        prefetch_line(&state.bodies[slot].resting_pose);
      }
    }
  } else if (stage == PrefetchStage::kNeighbors && state.model_hash &&
             state.motions.size() <= kSparseMotionCountMax) {
    prefetch_motion_models(state);
  } else if (stage == PrefetchStage::kNeighbors) {
    // The largest part comes last, so that it occupies the cache for the shortest time.
    prefetch_object(&state.model);
  }
}

bool View::is_intact() const {
  return state_->compute_object_hash() == state_->object_hash &&
         state_->compute_view_hash() == state_->header.view_hash && state_->extensions.is_intact();
}

void View::inject_corruption(uint64_t seed) {
  // Two replicas with the same corruption would outvote the correct one.
  const auto offset = static_cast<uint32_t>(1 + mix_bits(seed) % (1 << 20)) * kLengthQuantum;
  if (state_->bodies.empty()) {
    state_->object_hash += offset;
    return;
  }
  BodyRecord& record = state_->bodies[seed % state_->bodies.size()];
  record.resting_pose[0] += offset;
  for (Motion& motion : state_->motions) {
    motion.anchor[0] += motion.id == record.body.id ? offset : 0;
  }
}

const FrameHeader& View::get_header() const {
  return state_->header;
}

const ArenaProperties& View::get_properties() const {
  return state_->properties;
}

size_t View::get_body_count() const {
  return state_->bodies.size();
}

size_t View::get_moving_body_count() const {
  return state_->motions.size();
}

const std::vector<Joint>& View::get_joints() const {
  return state_->joints;
}

const Body* View::find_body(BodyId id) const {
  const BodyTable::Entry* entry = state_->index.find(id);
  return entry == nullptr ? nullptr : &state_->bodies[entry->slot].body;
}

std::optional<Pose> View::find_pose(BodyId id) const {
  const BodyTable::Entry* entry = state_->index.find(id);
  return entry == nullptr ? std::nullopt : std::optional(to_pose(state_->get_pose(*entry)));
}

void View::visit_bodies(const std::function<void(const Body&, const Pose&)>& visitor) const {
  std::vector<const BodyRecord*> records;
  records.reserve(state_->bodies.size());
  for (const BodyRecord& record : state_->bodies) {
    records.push_back(&record);
  }
  // The stored order depends on the removals since this viewer's snapshot.
  const auto get_id = [](const BodyRecord* record) { return record->body.id; };
  if (!std::ranges::is_sorted(records, {}, get_id)) {
    std::ranges::sort(records, {}, get_id);
  }
  auto motion = state_->motions.begin();
  for (const BodyRecord* record : records) {
    const bool is_moving = motion != state_->motions.end() && motion->id == record->body.id;
    visitor(record->body, to_pose(is_moving ? predict(*motion++) : record->resting_pose));
  }
}

void View::restore_extensions(std::span<const Extension> extensions) {
  state_->extensions.assign(extensions);
}

ByteView View::get_extension(ExtensionId id) const {
  return state_->extensions.get_data(id);
}

uint64_t View::get_extension_hash() const {
  return state_->extensions.get_hash();
}

uint64_t View::get_step_count() const {
  return decode_step_count(get_extension(ExtensionId::kStepClock), state_->header.tick,
                           state_->properties.is_paused);
}

uint64_t View::get_structure_revision() const {
  return state_->structure_revision;
}

}  // namespace tickarena::view
