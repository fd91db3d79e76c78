#include "history/records/program_records.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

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

/// Adds `program` with its newest version, without the frame.
void add_program_summary(const pb::Program& program, pb::ParticipantPrograms& owner) {
  pb::Program& summary = *owner.add_programs();
  summary.set_program_id(program.program_id());
  summary.set_name(program.name());
  summary.set_language(program.language());
  pb::ProgramVersion& version = *summary.add_versions();
  version.set_version(get_newest_version(program).version());
  version.set_saved_at_unix_s(get_newest_version(program).saved_at_unix_s());
}

/// Returns the program ids and versions.
std::set<std::pair<uint32_t, uint32_t>> list_round_versions(const pb::ParticipantPrograms& owner) {
  std::set<std::pair<uint32_t, uint32_t>> versions;
  for (const pb::RoundInput& input : owner.rounds()) {
    for (const pb::ProgramRun& run : input.runs()) {
      versions.emplace(run.program_id(), run.version());
    }
  }
  return versions;
}

/// Drops the least valuable version that is not a program's newest. A `program_id` other than 0
/// selects that program. Returns false if there is none.
bool drop_old_version(pb::ParticipantPrograms& owner, uint32_t program_id, bool keeps_runs) {
  const auto round_versions = list_round_versions(owner);
  std::tuple<bool, uint64_t> best_rank{true, UINT64_MAX};
  std::pair<pb::Program*, int> best{nullptr, 0};
  for (pb::Program& program : *owner.mutable_programs()) {
    const bool is_selected = program_id == 0 || program_id == program.program_id();
    for (int index = 0; is_selected && index + 1 < program.versions_size(); ++index) {
      const pb::ProgramVersion& version = program.versions(index);
      const bool has_run = round_versions.contains({program.program_id(), version.version()});
      if (const std::tuple rank{has_run, version.revision()};
          rank < best_rank && !(has_run && keeps_runs)) {
        best_rank = rank;
        best = {&program, index};
      }
    }
  }
  if (best.first != nullptr) {
    best.first->mutable_versions()->DeleteSubrange(best.second, 1);
  }
  return best.first != nullptr;
}

/// The size that `owner` has without the versions that another participant's change may drop.
size_t compute_retained_bytes(const pb::ParticipantPrograms& owner) {
  const auto round_versions = list_round_versions(owner);
  size_t byte_count = owner.ByteSizeLong();
  for (const pb::Program& program : owner.programs()) {
    for (int index = 0; index + 1 < program.versions_size(); ++index) {
      const pb::ProgramVersion& version = program.versions(index);
      if (!round_versions.contains({program.program_id(), version.version()})) {
        byte_count -= version.ByteSizeLong();
      }
    }
  }
  return byte_count;
}

/// Replaces the entry of `owner` in `store`, and drops old versions to stay within the limits.
Result<void> store_owner(pb::ProgramStore& store, pb::ParticipantPrograms owner) {
  while (owner.ByteSizeLong() > kParticipantProgramBytesMax) {
    if (!drop_old_version(owner, 0, /*keeps_runs=*/false)) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the programs of participant_id={} would exceed {} compressed bytes; "
                        "delete one of them",
                        owner.participant_id(), kParticipantProgramBytesMax);
    }
  }
  auto& owners = *store.mutable_participants();
  const auto entry =
      std::ranges::find(owners, owner.participant_id(), &pb::ParticipantPrograms::participant_id);
  size_t byte_count = owner.ByteSizeLong();
  for (const pb::ParticipantPrograms& other : owners) {
    byte_count += other.participant_id() == owner.participant_id() ? 0 : other.ByteSizeLong();
  }
  if (byte_count > kArenaProgramBytesMax) {
    size_t retained_bytes = compute_retained_bytes(owner);
    for (const pb::ParticipantPrograms& other : owners) {
      retained_bytes +=
          other.participant_id() == owner.participant_id() ? 0 : compute_retained_bytes(other);
    }
    if (retained_bytes > kArenaProgramBytesMax) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the programs of this arena would exceed {} compressed bytes",
                        kArenaProgramBytesMax);
    }
  }
  (entry != owners.end() ? *entry : *owners.Add()) = std::move(owner);
  if (byte_count <= kArenaProgramBytesMax) {
    return {};
  }
  // Those who use the most give up their old versions first.
  std::set<std::pair<size_t, int>, std::greater<>> sizes;
  for (int index = 0; index < owners.size(); ++index) {
    sizes.emplace(owners[index].ByteSizeLong(), index);
  }
  while (byte_count > kArenaProgramBytesMax && !sizes.empty()) {
    const auto [size, index] = sizes.extract(sizes.begin()).value();
    if (drop_old_version(owners[index], 0, /*keeps_runs=*/true)) {
      const size_t new_size = owners[index].ByteSizeLong();
      byte_count -= size - new_size;
      sizes.emplace(new_size, index);
    }
  }
  return {};
}

/// Returns the id of the program in `owner`.
Result<uint32_t> save_program(const pb::ArenaRecord& arena, const pb::Program& request,
                              uint64_t base_revision, pb::ParticipantPrograms& owner) {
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
    if (newest.frame() == version.frame() &&
        (request.program_id() != 0 || program->language() == request.language())) {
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
  *program->add_versions() = std::move(version);
  if (program->versions_size() > kProgramVersionCountMax) {
    drop_old_version(owner, program->program_id(), /*keeps_runs=*/false);
  }
  return program->program_id();
}

Result<void> add_round_input(const pb::RoundInput& report, pb::ParticipantPrograms& owner) {
  auto& rounds = *owner.mutable_rounds();
  const auto entry = std::ranges::find(rounds, report.round(), &pb::RoundInput::round);
  pb::RoundInput& input = entry != rounds.end() ? *entry : *rounds.Add();
  input.set_round(report.round());
  input.set_uses_keys(input.uses_keys() || report.uses_keys());
  for (const pb::ProgramRun& run : report.runs()) {
    const auto program = find_program(owner.programs(), run.program_id());
    if (program == owner.programs().end() ||
        std::ranges::count(program->versions(), run.version(), &pb::ProgramVersion::version) == 0) {
      return make_error(ErrorCode::kNotFound, "the caller has no program_id={} with version={}",
                        run.program_id(), run.version());
    }
    auto& runs = *input.mutable_runs();
    const auto is_repetition = [&](const pb::ProgramRun& other) {
      return other.program_id() == run.program_id() && other.version() == run.version();
    };
    if (std::ranges::none_of(runs, is_repetition)) {
      (*runs.Add() = run).set_name(program->name());
    }
    runs.DeleteSubrange(0, std::max(0, runs.size() - kRoundRunCountMax));
  }
  rounds.DeleteSubrange(0, std::max(0, rounds.size() - kRoundInputCountMax));
  return {};
}

Result<void> delete_program(pb::ArenaRecord& arena, const pb::ProgramChange& change) {
  const uint32_t program_id = change.deleted_program_id();
  const uint32_t caller_id = find_program_owner_id(arena, change.subject());
  for (int index = 0; index < arena.programs().participants_size(); ++index) {
    pb::ParticipantPrograms& owner = *arena.mutable_programs()->mutable_participants(index);
    const auto program = find_program(*owner.mutable_programs(), program_id);
    if (program == owner.mutable_programs()->end()) {
      continue;
    }
    if (!change.is_teacher() && owner.participant_id() != caller_id) {
      return make_program_not_found_error(program_id);
    }
    if (!change.is_teacher() && std::ranges::any_of(list_round_versions(owner), [&](auto version) {
          return version.first == program_id;
        })) {
      return make_error(ErrorCode::kConflict,
                        "program_id={} ran in a round, so only a teacher can delete it",
                        program_id);
    }
    owner.mutable_programs()->erase(program);
    owner.set_deletion_revision(get_revision(arena));
    return {};
  }
  // A repeated deletion succeeds.
  return program_id != 0 && program_id <= arena.programs().last_program_id()
             ? Result<void>()
             : make_program_not_found_error(program_id);
}

}  // namespace

Result<pb::ProgramStore> change_programs(pb::ArenaRecord& arena, const pb::ProgramChange& change,
                                         uint64_t base_revision) {
  pb::ProgramStore result;
  if (change.has_deleted_program_id()) {
    return delete_program(arena, change).map([&] { return result; });
  }
  const uint32_t owner_id = find_program_owner_id(arena, change.subject());
  if (owner_id == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "only a participant who has joined arena_id={} can have programs in it",
                      arena.arena_id());
  }
  const auto& owners = arena.programs().participants();
  const auto entry = std::ranges::find(owners, owner_id, &pb::ParticipantPrograms::participant_id);
  pb::ParticipantPrograms owner = entry != owners.end() ? *entry : pb::ParticipantPrograms();
  owner.set_participant_id(owner_id);
  uint32_t program_id = 0;
  if (change.has_saved_program()) {
    const Result<uint32_t> saved_id =
        save_program(arena, change.saved_program(), base_revision, owner);
    TICKARENA_RETURN_IF_ERROR(saved_id);
    program_id = *saved_id;
    result.add_participants()->set_participant_id(owner_id);
    add_program_summary(*find_program(owner.programs(), program_id),
                        *result.mutable_participants(0));
  } else {
    TICKARENA_RETURN_IF_ERROR(add_round_input(change.round_input(), owner));
  }
  pb::ProgramStore& store = *arena.mutable_programs();
  TICKARENA_RETURN_IF_ERROR(store_owner(store, std::move(owner)));
  store.set_last_program_id(std::max(store.last_program_id(), program_id));
  return result;
}

Result<pb::ProgramStore> read_programs(const pb::ArenaRecord& arena,
                                       const pb::ProgramQuery& query) {
  const uint32_t caller_id = query.is_teacher() ? 0 : find_program_owner_id(arena, query.subject());
  pb::ProgramStore result;
  for (const pb::ParticipantPrograms& owner : arena.programs().participants()) {
    const auto program = find_program(owner.programs(), query.program_id());
    if ((!query.is_teacher() && owner.participant_id() != caller_id) ||
        (query.program_id() != 0 && program == owner.programs().end())) {
      continue;
    }
    pb::ParticipantPrograms& listed = *result.add_participants();
    listed.set_participant_id(owner.participant_id());
    if (query.program_id() == 0) {
      *listed.mutable_rounds() = owner.rounds();
      for (const pb::Program& listed_program : owner.programs()) {
        add_program_summary(listed_program, listed);
      }
      continue;
    }
    const uint32_t number =
        query.version() != 0 ? query.version() : get_newest_version(*program).version();
    if (std::ranges::count(program->versions(), number, &pb::ProgramVersion::version) == 0) {
      return make_error(ErrorCode::kNotFound, "program_id={} does not have version={}",
                        query.program_id(), number);
    }
    for (pb::ProgramVersion& version : *(*listed.add_programs() = *program).mutable_versions()) {
      if (version.version() != number) {
        version.clear_frame();
      }
    }
    return result;
  }
  return query.program_id() == 0 ? Result<pb::ProgramStore>(std::move(result))
                                 : make_program_not_found_error(query.program_id());
}

bool is_valid_program_store(const pb::ProgramStore& store) {
  return std::ranges::all_of(store.participants(), [](const pb::ParticipantPrograms& owner) {
    return owner.ByteSizeLong() <= 2 * kParticipantProgramBytesMax &&
           std::ranges::none_of(owner.programs(), [](const pb::Program& program) {
             return program.versions().empty();
           });
  });
}

}  // namespace tickarena
