#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "simulation/scene/templates.hpp"

namespace tickarena::scene {
namespace {

constexpr double kFieldPitch = 1.4;
/// With this jitter, neighbors on the field's grid clear a rover and barely reach each other.
constexpr double kFieldJitter = 0.1;
constexpr double kHalfExtentMin = 6;

uint32_t compute_square_side(double cell_count) {
  return std::max(1U, static_cast<uint32_t>(std::ceil(std::sqrt(cell_count))));
}

/// Returns the coordinate of cell `index` of `count` cells that are centered on the origin.
double locate_cell(uint32_t index, uint32_t count, double pitch) {
  return pitch * (index - (count - 1) / 2.0);
}

/// Distributes the rover starts evenly among the objects over `cells`.
void fill_cells(const std::vector<Point>& cells, SceneSize size, SceneBuilder& builder) {
  const uint64_t count = size.body_count + size.rover_count;
  for (uint64_t index = 0; index < count; ++index) {
    const Point cell = cells[index * cells.size() / count];
    if ((index * size.rover_count + count / 2) % count < size.rover_count) {
      builder.add_rover_start(cell, builder.draw_angle());
    } else {
      builder.add_random_object(cell, kFieldJitter, /*is_rotated=*/true);
    }
  }
  builder.shuffle_rover_starts();
}

void fill_square_floor(SceneSize size, double pitch, SceneBuilder& builder) {
  const uint32_t side = compute_square_side(size.body_count + size.rover_count);
  builder.make_top_down(std::max(kHalfExtentMin, pitch * side / 2 + 0.3));
  std::vector<Point> cells;
  cells.reserve(size_t{side} * side);
  for (uint32_t index = 0; index < side * side; ++index) {
    cells.push_back(
        {locate_cell(index % side, side, pitch), locate_cell(index / side, side, pitch)});
  }
  fill_cells(cells, size, builder);
}

void add_chain(Point first_position, uint32_t link_count, double link_pitch,
               SceneBuilder& builder) {
  BodyId previous_id;
  for (uint32_t index = 0; index < link_count; ++index) {
    const BodyId id = builder.add_body(make_box_shape(0.45 * link_pitch, 0.12),
                                       {first_position.x + link_pitch * index, first_position.y});
    if (index > 0) {
      builder.add_joint(physics::JointType::kRevolute, previous_id, {link_pitch / 2, 0}, id,
                        {-link_pitch / 2, 0});
    }
    previous_id = id;
  }
}

/// A room of a maze, and whether its sides toward higher x and y are open.
struct Room {
  bool is_visited = false;
  std::array<bool, 2> is_open{};
};

/// Carves a spanning tree by depth-first search, then opens further sides to create loops.
std::vector<Room> carve_maze(uint32_t side, Random& random) {
  std::vector<Room> rooms(size_t{side} * side);
  std::vector<uint32_t> path = {0};
  while (!path.empty()) {
    const uint32_t index = path.back();
    rooms[index].is_visited = true;
    std::vector<uint32_t> neighbors;
    for (const auto& [exists, neighbor] :
         {std::pair(index % side > 0, index - 1), std::pair(index % side + 1 < side, index + 1),
          std::pair(index >= side, index - side),
          std::pair(index / side + 1 < side, index + side)}) {
      if (exists && !rooms[neighbor].is_visited) {
        neighbors.push_back(neighbor);
      }
    }
    if (neighbors.empty()) {
      path.pop_back();
      continue;
    }
    const uint32_t next = neighbors[random.draw_below(neighbors.size())];
    rooms[std::min(index, next)].is_open[index / side == next / side ? 0 : 1] = true;
    path.push_back(next);
  }
  for (Room& room : rooms) {
    if (random.draw_below(5) == 0) {
      room.is_open[random.draw_below(2)] = true;
    }
  }
  return rooms;
}

}  // namespace

void generate_field(SceneSize size, SceneBuilder& builder) {
  fill_square_floor(size, kFieldPitch, builder);
}

void generate_empty(SceneSize size, SceneBuilder& builder) {
  fill_square_floor({.rover_count = size.rover_count}, 3, builder);
}

void generate_pile(SceneSize size, SceneBuilder& builder) {
  constexpr double kPitch = 0.85;
  constexpr double kRoverPitch = 1.4;
  const uint32_t column_count =
      std::max(12U, compute_square_side(1.62 * (size.body_count + size.rover_count)));
  const double half_width = kPitch * column_count / 2 + 1.75;
  const uint32_t row_count = (size.body_count + column_count - 1) / column_count;
  const auto rover_column_count = static_cast<uint32_t>(2 * half_width / kRoverPitch) - 1;
  const uint32_t rover_row_count = (size.rover_count + rover_column_count - 1) / rover_column_count;
  const double heap_top = 0.5 + kPitch * row_count + 1;
  builder.make_side_view(half_width, heap_top + kRoverPitch * rover_row_count + 4);
  builder.get_scene().rovers.area.minimum.y = physics::to_fixed(heap_top);
  for (uint32_t index = 0; index < size.body_count; ++index) {
    const uint32_t row = index / column_count;
    builder.add_random_object(
        {locate_cell(index % column_count, column_count, kPitch), 0.5 + kPitch * row}, 0.02,
        /*is_rotated=*/false);
  }
  for (uint32_t index = 0; index < rover_row_count * rover_column_count; ++index) {
    const uint32_t row = index / rover_column_count;
    if (index < world::kRoverCountMax) {
      builder.add_rover_start(
          {locate_cell(index % rover_column_count, rover_column_count, kRoverPitch),
           heap_top + kRoverPitch * row},
          0);
    }
  }
  builder.shuffle_rover_starts();
}

void generate_chains(SceneSize size, SceneBuilder& builder) {
  // Each cell of the grid holds one chain, with a lane for rovers above it.
  constexpr uint32_t kLinkCount = 10;
  constexpr double kLinkPitch = 0.6;
  constexpr uint32_t kStartsPerCell = 3;
  constexpr Point kCellSize{7.2, 2.4};
  const uint32_t chain_count = (size.body_count + kLinkCount - 1) / kLinkCount;
  const uint32_t cell_count =
      std::max({1U, chain_count, (size.rover_count + kStartsPerCell - 1) / kStartsPerCell});
  const uint32_t column_count = compute_square_side(cell_count * kCellSize.y / kCellSize.x);
  const uint32_t row_count = (cell_count + column_count - 1) / column_count;
  builder.make_top_down(std::max(
      {kHalfExtentMin, kCellSize.x * column_count / 2 + 0.5, kCellSize.y * row_count / 2 + 0.5}));
  const auto locate_center = [&](uint32_t cell) {
    return Point{locate_cell(cell % column_count, column_count, kCellSize.x),
                 locate_cell(cell / column_count, row_count, kCellSize.y)};
  };
  for (uint32_t chain = 0; chain < chain_count; ++chain) {
    const Point center = locate_center(chain * cell_count / chain_count);
    add_chain({center.x + locate_cell(0, kLinkCount, kLinkPitch), center.y - kCellSize.y / 4},
              std::min(kLinkCount, size.body_count - chain * kLinkCount), kLinkPitch, builder);
  }
  for (uint32_t rover = 0; rover < size.rover_count; ++rover) {
    const uint32_t slot = rover * cell_count * kStartsPerCell / size.rover_count;
    const Point center = locate_center(slot / kStartsPerCell);
    builder.add_rover_start({center.x + locate_cell(slot % kStartsPerCell, kStartsPerCell, 2.4),
                             center.y + kCellSize.y / 4},
                            builder.draw_angle());
  }
  builder.shuffle_rover_starts();
}

void generate_maze(SceneSize size, SceneBuilder& builder) {
  // Each room has four cells for objects and rovers.
  constexpr double kRoomSize = 3.2;
  constexpr double kWallHalfThickness = 0.1;
  const uint32_t side =
      std::max(6U, compute_square_side((size.body_count + size.rover_count) / 4.0));
  builder.make_top_down(kRoomSize * side / 2);
  const std::vector<Room> rooms = carve_maze(side, builder.get_random());
  constexpr double kHalfLength = kRoomSize / 2 + kWallHalfThickness;
  std::vector<Point> cells;
  for (uint32_t index = 0; index < rooms.size(); ++index) {
    const Point center{locate_cell(index % side, side, kRoomSize),
                       locate_cell(index / side, side, kRoomSize)};
    if (!rooms[index].is_open[0] && index % side + 1 < side) {
      builder.add_wall({center.x + kRoomSize / 2, center.y}, kWallHalfThickness, kHalfLength);
    }
    if (!rooms[index].is_open[1] && index / side + 1 < side) {
      builder.add_wall({center.x, center.y + kRoomSize / 2}, kHalfLength, kWallHalfThickness);
    }
    for (uint32_t cell = 0; cell < 4; ++cell) {
      cells.push_back({center.x + locate_cell(cell % 2, 2, kFieldPitch),
                       center.y + locate_cell(cell / 2, 2, kFieldPitch)});
    }
  }
  // Rovers start at the lower left corner of the maze, and objects fill the remaining cells.
  std::ranges::sort(
      cells, {}, [](Point cell) { return std::tuple(std::max(cell.x, cell.y), cell.y, cell.x); });
  for (uint32_t index = 0; index < size.rover_count; ++index) {
    builder.add_rover_start(cells[index], 0);
  }
  cells.erase(cells.begin(), cells.begin() + size.rover_count);
  fill_cells(cells, {.body_count = size.body_count, .rover_count = 0}, builder);
}

}  // namespace tickarena::scene
