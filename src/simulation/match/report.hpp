#pragma once

#include <map>
#include <span>
#include <string>

#include "simulation/match/scoreboard.hpp"

/// The ranking of a round, and the JSON and CSV forms of a match (docs/matches.md). The gateway,
/// the command line and both SDKs use this implementation. Arguments must be valid.
namespace tickarena::match {

using ParticipantNames = std::map<ParticipantId, std::string>;

[[nodiscard]] std::string format_definition(const Definition& definition);
/// Omits the clock, so the result changes only with `scoreboard`.
[[nodiscard]] std::string format_scoreboard(const Definition& definition,
                                            const Scoreboard& scoreboard);
[[nodiscard]] std::string format_clock(const Definition& definition, const Scoreboard& scoreboard,
                                       uint64_t step_count);
/// `tick` is null in the result if absent.
[[nodiscard]] std::string format_event(const Definition& definition, const Event& event,
                                       std::optional<Tick> tick = {});

struct ProgramRun {
  uint32_t program_id = 0;
  uint32_t version = 0;
  std::string name;
};

/// How a player's client says that it steered. It is not part of the world.
struct RoundInput {
  std::vector<ProgramRun> runs;
  bool uses_keys = false;
};

/// By round and participant.
using RoundInputs = std::map<std::pair<uint32_t, ParticipantId>, RoundInput>;

struct Results {
  Definition definition;
  /// The tick after which the results were taken, and the world's step count then.
  Tick tick;
  uint64_t step_count = 0;
  /// Running or finished, in ascending order.
  std::vector<Scoreboard> rounds;
  /// Only a cluster has them. Without them, results omit their fields and columns.
  std::optional<RoundInputs> inputs;
};

[[nodiscard]] std::string format_results_json(const Results& results,
                                              const ParticipantNames& names);
/// One line for each team and player of each round.
[[nodiscard]] std::string format_results_csv(const Results& results, const ParticipantNames& names);

}  // namespace tickarena::match
