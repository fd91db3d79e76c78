#include "simulation/scene/rule_checks.hpp"

#include <algorithm>

namespace tickarena::scene {
namespace {

constexpr std::string_view kPlayerExplanation =
    "a body's player is whoever last gripped it, and no gripper can hold this one in a round";

template <typename Predicate>
bool has_selected_body(const world::Scene& scene, const match::Rule& rule, Predicate predicate) {
  return std::ranges::any_of(scene.match->tagged_bodies, [&](const match::TaggedBody& body) {
    return (body.tags & rule.selector) != 0 && predicate(body);
  });
}

bool selects_tag(const match::Rule& rule) {
  return is_zone_trigger(rule.trigger) && rule.selector != match::kRoverSelector;
}

bool can_have_subject(const world::Scene& scene, const match::Rule& rule) {
  const match::Definition& definition = *scene.match;
  const bool can_grip = definition.get_permissions(match::Phase::kCountdown).can_grip ||
                        definition.get_permissions(match::Phase::kRunning).can_grip;
  return !selects_tag(rule) || (can_grip && has_selected_body(scene, rule, [&](const auto& body) {
                                  return (body.tags & definition.gripper_selector) != 0;
                                }));
}

}  // namespace

Result<void> check_trigger(const world::Scene& scene, const match::Rule& rule) {
  const match::Definition& definition = *scene.match;
  const auto fail = [](std::string_view reason) {
    return make_error(ErrorCode::kInvalidArgument, "the rule would never fire: {}", reason);
  };
  if (selects_tag(rule) && !has_selected_body(scene, rule, [&](const auto& body) {
        return rule.trigger == match::Trigger::kStay ||
               scene.bodies[body.index].type != physics::BodyType::kStatic;
      })) {
    return fail("no body with its tag can move");
  }
  if ((rule.counter || rule.team != 0) && !can_have_subject(scene, rule)) {
    return fail(fmt::format("its team or value needs a player; {}", kPlayerExplanation));
  }
  if (rule.trigger == match::Trigger::kTeamCounter && definition.teams.empty()) {
    return fail("the match has no teams");
  }
  if (definition.duration_steps != 0 && rule.step_count > definition.duration_steps) {
    return fail("time_s exceeds duration_s");
  }
  if (!is_zone_trigger(rule.trigger) && rule.counter && rule.counter->value == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "value=0 would fire in the first step, since every counter starts at 0");
  }
  return {};
}

Result<void> check_action(const world::Scene& scene, const match::Rule& rule,
                          const match::Action& action) {
  if (needs_subject(action) && !can_have_subject(scene, rule)) {
    return make_error(ErrorCode::kInvalidArgument, "type=\"{}\" needs a player{}; {}",
                      match::kActionNames[static_cast<size_t>(action.type)],
                      action.type <= match::ActionType::kSet ? " or a team" : "",
                      kPlayerExplanation);
  }
  return {};
}

}  // namespace tickarena::scene
