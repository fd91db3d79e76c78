#include <utility>

#include "simulation/physics/engine.hpp"
#include "simulation/physics/state_fields.hpp"

namespace tickarena::physics {
namespace {

struct FieldList {
  template <typename Integer>
  void operator()(const char* name, Integer value) {
    fields.emplace_back(name, static_cast<int64_t>(value));
  }

  std::vector<std::pair<const char*, int64_t>> fields;
};

/// `list_fields(state, list)` lists the fields of one object.
template <typename Lister>
std::optional<std::string> compare_fields(const State& left, const State& right,
                                          const Lister& list_fields) {
  FieldList left_list;
  FieldList right_list;
  list_fields(left, left_list);
  list_fields(right, right_list);
  for (size_t index = 0; index < std::min(left_list.fields.size(), right_list.fields.size());
       ++index) {
    const auto [name, value] = left_list.fields[index];
    if (const int64_t other_value = right_list.fields[index].second; value != other_value) {
      return fmt::format("{} is {} and {}", name, value, other_value);
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_bodies(const State& left, const State& right) {
  for (BodyIndex index = 0; index < left.bodies.size(); ++index) {
    const auto difference =
        compare_fields(left, right, [index](const State& state, FieldList& list) {
          visit_body_constants(state, index, list);
          visit_body_variables(state, index, list);
          list("is_awake", state.awake_bodies.contains(index));
          list("next_in_island", state.properties[index].next_in_island);
          list("is_unpaired", state.unpaired_bodies.contains(index));
          list("is_vacated", state.vacated_indices.contains(index));
          list("is_soft", state.soft_bodies.contains(index));
          list("is_uncorrected", state.uncorrected_bodies.contains(index));
        });
    if (difference) {
      return fmt::format("body_id={}: {}", left.properties[index].id, *difference);
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_joints(const State& left, const State& right) {
  for (uint32_t index = 0; index < left.joints.size(); ++index) {
    const auto difference =
        compare_fields(left, right, [index](const State& state, FieldList& list) {
          visit_joint_constants(state.joints[index], list);
          visit_joint_variables(state.joints[index], list);
        });
    if (difference) {
      return fmt::format("joint_id={}: {}", left.joints[index].id, *difference);
    }
  }
  return std::nullopt;
}

std::optional<std::string> compare_pairs(const State& left, const State& right, uint32_t kind) {
  const std::vector<Pair>& pairs = left.pair_lists[kind].pairs;
  if (const size_t other_count = right.pair_lists[kind].pairs.size(); pairs.size() != other_count) {
    return fmt::format("pair_kind={}: pair_count is {} and {}", kind, pairs.size(), other_count);
  }
  for (size_t index = 0; index < pairs.size(); ++index) {
    const auto difference = compare_fields(left, right, [&](const State& state, FieldList& list) {
      const Pair& pair = state.pair_lists[kind].pairs[index];
      list("index_a", pair.index_a);
      list("index_b", pair.index_b);
      list("tangent_impulse", pair.tangent_impulse);
      list("first_normal_impulse", pair.normal_impulses[0]);
      list("second_normal_impulse", pair.normal_impulses[1]);
    });
    if (difference) {
      return fmt::format("contact of body_id={} and body_id={}: {}",
                         left.properties[pairs[index].index_a].id,
                         left.properties[pairs[index].index_b].id, *difference);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> Engine::find_difference(const Engine& other) const {
  const State& left = *state_;
  const State& right = *other.state_;
  if (left.version != right.version) {
    return fmt::format("engine_version is {} and {}", left.version, right.version);
  }
  // A differing body is the likely cause of any other difference. The engine fields include the
  // array sizes.
  auto difference =
      left.bodies.size() == right.bodies.size() ? compare_bodies(left, right) : std::nullopt;
  if (!difference) {
    difference = compare_fields(
        left, right, [](const State& state, FieldList& list) { visit_engine_fields(state, list); });
  }
  if (!difference) {
    difference = compare_joints(left, right);
  }
  for (uint32_t kind = 0; !difference && kind < kPairKindCount; ++kind) {
    difference = compare_pairs(left, right, kind);
  }
  return difference;
}

}  // namespace tickarena::physics
