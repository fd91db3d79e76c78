#include "determinism/frozen_budget_runs.hpp"

#include <tuple>

#include "base/random.hpp"
#include "simulation/frozen/formats/fixed_math.hpp"

namespace tickarena::frozen::physics {
namespace {

constexpr Settings kSideView{.gravity = to_fixed(0, -10)};
constexpr Settings kTopDown{.linear_damping = to_fixed(2), .angular_damping = to_fixed(2)};

/// Returns id 0 if the engine refuses the body.
BodyId add_body(Engine& engine, const BodyDefinition& body) {
  return engine.create_body(body).value_or(BodyId{});
}

/// Adds copies of `body`, which is the lower left one. Each velocity component varies by up to
/// `speed_spread`.
void add_grid(Engine& engine, const BodyDefinition& body, int column_count, int row_count,
              Vector2 spacing, Fixed speed_spread = 0) {
  Random random(engine.get_body_index_limit());
  const auto draw_speed = [&] {
    return static_cast<Fixed>(random.draw_between(-speed_spread, speed_spread));
  };
  for (int index = 0; index < column_count * row_count; ++index) {
    BodyDefinition copy = body;
    copy.position =
        body.position + Vector2{index % column_count * spacing.x, index / column_count * spacing.y};
    copy.velocity = body.velocity + Vector2{draw_speed(), draw_speed()};
    add_body(engine, copy);
  }
}

/// Exceeds the limits on stacked bodies, pairs and their search.
void add_overlapping_crowd(Engine& engine) {
  add_grid(engine, {.type = BodyType::kStatic, .shape = make_circle(to_fixed(0.05))}, 25, 25,
           to_fixed(0.16, 0.16));
  add_grid(engine, {.shape = make_circle(to_fixed(0.45))}, 40, 40, to_fixed(0.1, 0.1));
}

/// Exceeds the limit on swept contacts.
void add_spinning_gas(Engine& engine) {
  add_grid(engine,
           {.shape = make_box(to_fixed(0.15), to_fixed(0.1)),
            .angular_velocity = to_fixed(40),
            .restitution = to_fixed(0.8)},
           30, 30, to_fixed(0.4, 0.4), to_fixed(30));
}

/// Exceeds the limits on the search for static bodies on a path, and on the tiles of a seam.
void add_bullets_among_tiles(Engine& engine) {
  const BodyDefinition tile{.type = BodyType::kStatic,
                            .shape = make_box(to_fixed(0.05), to_fixed(0.05))};
  add_grid(engine, tile, 100, 16, to_fixed(0.03, 0.03));
  add_grid(engine,
           {.shape = make_circle(to_fixed(0.05)),
            .position = to_fixed(0, -0.2),
            .velocity = to_fixed(55, 55)},
           70, 4, to_fixed(0.025, 0.025));
  BodyDefinition floor_tile = tile;
  floor_tile.position = to_fixed(20, 0);
  add_grid(engine, floor_tile, 120, 1, {2 * tile.shape.half_extents.x, 0});
  add_body(engine, {.shape = make_box(to_fixed(4), to_fixed(0.1)),
                    .position = to_fixed(25, 0.149),
                    .velocity = to_fixed(3, 0)});
}

/// Exhausts the budgets for impacts and refreshed contacts, in small and in large islands.
void add_colliding_clusters(Engine& engine) {
  for (int index = 0; index < 40; ++index) {
    const int side_count = index % 10 == 0 ? 9 : 4;
    add_grid(engine,
             {.shape = make_box(to_fixed(0.1), to_fixed(0.1)),
              .position = {index * to_fixed(10), 0},
              .restitution = to_fixed(0.5)},
             side_count, side_count, to_fixed(0.21, 0.21), to_fixed(8));
  }
}

/// Exhausts the budget for stiff contacts. A ball strikes the smallest wall.
void add_struck_walls(Engine& engine) {
  add_body(engine, {BodyType::kStatic, make_box(to_fixed(100), kFixedOne), to_fixed(0, -1)});
  Fixed x = to_fixed(-90);
  for (const int column_count : {120, 40, 6}) {
    add_grid(engine, {.shape = make_circle(to_fixed(0.125)), .position = {x, to_fixed(0.125)}},
             column_count, 10, to_fixed(0.25, 0.25));
    x += (column_count + 8) * to_fixed(0.25);
  }
  add_body(engine, {.shape = make_circle(to_fixed(0.3)),
                    .position = {x - to_fixed(1.7), kFixedOne},
                    .velocity = to_fixed(-10, 0),
                    .restitution = to_fixed(0.8)});
}

/// Exhausts the rows for exact contacts.
void add_rocking_planks(Engine& engine) {
  add_grid(engine, {BodyType::kStatic, make_circle(to_fixed(0.5))}, 100, 6, to_fixed(2, 5));
  add_grid(engine,
           {.shape = make_box(to_fixed(0.9), to_fixed(0.06)),
            .position = to_fixed(0, 0.56),
            .angular_velocity = to_fixed(0.1)},
           100, 6, to_fixed(2, 5));
}

/// Exhausts the rows for single contacts.
void add_gliders(Engine& engine) {
  add_body(engine, {BodyType::kStatic, make_box(to_fixed(250), kFixedOne), to_fixed(0, -1)});
  add_grid(engine,
           {.shape = make_box(to_fixed(0.1), to_fixed(0.1)),
            .position = to_fixed(0, 0.1),
            .velocity = to_fixed(1, 0)},
           200, 1, to_fixed(0.5, 0));
}

/// Adds links from a static pivot at `origin` to a heavy, fast ball. The first joint has a motor.
void add_chain(Engine& engine, Vector2 origin, int link_count, JointType type) {
  constexpr Vector2 kHalfLink = to_fixed(0.25, 0);
  BodyId previous_id = add_body(engine, {BodyType::kStatic, make_circle(to_fixed(0.1)), origin});
  for (int index = 1; index <= link_count; ++index) {
    const bool is_last = index == link_count;
    const BodyId body_id =
        add_body(engine, {.shape = make_circle(to_fixed(0.1)),
                          .position = origin + Vector2{2 * index * kHalfLink.x, 0},
                          .velocity = {0, is_last ? to_fixed(-40) : 0},
                          .density = is_last ? kDensityMax : kFixedOne});
    std::ignore = engine.create_joint({.type = index == 1 ? JointType::kRevolute : type,
                                       .body_a = std::exchange(previous_id, body_id),
                                       .body_b = body_id,
                                       .anchor_a = kHalfLink,
                                       .anchor_b = -kHalfLink,
                                       .motor_force_max = index == 1 ? kForceOne : 0});
  }
}

/// Exhausts the rows and the shared budgets of mechanisms.
void add_whipped_chains(Engine& engine) {
  for (int index = 0; index < 30; ++index) {
    add_chain(engine, {0, index * to_fixed(10)}, index == 0 ? 40 : 20, JointType::kRevolute);
  }
}

/// Exhausts the budget of one mechanism.
void add_whipped_chain(Engine& engine) {
  add_chain(engine, {}, 8, JointType::kRevolute);
}

/// Exceeds the size of a mechanism and of a block of joints.
void add_welded_beam(Engine& engine) {
  add_chain(engine, {}, 400, JointType::kWeld);
}

/// Exceeds the rows of a direct solution of one impact.
void add_struck_beam(Engine& engine) {
  add_welded_beam(engine);
  add_body(engine, {.shape = make_circle(to_fixed(0.2)),
                    .position = to_fixed(100, 0.32),
                    .velocity = to_fixed(0, -10),
                    .density = kDensityMax,
                    .restitution = to_fixed(0.8)});
}

/// Exhausts the budgets of a factorization and of a block of joints: 16 welds on one body give a
/// dense matrix.
void add_welded_stars(Engine& engine) {
  for (int star_index = 0; star_index < 30; ++star_index) {
    const Vector2 center{star_index * to_fixed(10), 0};
    const Shape ball = make_circle(to_fixed(0.1));
    const BodyId hub_id =
        add_body(engine, {.shape = ball, .position = center, .angular_velocity = to_fixed(20)});
    for (uint32_t index = 0; index < kJointsPerBodyMax; ++index) {
      const Vector2 offset = rotate({kFixedOne, 0}, compute_rotation(index * (kQuarterTurn / 4)));
      std::ignore = engine.create_joint(
          {.type = JointType::kWeld,
           .body_a = hub_id,
           .body_b = add_body(engine, {.shape = ball, .position = center + offset}),
           .anchor_a = offset});
    }
  }
}

/// Exceeds the limit on imminent impacts: each gap closes just after the first substep.
void add_cradles(Engine& engine) {
  BodyDefinition ball{.shape = make_circle(to_fixed(0.125)), .restitution = kFixedOne};
  add_grid(engine, ball, 1, 1200, to_fixed(0, 0.375));
  ball.position.x = to_fixed(-0.26294);
  ball.velocity.x = to_fixed(3);
  add_grid(engine, ball, 1, 1200, to_fixed(0, 0.375));
  ball.position.x -= to_fixed(0.25);
  ball.velocity.x = to_fixed(6);
  add_grid(engine, ball, 1, 30, to_fixed(0, 15));
}

/// Exhausts the rows for contacts of uneven masses.
void add_loaded_crates(Engine& engine) {
  add_gliders(engine);
  add_grid(engine,
           {.shape = make_box(to_fixed(0.1), to_fixed(0.1)),
            .position = to_fixed(0, 0.3),
            .density = kDensityMax},
           200, 1, to_fixed(0.5, 0));
}

/// Reaches the maximum budget of a mechanism without joints.
void add_tall_column(Engine& engine) {
  add_body(engine, {BodyType::kStatic, make_box(kFixedOne, kFixedOne), to_fixed(0, -1)});
  add_grid(engine,
           {.shape = make_box(to_fixed(0.5), to_fixed(0.125)), .position = to_fixed(0, 0.125)}, 1,
           300, to_fixed(0, 0.25));
}

/// Exhausts the search for the pairs of a body that an impact has sped up.
void add_bullets_before_crowd(Engine& engine) {
  BodyDefinition ball{.shape = make_circle(to_fixed(0.05)), .restitution = kFixedOne};
  add_grid(engine, {BodyType::kStatic, ball.shape, to_fixed(0.4, 0)}, 10, 200,
           to_fixed(0.04, 0.02));
  add_grid(engine, ball, 1, 30, to_fixed(0, 0.125));
  ball.position.x = to_fixed(-0.11);
  ball.velocity.x = to_fixed(55);
  add_grid(engine, ball, 1, 30, to_fixed(0, 0.125));
}

constexpr auto kBudgetRuns = std::to_array<BudgetRun>({
    {"overlapping_crowd",
     {},
     add_overlapping_crowd,
     2,
     {0x48e0ab7f0c2f382c, 0x5e3979eae94edf7c, 0x12d8e627ea24dfb4}},
    {"spinning_gas",
     {},
     add_spinning_gas,
     2,
     {0x7d55a99348886648, 0x107022aaa6988551, 0x6e9e7fd9eefbc09c}},
    {"bullets_among_tiles",
     kSideView,
     add_bullets_among_tiles,
     3,
     {0x8c001436bcfecdc2, 0xe39302f9841702eb, 0x9c11e145131a1bbc}},
    {"falling_clusters",
     kSideView,
     add_colliding_clusters,
     3,
     {0x39a0260ee2ed900f, 0x0ac43226ab09d8ce, 0x2b6abda500391e16}},
    {"damped_clusters",
     kTopDown,
     add_colliding_clusters,
     3,
     {0xc79337c26854763a, 0xb8c94562eb9229cc, 0x1dc58af6f5c44b43}},
    {"struck_walls",
     kSideView,
     add_struck_walls,
     3,
     {0xb097355ed2bbe6d6, 0xe9a045dedfc90b56, 0xdf0f9d1ae203170c}},
    {"rocking_planks",
     kSideView,
     add_rocking_planks,
     3,
     {0x9e26702dda8897da, 0x63b885f4eedc4df8, 0xf7e30f5cb5c907ca}},
    {"gliders",
     kSideView,
     add_gliders,
     3,
     {0x4e0c28aa8cbf9ba6, 0xc518bcb225b4afc2, 0x518fa4c5c60e026b}},
    {"whipped_chains",
     kSideView,
     add_whipped_chains,
     3,
     {0xc04a18c68069f126, 0x944e13afc2ada2cb, 0x08e0a84a2787b7d9}},
    {"whipped_chain",
     kSideView,
     add_whipped_chain,
     20,
     {0xfe8b6413c2382afd, 0xa2f29125b20e3cd4, 0x0b803f959609196e}},
    {"welded_beam",
     kSideView,
     add_welded_beam,
     3,
     {0xdefa094cc9388375, 0x9d6ad1c9673e4fae, 0x1c658e00a85f5570}},
    {"struck_beam",
     {},
     add_struck_beam,
     2,
     {0xcf0df34aa37fc031, 0xfad678586923b60b, 0x334cd265a32f7ba9}},
    {"welded_stars",
     {},
     add_welded_stars,
     2,
     {0xd667486fb88bc5ca, 0xca4f9070a307c6f9, 0xe2949ced692b63da}},
    {"cradles", {}, add_cradles, 2, {0xec4cbe498774c3f3, 0x429e7f20bab6ec2e, 0x300f9ee4285a1c4f}},
    {"loaded_crates",
     kSideView,
     add_loaded_crates,
     2,
     {0xb22cb7913ed1ac9e, 0xa6d4fc8a517cd51e, 0x798c5d9a465dd0d1}},
    {"tall_column",
     kSideView,
     add_tall_column,
     2,
     {0xfb6c168b0b73cf70, 0xdbacfd05bc96b496, 0x0f45582849670488}},
    {"bullets_before_crowd",
     {},
     add_bullets_before_crowd,
     2,
     {0xa1cc2f9d7788bd11, 0x111d18eebe1a4103, 0x3a53dcbcf95dc8b4}},
});

}  // namespace

std::span<const BudgetRun> get_budget_runs() {
  return kBudgetRuns;
}

uint64_t compute_budget_run_hash(const BudgetRun& run, EngineVersion version) {
  Engine engine(run.settings, version);
  run.populate_engine(engine);
  uint64_t hash = engine.find_joint({1}) ? engine.estimate_motor_acceleration({1}) : 0;
  for (uint32_t step = 0; step < run.step_count; ++step) {
    engine.step();
    hash = mix_bits(hash + engine.compute_hash());
  }
  return hash;
}

}  // namespace tickarena::frozen::physics
