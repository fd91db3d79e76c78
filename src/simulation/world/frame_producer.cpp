#include "simulation/world/frame_producer.hpp"

#include "simulation/formats/replica_checkpoint.hpp"
#include "simulation/physics/moved_poses.hpp"
#include "simulation/view/motor_list.hpp"
#include "simulation/view/step_clock.hpp"
#include "simulation/world/match_sections.hpp"

namespace tickarena {
namespace {

static_assert(view::kUnitsPerMeter == physics::kFixedOne);

view::Vector convert_vector(physics::Vector2 vector) {
  return {vector.x, vector.y};
}

view::Pose convert_pose(const physics::Pose& pose) {
  return {pose.position.x, pose.position.y, pose.angle};
}

view::BodyKind convert_body_type(physics::BodyType type) {
  switch (type) {
    case physics::BodyType::kStatic:
      return view::BodyKind::kStatic;
    case physics::BodyType::kKinematic:
      return view::BodyKind::kKinematic;
    case physics::BodyType::kDynamic:
      break;
  }
  return view::BodyKind::kDynamic;
}

view::JointKind convert_joint_type(physics::JointType type) {
  switch (type) {
    case physics::JointType::kDistance:
      return view::JointKind::kDistance;
    case physics::JointType::kSpring:
      return view::JointKind::kSpring;
    case physics::JointType::kRevolute:
      return view::JointKind::kRevolute;
    case physics::JointType::kPrismatic:
      return view::JointKind::kPrismatic;
    case physics::JointType::kWeld:
      break;
  }
  return view::JointKind::kWeld;
}

view::AddedBody describe_body(const world::World& world, physics::BodyIndex index) {
  const physics::BodyDefinition definition = world.get_engine().get_body_definition(index);
  const physics::Shape& shape = definition.shape;
  const BodyId id = world.get_engine().get_body_id(index);
  const world::Ownership& ownership = world.get_ownership();
  view::Body body{
      .id = id,
      .kind = ownership.is_rover(id) ? view::BodyKind::kRover : convert_body_type(definition.type),
      .owner = ownership.body_owners.get_value(id)};
  if (shape.type == physics::ShapeType::kCircle) {
    body.shape = view::ShapeKind::kCircle;
    body.half_extent = {shape.half_extents.x, 0};
  } else if (shape.type == physics::ShapeType::kBox) {
    body.shape = view::ShapeKind::kBox;
    body.half_extent = convert_vector(shape.half_extents);
  } else {
    body.shape = view::ShapeKind::kPolygon;
    for (const physics::Vector2 vertex : std::span(shape.vertices).first(shape.vertex_count)) {
      body.vertices.push_back(convert_vector(vertex));
    }
  }
  return {std::move(body), convert_pose({definition.position, definition.angle})};
}

/// Skips the joints that the tick removed again.
void add_joints(const world::World& world, const std::vector<JointId>& ids,
                view::TickChanges& changes) {
  for (const JointId id : ids) {
    if (const auto joint = world.get_engine().find_joint(id)) {
      changes.added_joints.push_back({.id = id,
                                      .kind = convert_joint_type(joint->type),
                                      .owner = world.get_ownership().joint_owners.get_value(id),
                                      .body_a = joint->body_a,
                                      .body_b = joint->body_b,
                                      .anchor_a = convert_vector(joint->anchor_a),
                                      .anchor_b = convert_vector(joint->anchor_b)});
    }
  }
}

void add_all_objects(const world::World& world, view::TickChanges& changes) {
  const world::EngineView engine = world.get_engine();
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    if (engine.get_body_id(index).value != 0) {
      changes.added_bodies.push_back(describe_body(world, index));
    }
  }
  add_joints(world, engine.get_joint_ids(), changes);
}

void add_changed_objects(const world::World& world, view::TickChanges& changes) {
  const world::TickEvents& events = world.get_events();
  for (const BodyId id : events.added_bodies) {
    if (const auto index = world.get_engine().find_body(id)) {
      changes.added_bodies.push_back(describe_body(world, *index));
    }
  }
  add_joints(world, events.added_joints, changes);
  changes.removed_joints = events.removed_joints;
  changes.removed_bodies = events.removed_bodies;
}

void add_poses(const world::EngineView& engine, view::TickChanges& changes) {
  changes.poses.resize(engine.get_moved_bodies().size());
  auto add_pose = [update = changes.poses.data()](BodyId id, const physics::Pose& pose,
                                                  bool is_awake) mutable {
    update->id = id;
    update->pose = convert_pose(pose);
    update->is_resting = !is_awake;
    ++update;
  };
  if (const physics::Engine* current_engine = engine.find_current_engine()) {
    current_engine->visit_moved_poses(add_pose);
    return;
  }
  for (const physics::BodyIndex index : engine.get_moved_bodies()) {
    const physics::BodyState body = engine.get_body_state(index);
    add_pose(engine.get_body_id(index), body.pose, body.is_awake);
  }
}

/// Skips the bodies that were removed.
void add_listed_poses(const world::EngineView& engine, std::span<const BodyId> ids,
                      view::TickChanges& changes) {
  changes.poses.clear();
  for (const BodyId id : ids) {
    if (const auto index = engine.find_body(id)) {
      const physics::BodyState body = engine.get_body_state(*index);
      changes.poses.push_back({id, convert_pose(body.pose), !body.is_awake});
    }
  }
}

view::ArenaProperties describe_properties(const world::World& world) {
  return {.is_paused = world.get_controls().is_paused,
          .is_spawn_locked = world.get_controls().is_spawn_locked,
          .gravity = convert_vector(world.get_engine().get_settings().gravity),
          .bounds_min = convert_vector(world.get_bounds().minimum),
          .bounds_max = convert_vector(world.get_bounds().maximum)};
}

view::Extension describe_motors(const physics::Engine& engine) {
  std::vector<JointId> joint_ids = engine.get_joint_ids();
  std::erase_if(joint_ids, [&](JointId joint_id) {
    return engine.find_joint(joint_id).value().motor_force_max == 0;
  });
  return view::encode_motor_list(joint_ids);
}

/// Each extension is a function of the world's hashed state alone, so checkpoints omit them.
/// Unless `is_complete`, some that the last tick left unchanged are not listed.
void describe_extensions(const world::World& world, bool is_complete,
                         std::vector<view::Extension>& extensions) {
  extensions.push_back(view::encode_step_clock(world.get_engine().get_step_count(),
                                               world.get_tick(), world.get_controls().is_paused));
  extensions.push_back(
      {view::ExtensionId::kDriveOnly, world.get_controls().is_drive_only ? "\1" : ""});
  if ((is_complete || world.get_events().has_motor_changes) &&
      world.get_engine().get_version() >= 5) {
    extensions.push_back(describe_motors(*world.get_engine().find_current_engine()));
  }
  if (const auto reference = world.find_match()) {
    world::append_match_extensions(*reference, is_complete, extensions);
  }
}

}  // namespace

Result<FrameProducer> FrameProducer::create(ByteView scene) {
  Result<world::World> world = world::World::create(scene);
  TICKARENA_RETURN_IF_ERROR(world);
  return create_from_world(std::move(*world));
}

FrameProducer FrameProducer::create_from_world(world::World world) {
  FrameProducer producer(std::move(world), view::View());
  producer.view_.apply_changes(producer.collect_changes(/*is_reset=*/true));
  return producer;
}

Bytes FrameProducer::save() const {
  Bytes checkpoint;
  ByteWriter writer(checkpoint);
  writer.write(world::kReplicaCheckpointVersion);
  writer.write_sized_bytes(view_.save_snapshot_without_extensions());
  world_.save(checkpoint);
  return checkpoint;
}

Result<FrameProducer> FrameProducer::load(ByteView checkpoint) {
  const auto parts = world::split_replica_checkpoint(checkpoint);
  TICKARENA_RETURN_IF_ERROR(parts);
  Result<view::View> view = view::View::load_snapshot(parts->view);
  TICKARENA_RETURN_IF_ERROR(view);
  Result<world::World> world = world::World::load(parts->world);
  TICKARENA_RETURN_IF_ERROR(world);
  if (view->get_header().tick != world->get_tick()) {
    return make_error(ErrorCode::kCorruptData, "the view has tick={}, but the world has tick={}",
                      view->get_header().tick, world->get_tick());
  }
  std::vector<view::Extension> extensions;
  describe_extensions(*world, /*is_complete=*/true, extensions);
  view->restore_extensions(extensions);
  return FrameProducer(std::move(*world), std::move(*view));
}

void FrameProducer::run_tick(std::span<const world::TickCommand> commands, Bytes& frame) {
  world_.run_tick(commands);
  encode_tick(frame);
}

void FrameProducer::prefetch(PrefetchStage stage) const {
  if (stage == PrefetchStage::kObject) {
    prefetch_object(this);
  } else {
    world_.prefetch(stage);
    view_.prefetch(stage);
  }
}

void FrameProducer::encode_tick(Bytes& frame) {
  view_.encode_frame(collect_changes(world_.get_events().is_reset), frame);
}

const view::TickChanges& FrameProducer::collect_changes(bool is_reset) const {
  // Scratch memory that thousands of replicas share, so that it stays in the cache.
  thread_local view::TickChanges changes;
  // add_poses() overwrites the poses, so they keep their size and are not initialized again.
  std::vector<view::PoseUpdate> poses = std::move(changes.poses);
  changes.clear();
  changes.poses = std::move(poses);
  const world::TickEvents& events = world_.get_events();
  changes.tick = world_.get_tick();
  changes.state_hash = world_.get_hash();
  changes.commands.command_count = events.command_count;
  for (const world::CommandResult& result : events.results) {
    changes.commands.results.push_back(
        {result.index, static_cast<uint8_t>(result.status), result.value});
  }
  changes.properties = describe_properties(world_);
  describe_extensions(world_, is_reset, changes.extensions);
  changes.is_reset = is_reset;
  if (is_reset) {
    add_all_objects(world_, changes);
  } else {
    add_changed_objects(world_, changes);
  }
  if (events.has_changes_after_step) {
    add_listed_poses(world_.get_engine(), world_.find_match()->state.moved_body_ids, changes);
  } else if (events.has_stepped) {
    add_poses(world_.get_engine(), changes);
  } else {
    changes.poses.clear();
  }
  return changes;
}

std::optional<std::string> FrameProducer::find_difference(const FrameProducer& other) const {
  std::optional<std::string> difference = world_.find_difference(other.world_);
  view_.visit_bodies([&](const view::Body& body, const view::Pose& pose) {
    if (!difference && other.view_.find_pose(body.id) != pose) {
      difference = fmt::format("body_id={}: encoder_pose differs", body.id);
    }
  });
  if (!difference && view_.save_snapshot() != other.view_.save_snapshot()) {
    difference = "encoder_state differs";
  }
  return difference;
}

}  // namespace tickarena
