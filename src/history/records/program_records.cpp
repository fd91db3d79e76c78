#include "history/records/program_records.hpp"

#include <algorithm>

#include "history/records/history_chunk.hpp"
#include "history/records/program_store.hpp"

namespace tickarena {
namespace {

/// Entries up to format 3 keep this many runs of a round, and drop rounds in the order of reports.
constexpr int kFormat3RunCountMax = 4;

/// Returns 0 if `subject` has not joined.
uint32_t find_program_owner_id(const pb::ArenaRecord& arena, const std::string& subject) {
  const auto& participants = arena.participants();
  const auto entry = std::ranges::find(participants, subject, &pb::ParticipantRecord::subject);
  return entry == participants.end() ? 0 : static_cast<uint32_t>(entry - participants.begin()) + 1;
}

template <typename Owner>
auto find_program(Owner& programs, uint32_t program_id) {
  return std::ranges::find(programs, program_id, &pb::Program::program_id);
}

tl::unexpected<Error> make_program_not_found_error(uint32_t program_id) {
  return make_error(ErrorCode::kNotFound, "the caller has no program with program_id={}",
                    program_id);
}

const pb::ProgramVersion& get_newest_version(const pb::Program& program) {
  return *program.versions().rbegin();
}

/// Adds `program` with only `version`, without the frame.
void add_program_summary(const pb::Program& program, const pb::ProgramVersion& version,
                         pb::ParticipantPrograms& owner) {
  pb::Program& summary = *owner.add_programs();
  summary.set_program_id(program.program_id());
  summary.set_name(program.name());
  summary.set_language(program.language());
  pb::ProgramVersion& listed_version = *summary.add_versions();
  listed_version.set_version(version.version());
  listed_version.set_saved_at_unix_s(version.saved_at_unix_s());
}

/// Returns the stored version of `program` that `request` repeats, or null.
const pb::ProgramVersion* find_repeated_save(const pb::Program& program, const pb::Program& request,
                                             uint64_t base_revision) {
  const bool is_creation = request.program_id() == 0;
  if (is_creation && program.language() != request.language()) {
    return nullptr;
  }
  const pb::ProgramVersion& requested = request.versions(0);
  // Later versions may have followed the one that the first copy saved.
  for (const pb::ProgramVersion& version : program.versions()) {
    if (version.version() == requested.version() + 1 && version.frame() == requested.frame() &&
        (!is_creation || version.revision() > base_revision)) {
      return &version;
    }
  }
  const pb::ProgramVersion& newest = get_newest_version(program);
  return newest.frame() == requested.frame() ? &newest : nullptr;
}

/// Returns the id of the program in `owner`, and adds its summary to `result`.
Result<uint32_t> save_program(const pb::ArenaRecord& arena, const pb::Program& request,
                              uint64_t base_revision, pb::ParticipantPrograms& owner,
                              pb::ParticipantPrograms& result) {
  if (request.versions_size() != 1) {
    return make_error(ErrorCode::kMalformed, "a save needs exactly one version");
  }
  auto& programs = *owner.mutable_programs();
  auto program = request.program_id() != 0
                     ? find_program(programs, request.program_id())
                     : std::ranges::find(programs, request.name(), &pb::Program::name);
  pb::ProgramVersion version = request.versions(0);
  if (program != programs.end()) {
    const pb::ProgramVersion& newest = get_newest_version(*program);
    if (const auto* saved = find_repeated_save(*program, request, base_revision)) {
      add_program_summary(*program, *saved, result);
      return program->program_id();
    }
    if (request.program_id() == 0) {
      return make_error(ErrorCode::kConflict, "another program has name={}", request.name());
    }
    if (newest.version() != version.version()) {
      return make_error(ErrorCode::kConflict,
                        "program_id={} has version={}, which is not base_version={}",
                        program->program_id(), newest.version(), version.version());
    }
  } else if (request.program_id() != 0) {
    return make_program_not_found_error(request.program_id());
  } else if (owner.deletion_revision() > base_revision) {
    // A delayed copy of a creation must not undo the deletion of its program.
    return make_error(ErrorCode::kConflict, "a program was deleted meanwhile; repeat the request");
  } else if (programs.size() >= kProgramCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "participant_id={} has the maximum of {} programs; delete one of them",
                      owner.participant_id(), kProgramCountMax);
  } else {
    *programs.Add() = request;
    program = programs.end() - 1;
    program->set_program_id(arena.programs().last_program_id() + 1);
    program->clear_versions();
    version.set_version(0);
  }
  version.set_version(version.version() + 1);
  version.set_revision(get_revision(arena));
  add_program_summary(*program, version, result);
  *program->add_versions() = std::move(version);
  if (program->versions_size() > kProgramVersionCountMax) {
    drop_old_versions(owner, /*byte_count=*/1, program->program_id());
  }
  return program->program_id();
}

Result<void> add_run(const pb::ParticipantPrograms& owner, const pb::ProgramRun& run,
                     bool has_format_3_rules, pb::RoundInput& input) {
  const auto program = find_program(owner.programs(), run.program_id());
  // A full arena may drop a version's source before its report arrives.
  if (program == owner.programs().end() || run.version() > get_newest_version(*program).version() ||
      (has_format_3_rules &&
       std::ranges::count(program->versions(), run.version(), &pb::ProgramVersion::version) == 0)) {
    return make_error(ErrorCode::kNotFound, "the caller has no program_id={} with version={}",
                      run.program_id(), run.version());
  }
  auto& runs = *input.mutable_runs();
  const auto is_repetition = [&](const pb::ProgramRun& other) {
    return other.program_id() == run.program_id() && other.version() == run.version();
  };
  if (std::ranges::none_of(runs, is_repetition)) {
    const bool stores_name =
        has_format_3_rules ||
        std::ranges::count(runs, run.program_id(), &pb::ProgramRun::program_id) == 0;
    (*runs.Add() = run).set_name(stores_name ? program->name() : "");
  }
  if (has_format_3_rules) {
    runs.DeleteSubrange(0, std::max(0, runs.size() - kFormat3RunCountMax));
  }
  return {};
}

Result<void> add_round_input(const pb::RoundInput& report, ProgramRules rules,
                             pb::ParticipantPrograms& owner) {
  const bool has_format_3_rules = rules == ProgramRules::kFormat3;
  auto& rounds = *owner.mutable_rounds();
  const auto entry = std::ranges::find(rounds, report.round(), &pb::RoundInput::round);
  if (!has_format_3_rules && entry == rounds.end() && rounds.size() >= kRoundInputCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "participant_id={} has reported the maximum of {} recent or future rounds",
                      owner.participant_id(), kRoundInputCountMax);
  }
  pb::RoundInput& input = entry != rounds.end() ? *entry : *rounds.Add();
  input.set_round(report.round());
  input.set_uses_keys(input.uses_keys() || report.uses_keys());
  for (const pb::ProgramRun& run : report.runs()) {
    TICKARENA_RETURN_IF_ERROR(add_run(owner, run, has_format_3_rules, input));
  }
  if (has_format_3_rules) {
    rounds.DeleteSubrange(0, std::max<int>(0, rounds.size() - int{kRetainedRoundCount}));
  }
  if (rules == ProgramRules::kReserves && measure_inputs(owner) > kInputBytesMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the inputs of participant_id={} would exceed {} bytes",
                      owner.participant_id(), kInputBytesMax);
  }
  return {};
}

/// Returns the entry at `index`, if any, without the inputs up to `expired_round`.
pb::ParticipantPrograms read_entry(const pb::ProgramStore& store, std::optional<int> index,
                                   uint32_t expired_round) {
  pb::ParticipantPrograms owner =
      parse_participant_programs(index ? ByteView(store.participants(*index)) : "");
  auto& rounds = *owner.mutable_rounds();
  const auto is_expired = [&](const pb::RoundInput& input) {
    return input.round() <= expired_round;
  };
  if (expired_round != 0) {
    rounds.erase(std::remove_if(rounds.begin(), rounds.end(), is_expired), rounds.end());
  }
  return owner;
}

Result<void> delete_program(pb::ArenaRecord& arena, ProgramEvictor& evictor,
                            const pb::ProgramChange& change, uint32_t expired_round) {
  const uint32_t program_id = change.deleted_program_id();
  const std::optional<int> index = find_program_entry(arena.programs(), program_id);
  if (!index) {
    // A repeated deletion succeeds.
    return program_id != 0 && program_id <= arena.programs().last_program_id()
               ? Result<void>()
               : make_program_not_found_error(program_id);
  }
  pb::ParticipantPrograms owner = read_entry(arena.programs(), index, expired_round);
  const auto program = find_program(owner.programs(), program_id);
  if (program == owner.programs().end() ||
      (!change.is_teacher() &&
       owner.participant_id() != find_program_owner_id(arena, change.subject()))) {
    return make_program_not_found_error(program_id);
  }
  const auto has_run = [&](const pb::RoundInput& input) {
    return std::ranges::count(input.runs(), program_id, &pb::ProgramRun::program_id) != 0;
  };
  if (!change.is_teacher() && std::ranges::any_of(owner.rounds(), has_run)) {
    return make_error(ErrorCode::kConflict,
                      "program_id={} ran in a round, so only a teacher can delete it", program_id);
  }
  owner.mutable_programs()->erase(program);
  owner.set_deletion_revision(get_revision(arena));
  evictor.write_entry(*arena.mutable_programs(), *index, owner);
  return {};
}

/// Applies a save or a report.
Result<pb::ProgramStore> change_own_entry(pb::ArenaRecord& arena, ProgramEvictor& evictor,
                                          const pb::AccessChange& access_change,
                                          uint32_t expired_round, ProgramRules rules) {
  const pb::ProgramChange& change = access_change.program_change();
  const uint32_t owner_id = find_program_owner_id(arena, change.subject());
  if (owner_id == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "only a participant who has joined arena_id={} can have programs in it",
                      arena.arena_id());
  }
  pb::ParticipantPrograms owner = read_entry(
      arena.programs(), find_participant_entry(arena.programs(), owner_id), expired_round);
  owner.set_participant_id(owner_id);
  pb::ProgramStore result;
  uint32_t program_id = 0;
  if (change.has_saved_program()) {
    pb::ParticipantPrograms summary;
    summary.set_participant_id(owner_id);
    const Result<uint32_t> saved_id =
        save_program(arena, change.saved_program(), access_change.base_revision(), owner, summary);
    TICKARENA_RETURN_IF_ERROR(saved_id);
    program_id = *saved_id;
    result.add_participants(summary.SerializeAsString());
  } else {
    TICKARENA_RETURN_IF_ERROR(add_round_input(change.round_input(), rules, owner));
  }
  TICKARENA_RETURN_IF_ERROR(evictor.store_owner(arena, std::move(owner), rules));
  pb::ProgramStore& store = *arena.mutable_programs();
  store.set_last_program_id(std::max(store.last_program_id(), program_id));
  return result;
}

/// Returns the inputs of `owner` and each program's newest version.
pb::ParticipantPrograms list_entry(pb::ParticipantPrograms owner) {
  pb::ParticipantPrograms listed;
  listed.set_participant_id(owner.participant_id());
  listed.mutable_rounds()->Swap(owner.mutable_rounds());
  for (const pb::Program& program : owner.programs()) {
    add_program_summary(program, get_newest_version(program), listed);
  }
  return listed;
}

/// Returns the program that `query` names, with the frame of one version.
Result<pb::ParticipantPrograms> read_program(const pb::ParticipantPrograms& owner,
                                             const pb::ProgramQuery& query) {
  const auto program = find_program(owner.programs(), query.program_id());
  if (program == owner.programs().end()) {
    return make_program_not_found_error(query.program_id());
  }
  const uint32_t number =
      query.version() != 0 ? query.version() : get_newest_version(*program).version();
  if (std::ranges::count(program->versions(), number, &pb::ProgramVersion::version) == 0) {
    return make_error(ErrorCode::kNotFound, "program_id={} does not have version={}",
                      query.program_id(), number);
  }
  pb::ParticipantPrograms listed;
  listed.set_participant_id(owner.participant_id());
  for (pb::ProgramVersion& version : *(*listed.add_programs() = *program).mutable_versions()) {
    if (version.version() != number) {
      version.clear_frame();
    }
  }
  return listed;
}

}  // namespace

Result<pb::ProgramStore> change_programs(pb::ArenaRecord& arena, ProgramEvictor& evictor,
                                         const pb::AccessChange& change, uint32_t entry_version) {
  ProgramRules rules = ProgramRules::kFormat3;
  if (entry_version > 3) {
    rules =
        change.program_change().has_reserves() ? ProgramRules::kReserves : ProgramRules::kFormat4;
  }
  const uint32_t played_round_count = change.program_change().played_round_count();
  const uint32_t expired_round =
      rules == ProgramRules::kFormat3
          ? 0
          : std::max(arena.programs().expired_round(),
                     played_round_count - std::min(played_round_count, kRetainedRoundCount));
  Result<pb::ProgramStore> result =
      change.program_change().has_deleted_program_id()
          ? delete_program(arena, evictor, change.program_change(), expired_round).map([] {
              return pb::ProgramStore();
            })
          : change_own_entry(arena, evictor, change, expired_round, rules);
  if (result && expired_round != 0) {
    arena.mutable_programs()->set_expired_round(expired_round);
  }
  return result;
}

pb::ProgramStore select_program_entries(const pb::ArenaRecord& arena,
                                        const pb::ProgramQuery& query) {
  const pb::ProgramStore& store = arena.programs();
  if (query.is_teacher() && query.program_id() == 0) {
    return store;
  }
  pb::ProgramStore selection;
  if (const std::optional<int> index =
          query.is_teacher()
              ? find_program_entry(store, query.program_id())
              : find_participant_entry(store, find_program_owner_id(arena, query.subject()))) {
    selection.add_participants(store.participants(*index));
  }
  return selection;
}

Result<pb::ProgramStore> answer_program_query(const pb::ProgramStore& selection,
                                              const pb::ProgramQuery& query) {
  if (query.program_id() != 0 && selection.participants().empty()) {
    return make_program_not_found_error(query.program_id());
  }
  pb::ProgramStore result;
  for (const Bytes& entry : selection.participants()) {
    pb::ParticipantPrograms owner = parse_participant_programs(entry);
    const Result<pb::ParticipantPrograms> listed =
        query.program_id() == 0 ? list_entry(std::move(owner)) : read_program(owner, query);
    TICKARENA_RETURN_IF_ERROR(listed);
    result.add_participants(listed->SerializeAsString());
  }
  return result;
}

bool is_valid_program_store(const pb::ProgramStore& store) {
  return std::ranges::all_of(store.participants(), [](const Bytes& entry) {
    pb::ParticipantPrograms owner = parse_participant_programs(entry);
    owner.DiscardUnknownFields();
    // Searches and limits rely on the canonical encoding.
    return entry.size() <= 2 * kParticipantProgramBytesMax && owner.SerializeAsString() == entry &&
           std::ranges::none_of(owner.programs(), [](const pb::Program& program) {
             return program.versions().empty();
           });
  });
}

}  // namespace tickarena
