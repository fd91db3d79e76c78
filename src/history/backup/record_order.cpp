#include "history/backup/record_order.hpp"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <functional>
#include <initializer_list>
#include <map>

#include "history/records/history_chunk.hpp"
#include "history/records/program_records.hpp"
#include "history/records/program_store.hpp"

namespace tickarena {
namespace {

/// Entries up to format 3 keep only this many runs of a round.
constexpr int kTruncatedRunCount = 4;

/// Compares every field but those with `field_numbers`.
template <typename Message>
bool is_equal_except(const Message& left, const Message& right,
                     std::initializer_list<int> field_numbers = {}) {
  using google::protobuf::util::MessageDifferencer;
  MessageDifferencer differencer;
  differencer.set_message_field_comparison(MessageDifferencer::EQUIVALENT);
  for (const int number : field_numbers) {
    differencer.IgnoreField(Message::descriptor()->FindFieldByNumber(number));
  }
  return differencer.Compare(left, right);
}

/// Returns null if no element has `key`.
template <typename Elements, typename Key, typename GetKey>
const typename Elements::value_type* find_element(const Elements& elements, Key key,
                                                  GetKey get_key) {
  const auto element = std::ranges::find(elements, key, get_key);
  return element != elements.end() ? &*element : nullptr;
}

/// For a list whose ids are never reused, and whose removed elements never return.
template <typename Elements, typename GetId, typename IsContinued>
bool continues_numbered_list(const Elements& stored, uint64_t stored_last_id,
                             const Elements& current, GetId get_id, IsContinued is_continued) {
  return std::ranges::all_of(current, [&](const auto& element) {
    const auto id = std::invoke(get_id, element);
    const auto* earlier = find_element(stored, id, get_id);
    return earlier == nullptr ? id > stored_last_id : is_continued(*earlier, element);
  });
}

bool continues_properties(const pb::ArenaProperties& stored, const pb::ArenaProperties& current) {
  using Properties = pb::ArenaProperties;
  return stored.engine_version() <= current.engine_version() &&
         is_equal_except(
             stored, current,
             {Properties::kEngineVersionFieldNumber,
              // A restore sets these.
              Properties::kIdempotencyKeyFieldNumber, Properties::kSegmentTickCountFieldNumber,
              Properties::kSegmentBytesFieldNumber, Properties::kHistoryIdFieldNumber,
              Properties::kFormerArenaIdsFieldNumber});
}

bool continues_engine_upgrades(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  return std::ranges::all_of(stored.engine_upgrades(), [&](const pb::EngineUpgrade& upgrade) {
    const auto* same =
        find_element(current.engine_upgrades(), upgrade.tick(), &pb::EngineUpgrade::tick);
    return same != nullptr ? is_equal_except(upgrade, *same)
                           : upgrade.tick() < current.first_tick();
  });
}

bool continues_participant(const pb::ParticipantRecord& stored,
                           const pb::ParticipantRecord& current) {
  using Participant = pb::ParticipantRecord;
  return (current.is_removed() || !stored.is_removed()) &&
         is_equal_except(
             stored, current,
             {Participant::kIsRemovedFieldNumber,
              // See find_differing_setting().
              Participant::kNameFieldNumber, Participant::kIsTeacherFieldNumber,
              Participant::kIsClearedFieldNumber, Participant::kOpenedRevisionFieldNumber,
              // A backup has no sessions.
              Participant::kSessionsFieldNumber, Participant::kDiscardedTickMaxFieldNumber});
}

bool continues_link(const pb::ShareLink& stored, const pb::ShareLink& current) {
  return (current.is_revoked() || !stored.is_revoked()) &&
         is_equal_except(
             stored, current,
             {pb::ShareLink::kIsRevokedFieldNumber, pb::ShareLink::kParticipantCountFieldNumber});
}

/// `revision` is that of the record with `stored`. An absent entry equals a withdrawn name.
bool continues_names(const pb::ApprovedNames& stored, const pb::ApprovedNames& current,
                     uint64_t revision) {
  std::map<uint32_t, std::pair<pb::ApprovedName, pb::ApprovedName>> entries;
  for (const pb::ApprovedName& entry : stored.entries()) {
    entries[entry.participant_id()].first = entry;
  }
  for (const pb::ApprovedName& entry : current.entries()) {
    entries[entry.participant_id()].second = entry;
  }
  const auto is_continued = [&](const auto& entry) {
    const auto& [earlier, later] = entry.second;
    return later.revision() > revision ||
           is_equal_except(earlier, later,
                           {pb::ApprovedName::kParticipantIdFieldNumber,
                            pb::ApprovedName::kRevisionFieldNumber});
  };
  return std::ranges::all_of(entries, is_continued) &&
         is_equal_except(
             stored, current,
             {pb::ApprovedNames::kEntriesFieldNumber, pb::ApprovedNames::kHashFieldNumber});
}

bool continues_access(const pb::ArenaAccess& stored, const pb::ArenaAccess& current,
                      uint64_t revision) {
  using Access = pb::ArenaAccess;
  return stored.last_link_id() <= current.last_link_id() &&
         continues_numbered_list(stored.links(), stored.last_link_id(), current.links(),
                                 &pb::ShareLink::link_id, continues_link) &&
         std::ranges::mismatch(stored.removed_subjects(), current.removed_subjects()).in1 ==
             stored.removed_subjects().end() &&
         (current.has_revocations() || !stored.has_revocations()) &&
         stored.settings_revision() <= current.settings_revision() &&
         continues_names(stored.approved_names(), current.approved_names(), revision) &&
         is_equal_except(stored, current,
                         {Access::kLastLinkIdFieldNumber, Access::kLinksFieldNumber,
                          Access::kRemovedSubjectsFieldNumber, Access::kHasRevocationsFieldNumber,
                          Access::kSettingsRevisionFieldNumber, Access::kApprovedNamesFieldNumber,
                          // Each is also a command of a tick.
                          Access::kRecentActionsFieldNumber});
}

/// Old versions are dropped to make room, but never the newest.
bool continues_program(const pb::Program& stored, const pb::Program& current) {
  const auto is_continued = [&](const pb::ProgramVersion& version) {
    const auto* same =
        find_element(current.versions(), version.version(), &pb::ProgramVersion::version);
    if (same == nullptr) {
      return std::ranges::any_of(current.versions(), [&](const pb::ProgramVersion& other) {
        return other.version() > version.version();
      });
    }
    // A page saves a lost version again.
    return is_equal_except(
        version, *same,
        {pb::ProgramVersion::kSavedAtUnixSFieldNumber, pb::ProgramVersion::kRevisionFieldNumber});
  };
  return std::ranges::all_of(stored.versions(), is_continued) &&
         is_equal_except(stored, current, {pb::Program::kVersionsFieldNumber});
}

bool continues_round(const pb::RoundInput& stored, const pb::RoundInput& current) {
  const auto has_run = [](const pb::RoundInput& input, const pb::ProgramRun& run) {
    return std::ranges::any_of(input.runs(), [&](const pb::ProgramRun& other) {
      return run.program_id() == other.program_id() && run.version() == other.version() &&
             is_equal_except(run, other, {pb::ProgramRun::kNameFieldNumber});
    });
  };
  const bool has_replaced_runs =
      current.runs_size() >= kTruncatedRunCount && !has_run(stored, *current.runs().rbegin());
  // Only the earliest runs can have been replaced.
  const auto is_kept = std::bind_front(has_run, std::cref(current));
  const auto first_run =
      has_replaced_runs ? std::ranges::find_if(stored.runs(), is_kept) : stored.runs().begin();
  return std::all_of(first_run, stored.runs().end(), is_kept) &&
         (current.uses_keys() || !stored.uses_keys()) &&
         is_equal_except(stored, current,
                         {pb::RoundInput::kRunsFieldNumber, pb::RoundInput::kUsesKeysFieldNumber});
}

bool continues_rounds(const pb::ParticipantPrograms& stored, const pb::ParticipantPrograms& current,
                      uint32_t expired_round) {
  // Entries up to format 3 replace the earliest report with that of a further round.
  const bool has_replaced_rounds =
      std::cmp_greater_equal(current.rounds_size(), kRetainedRoundCount) &&
      find_element(stored.rounds(), current.rounds().rbegin()->round(), &pb::RoundInput::round) ==
          nullptr;
  bool has_kept_round = false;
  for (const pb::RoundInput& input : stored.rounds()) {
    if (expired_round != 0 && input.round() <= expired_round) {
      continue;
    }
    const auto* same = find_element(current.rounds(), input.round(), &pb::RoundInput::round);
    if (same != nullptr ? !continues_round(input, *same) : has_kept_round || !has_replaced_rounds) {
      return false;
    }
    has_kept_round |= same != nullptr;
  }
  return true;
}

bool continues_programs(const pb::ProgramStore& stored, const pb::ArenaRecord& current_arena,
                        uint64_t revision) {
  using Owner = pb::ParticipantPrograms;
  const pb::ProgramStore& current = current_arena.programs();
  std::map<uint32_t, std::pair<Owner, Owner>> owners;
  for (const Bytes& entry : stored.participants()) {
    const Owner owner = parse_participant_programs(entry);
    owners[owner.participant_id()].first = owner;
  }
  for (const Bytes& entry : current.participants()) {
    const Owner owner = parse_participant_programs(entry);
    owners[owner.participant_id()].second = owner;
  }
  const auto is_continued = [&](const auto& entry) {
    const Owner& earlier = entry.second.first;
    const Owner& later = entry.second.second;
    const auto is_kept = [&](const pb::Program& program) {
      return find_element(later.programs(), program.program_id(), &pb::Program::program_id) !=
             nullptr;
    };
    return continues_numbered_list(earlier.programs(), stored.last_program_id(), later.programs(),
                                   &pb::Program::program_id, continues_program) &&
           (later.deletion_revision() > revision ||
            std::ranges::all_of(earlier.programs(), is_kept)) &&
           // A full arena drops the inputs of removed students.
           ((later.rounds().empty() && is_removed_participant(current_arena, entry.first)) ||
            continues_rounds(earlier, later, current.expired_round())) &&
           is_equal_except(earlier, later,
                           {Owner::kParticipantIdFieldNumber, Owner::kProgramsFieldNumber,
                            Owner::kDeletionRevisionFieldNumber, Owner::kRoundsFieldNumber});
  };
  return stored.last_program_id() <= current.last_program_id() &&
         std::ranges::all_of(owners, is_continued) &&
         is_equal_except(stored, current,
                         {pb::ProgramStore::kLastProgramIdFieldNumber,
                          pb::ProgramStore::kParticipantsFieldNumber,
                          pb::ProgramStore::kExpiredRoundFieldNumber});
}

uint64_t count_saved_commands(const pb::ArenaRecord& arena) {
  uint64_t count = arena.command_count();
  for (const pb::LoggedTick& tick : arena.scheduled_ticks()) {
    count += tick.commands_size();
  }
  return count;
}

bool has_equal_remaining_fields(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  using Record = pb::ArenaRecord;
  return is_equal_except(
      stored, current,
      {// These have rules.
       Record::kPropertiesFieldNumber, Record::kParticipantsFieldNumber,
       Record::kScheduledTicksFieldNumber, Record::kCommandCountFieldNumber,
       Record::kSegmentFirstTicksFieldNumber, Record::kTailFieldNumber,
       Record::kExperimentsFieldNumber, Record::kLastExperimentIdFieldNumber,
       Record::kChangeCountFieldNumber, Record::kKeepsRunningFieldNumber,
       Record::kAccessFieldNumber, Record::kProgramsFieldNumber, Record::kEngineUpgradesFieldNumber,
       // How the arena runs.
       Record::kIsAwakeFieldNumber, Record::kIsSuspendedFieldNumber,
       Record::kSuspensionReasonFieldNumber, Record::kSuspensionCountFieldNumber,
       Record::kSuspectTickFieldNumber, Record::kReplicasFieldNumber,
       Record::kLastReplicaIdFieldNumber, Record::kReplicaSetVersionFieldNumber,
       Record::kFencesFieldNumber, Record::kLastTickCostUsFieldNumber,
       // How it is stored.
       Record::kArenaIdFieldNumber, Record::kCheckpointsFieldNumber,
       Record::kKeptCheckpointsFieldNumber, Record::kCheckpointCountFieldNumber,
       Record::kFirstTickFieldNumber, Record::kStartDigestFieldNumber,
       Record::kRetiredStartTicksFieldNumber, Record::kArchivalCountFieldNumber,
       Record::kUsedAtUnixSFieldNumber, Record::kUsedRevisionFieldNumber,
       Record::kUploadedStateHashFieldNumber, Record::kLineagePositionFieldNumber,
       Record::kBlobDigestsFieldNumber, Record::kPacksFieldNumber,
       Record::kCopyLineagesFieldNumber});
}

}  // namespace

bool has_earlier_records(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  const auto is_same_experiment = [](const pb::Experiment& left, const pb::Experiment& right) {
    return is_equal_except(left, right);
  };
  return stored.change_count() <= current.change_count() &&
         count_saved_commands(stored) <= count_saved_commands(current) &&
         stored.tail().first_tick() <= current.tail().first_tick() &&
         stored.last_experiment_id() <= current.last_experiment_id() &&
         continues_numbered_list(stored.experiments(), stored.last_experiment_id(),
                                 current.experiments(), &pb::Experiment::experiment_id,
                                 is_same_experiment) &&
         continues_properties(stored.properties(), current.properties()) &&
         continues_engine_upgrades(stored, current) &&
         continues_access(stored.access(), current.access(), get_revision(stored)) &&
         continues_programs(stored.programs(), current, get_revision(stored)) &&
         std::ranges::mismatch(stored.participants(), current.participants(), continues_participant)
                 .in1 == stored.participants().end() &&
         has_equal_remaining_fields(stored, current);
}

std::optional<std::string> find_differing_setting(const pb::ArenaRecord& stored,
                                                  const pb::ArenaRecord& current) {
  if (current.keeps_running() != stored.keeps_running() &&
      current.access().settings_revision() <= get_revision(stored)) {
    return "keeps_running";
  }
  const int participant_count = std::min(stored.participants_size(), current.participants_size());
  for (int index = 0; index < participant_count; ++index) {
    const pb::ParticipantRecord& earlier = stored.participants(index);
    const pb::ParticipantRecord& later = current.participants(index);
    if (later.opened_revision() > get_revision(stored)) {
      continue;
    }
    if (later.name() != earlier.name()) {
      return fmt::format("display name of participant_id={}", index + 1);
    }
    if (later.is_teacher() != earlier.is_teacher() ||
        (earlier.is_cleared() && !later.is_cleared())) {
      return fmt::format("roster entry of participant_id={}", index + 1);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_dropped_version(const pb::ArenaRecord& stored,
                                                const pb::ArenaRecord& current) {
  for (const Bytes& entry : stored.programs().participants()) {
    const pb::ParticipantPrograms earlier = parse_participant_programs(entry);
    const std::optional<int> index =
        find_participant_entry(current.programs(), earlier.participant_id());
    const pb::ParticipantPrograms later =
        parse_participant_programs(index ? ByteView(current.programs().participants(*index)) : "");
    for (const pb::Program& program : earlier.programs()) {
      const auto* same =
          find_element(later.programs(), program.program_id(), &pb::Program::program_id);
      if (same == nullptr || program.versions().empty()) {
        continue;
      }
      const uint32_t version = program.versions().rbegin()->version();
      if (find_element(same->versions(), version, &pb::ProgramVersion::version) == nullptr) {
        return fmt::format("version={} of program_id={}", version, program.program_id());
      }
    }
  }
  return std::nullopt;
}

bool has_commands(const pb::LoggedTick& stored, const pb::LoggedTick& current) {
  auto position = current.commands().begin();
  for (const pb::LoggedCommand& command : stored.commands()) {
    position = std::find_if(position, current.commands().end(),
                            [&](const auto& other) { return is_equal_except(command, other); });
    if (position == current.commands().end()) {
      return false;
    }
    ++position;
  }
  return true;
}

}  // namespace tickarena
