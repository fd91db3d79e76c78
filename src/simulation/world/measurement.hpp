#pragma once

#include <array>
#include <string>
#include <string_view>

#include "simulation/world/world.hpp"

/// The exact state of a body in SI units, and its CSV format (docs/experiments.md). The command
/// line and the SDKs use this implementation; sdk/typescript/src/csv.ts repeats the CSV format.
namespace tickarena::world {

/// `time_s` is simulated time, which stands still in the ticks whose `is_paused` is 1.
inline constexpr auto kMeasurementColumns = std::to_array<std::string_view>(
    {"tick", "time_s", "body_id", "x_m", "y_m", "angle_rad", "velocity_x_m_per_s",
     "velocity_y_m_per_s", "angular_velocity_rad_per_s", "kinetic_energy_j", "potential_energy_j",
     "mass_kg", "owner_id", "is_paused"});

/// One value for each of kMeasurementColumns. An unknown one is NaN, and an empty field in CSV.
using Measurement = std::array<double, kMeasurementColumns.size()>;

/// Returns the seconds that the world has stepped. A fork continues the time of its origin.
[[nodiscard]] double get_simulated_time(const World& world);
[[nodiscard]] Measurement measure_body(const World& world, physics::BodyIndex index);

/// Both return one line with its CRLF. Each number is the shortest text that parses to its double.
[[nodiscard]] std::string format_csv_header();
[[nodiscard]] std::string format_csv_row(const Measurement& measurement, std::string_view body_name,
                                         std::string_view experiment_name,
                                         std::string_view owner_name);

}  // namespace tickarena::world
