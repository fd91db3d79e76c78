#include "simulation/world/rule_evaluator.hpp"

#include <algorithm>
#include <utility>

#include "simulation/formats/fixed_math.hpp"
#include "simulation/world/body_returner.hpp"
#include "simulation/world/match_controller.hpp"
#include "simulation/world/object_changes.hpp"
#include "simulation/world/zone_tracking.hpp"

namespace tickarena::world {
namespace {

class RuleEvaluator {
 public:
  RuleEvaluator(WorldState& state, TickEvents& events)
      : state_(state),
        events_(events),
        definition_(*state.scene->match),
        scoreboard_(state.match->scoreboard),
        controller_(state, events),
        clock_(controller_.get_clock()),
        crossings_(update_zones(state)) {}

  void evaluate_step() {
    for (uint32_t rule_index = 0; rule_index < definition_.rules.size(); ++rule_index) {
      evaluate_rule(rule_index);
    }
    // These come last, so that everything that happened in the step counts.
    if (returns_rovers_) {
      returner_.return_rovers();
    }
    if (ends_round_ || (has_stopped_player_ && controller_.has_too_few_players()) ||
        (state_.engine.get_version() >= 5 && controller_.has_only_inactive_players()) ||
        (definition_.duration_steps != 0 && clock_ >= definition_.duration_steps)) {
      controller_.end_round();
    }
  }

 private:
  /// What triggered a rule. Each field may be absent.
  struct Subject {
    BodyId body_id;
    match::Player* player = nullptr;
    match::TeamNumber team = 0;
  };

  void evaluate_rule(uint32_t rule_index) {
    using enum match::Trigger;
    const match::Rule& rule = definition_.rules[rule_index];
    if (is_zone_trigger(rule.trigger)) {
      for (const BodyId body_id : find_triggering_bodies(rule)) {
        fire_for_body(rule_index, body_id);
      }
    } else if (rule.trigger == kPlayerCounter) {
      for (match::Player& player : scoreboard_.players) {
        if (player.is_playing() && reaches_threshold({rule_index, player.id}, player.counters)) {
          fire_rule(rule_index, {.player = &player, .team = player.team});
        }
      }
    } else if (rule.trigger == kTeamCounter) {
      for (match::TeamNumber team = 1; team <= definition_.teams.size(); ++team) {
        if (reaches_threshold({rule_index, {}, team}, scoreboard_.team_counters[team - 1])) {
          fire_rule(rule_index, {.team = team});
        }
      }
    } else if (clock_ == rule.step_count) {
      fire_rule(rule_index, {});
    }
  }

  [[nodiscard]] std::vector<BodyId> find_triggering_bodies(const match::Rule& rule) const {
    std::vector<BodyId> body_ids;
    if (rule.trigger == match::Trigger::kStay) {
      for (const auto& [key, entry_clock] : state_.match->entry_clocks.get_entries()) {
        if (key.zone_index == rule.zone_index && clock_ != entry_clock &&
            (clock_ - entry_clock) % rule.step_count == 0) {
          body_ids.push_back(key.body_id);
        }
      }
      return body_ids;
    }
    for (const ZoneCrossing& crossing : crossings_) {
      const uint32_t zones =
          rule.trigger == match::Trigger::kEnter ? crossing.entered_zones : crossing.left_zones;
      if ((zones >> rule.zone_index & 1) != 0) {
        body_ids.push_back(crossing.body_id);
      }
    }
    return body_ids;
  }

  /// Returns true only the first time in a round.
  bool reaches_threshold(const RuleSubject& key, const match::Counters& counters) {
    const match::CounterValue& threshold = *definition_.rules[key.rule_index].counter;
    const int32_t counter = counters[threshold.counter_index];
    const bool counts_down = threshold.value < 0 && state_.engine.get_version() >= 5;
    if ((counts_down ? counter > threshold.value : counter < threshold.value) ||
        state_.match->firing_clocks.contains(key)) {
      return false;
    }
    state_.match->firing_clocks.assign(key, clock_);
    return true;
  }

  void fire_for_body(uint32_t rule_index, BodyId body_id) {
    const match::Rule& rule = definition_.rules[rule_index];
    // A body that an earlier rule removed has no selector.
    const TrackedBody body = state_.match->bodies.get_value(body_id);
    match::Player* player = scoreboard_.find_player(body.participant_id);
    if ((body.selector & rule.selector) == 0) {
      return;
    }
    if (player != nullptr && player->is_playing()) {
      if (!rule.counter || player->counters[rule.counter->counter_index] == rule.counter->value) {
        fire_rule(rule_index, {body_id, player, player->team});
      }
    } else if (!rule.counter && rule.selector != match::kRoverSelector) {
      fire_rule(rule_index, {body_id});
    }
  }

  void fire_rule(uint32_t rule_index, const Subject& subject) {
    const match::Rule& rule = definition_.rules[rule_index];
    if (rule.team != 0 && rule.team != subject.team) {
      return;
    }
    match::Event event{
        .index = rule_index,
        .team = subject.team,
        .participant_id = subject.player != nullptr ? subject.player->id : ParticipantId{}};
    for (const match::Action& action : rule.actions) {
      if (action.type <= match::ActionType::kSet) {
        change_counter(action, subject, event);
      } else {
        save_moved_bodies();
        run_action(action.type, subject);
      }
    }
    // The event would announce a score that nobody got.
    const bool lacks_player = state_.engine.get_version() >= 5 && subject.team == 0 &&
                              subject.player == nullptr &&
                              std::ranges::any_of(rule.actions, match::needs_subject);
    if (!rule.event_name.empty() && !lacks_player) {
      controller_.add_event(event);
    }
  }

  void change_counter(const match::Action& action, const Subject& subject, match::Event& event) {
    match::Player* player = action.team != 0 ? nullptr : subject.player;
    const match::TeamNumber team = action.team != 0 ? action.team : subject.team;
    if (player == nullptr && team == 0) {
      return;
    }
    const match::Counters& counters =
        player != nullptr ? player->counters : scoreboard_.team_counters[team - 1];
    const int64_t amount =
        int64_t{action.value} -
        (action.type == match::ActionType::kSet ? counters[action.counter_index] : 0);
    add_to_counter(scoreboard_, player, team, action.counter_index, amount);
    if (action.counter_index == 0 && (event.amount == 0 || event.team == team)) {
      event.team = team;
      event.amount = physics::clamp_magnitude(event.amount + amount, match::kCounterMagnitudeMax);
    }
  }

  void run_action(match::ActionType type, const Subject& subject) {
    using enum match::ActionType;
    const bool has_body = state_.match->bodies.contains(subject.body_id);
    returns_rovers_ |= type == kReturnRovers;
    ends_round_ |= type == kEndRound;
    if (type == kReturnBody && has_body) {
      returner_.return_body(subject.body_id);
    } else if (type == kRemoveBody && has_body) {
      remove_body(subject.body_id, state_, events_);
    } else if ((type == kFinish || type == kEliminate) && subject.player != nullptr &&
               subject.player->is_playing()) {
      controller_.stop_player(*subject.player, type == kFinish ? match::PlayerStatus::kFinished
                                                               : match::PlayerStatus::kEliminated);
      has_stopped_player_ = true;
    }
  }

  /// An action may change the engine, which invalidates its list.
  void save_moved_bodies() {
    if (!std::exchange(events_.has_changes_after_step, true)) {
      state_.match->moved_body_ids.clear();
      for (const physics::BodyIndex index : state_.engine.get_moved_bodies()) {
        state_.match->moved_body_ids.push_back(state_.engine.get_body_id(index));
      }
    }
  }

  WorldState& state_;
  TickEvents& events_;
  const match::Definition& definition_;
  match::Scoreboard& scoreboard_;
  MatchController controller_;
  BodyReturner returner_{state_, events_};
  uint32_t clock_;
  std::vector<ZoneCrossing> crossings_;
  bool returns_rovers_ = false;
  bool ends_round_ = false;
  bool has_stopped_player_ = false;
};

}  // namespace

void evaluate_rules(WorldState& state, TickEvents& events) {
  const match::RoundStatus& status = state.match->scoreboard.status;
  if (status.phase == match::Phase::kRunning) {
    RuleEvaluator(state, events).evaluate_step();
  } else if (status.phase == match::Phase::kCountdown &&
             state.engine.get_step_count() >= status.start_step) {
    MatchController(state, events).start_running();
  }
}

}  // namespace tickarena::world
