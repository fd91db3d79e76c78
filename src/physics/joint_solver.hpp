#pragma once

#include <span>
#include <vector>

#include "physics/contact_solver.hpp"
#include "physics/state.hpp"

namespace tickarena::physics {

/// One scalar constraint on the velocities of two bodies. All fields are in Q11.20 unless noted.
struct JointRow {
  enum class Kind : uint8_t { kRigid, kSpring, kMotor, kLimit };

  /// The Jacobian.
  Vector2 direction;
  int32_t arm_a = 0;
  int32_t arm_b = 0;
  /// The arms times each body's share.
  int32_t weighted_arm_a = 0;
  int32_t weighted_arm_b = 0;
  /// The position error; for a motor, the negated target velocity.
  int32_t error = 0;
  Kind kind = Kind::kRigid;
  /// Q23.40.
  int64_t inverse_mass = 0;
};

/// Solves the awake joints in order of index. Each joint's rows are made orthogonal to its rigid
/// rows, so one pass solves a single joint exactly, however long its levers are.
class JointSolver {
 public:
  /// Returns false if no joint is awake.
  bool prepare(State& state);

  /// Recomputes the rows from the bodies' present transforms.
  void update_rows(const State& state);

  /// Applies the part of the accumulated impulses that begin_substep() does not repeat: all of them
  /// in the first substep, and afterwards what the rotation of the rows has changed.
  void warm_start(std::span<SolverBody> bodies);

  void solve(std::span<SolverBody> bodies, SolverPass pass);

  /// A change in the relative linear velocity and in the spin of each body.
  struct Wrench {
    int64_t x = 0;
    int64_t y = 0;
    int64_t spin_a = 0;
    int64_t spin_b = 0;
  };

 private:
  struct Constraint {
    Joint* joint;
    uint32_t first_row_index;
    uint32_t row_count;
    Wrench pending_wrench;
  };

  std::vector<Constraint> constraints_;
  std::vector<JointRow> rows_;
};

}  // namespace tickarena::physics
