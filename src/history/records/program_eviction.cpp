#include "history/records/program_eviction.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <queue>
#include <tuple>
#include <utility>

#include "history/records/program_store.hpp"

namespace tickarena {
namespace {

struct OldVersion {
  bool has_run = false;
  uint64_t revision = 0;
  int program_index = 0;
  uint32_t number = 0;
  size_t size_bytes = 0;

  /// The least valuable version comes first.
  auto operator<=>(const OldVersion&) const = default;
};

/// Returns the size of a nested message with its tag and length.
size_t get_field_size(size_t message_size) {
  return 1 + google::protobuf::io::CodedOutputStream::VarintSize64(message_size) + message_size;
}

std::vector<OldVersion> list_old_versions(const pb::ParticipantPrograms& owner) {
  std::vector<std::pair<uint32_t, uint32_t>> runs;
  for (const pb::RoundInput& input : owner.rounds()) {
    for (const pb::ProgramRun& run : input.runs()) {
      runs.emplace_back(run.program_id(), run.version());
    }
  }
  std::ranges::sort(runs);
  std::vector<OldVersion> versions;
  for (int program_index = 0; program_index < owner.programs_size(); ++program_index) {
    const pb::Program& program = owner.programs(program_index);
    for (int index = 0; index + 1 < program.versions_size(); ++index) {
      const pb::ProgramVersion& version = program.versions(index);
      versions.push_back(
          {std::ranges::binary_search(runs, std::pair(program.program_id(), version.version())),
           version.revision(), program_index, version.version(), version.ByteSizeLong()});
    }
  }
  return versions;
}

bool is_removed_entry(const pb::ArenaRecord& arena, int index) {
  return is_removed_participant(arena, read_participant_id(arena.programs().participants(index)));
}

size_t measure_without_old_versions(pb::ParticipantPrograms owner) {
  for (pb::Program& program : *owner.mutable_programs()) {
    program.mutable_versions()->DeleteSubrange(0, program.versions_size() - 1);
  }
  return owner.ByteSizeLong();
}

}  // namespace

bool is_removed_participant(const pb::ArenaRecord& arena, uint64_t participant_id) {
  return participant_id != 0 && std::cmp_less_equal(participant_id, arena.participants_size()) &&
         arena.participants(static_cast<int>(participant_id - 1)).is_removed();
}

size_t measure_inputs(const pb::ParticipantPrograms& owner) {
  size_t byte_count = 0;
  for (const pb::RoundInput& input : owner.rounds()) {
    byte_count += get_field_size(input.ByteSizeLong());
  }
  return byte_count;
}

void drop_old_versions(pb::ParticipantPrograms& owner, size_t byte_count, uint32_t program_id,
                       bool keeps_runs) {
  std::vector<OldVersion> candidates = list_old_versions(owner);
  std::erase_if(candidates, [&](const OldVersion& version) {
    return (keeps_runs && version.has_run) ||
           (program_id != 0 && owner.programs(version.program_index).program_id() != program_id);
  });
  std::ranges::sort(candidates);
  size_t freed_bytes = 0;
  for (auto old = candidates.begin(); old != candidates.end() && freed_bytes < byte_count; ++old) {
    pb::Program& program = *owner.mutable_programs(old->program_index);
    const size_t program_size = program.ByteSizeLong();
    auto& versions = *program.mutable_versions();
    versions.erase(std::ranges::find(versions, old->number, &pb::ProgramVersion::version));
    freed_bytes += get_field_size(program_size) - get_field_size(program.ByteSizeLong());
  }
}

Result<void> ProgramEvictor::store_owner(pb::ArenaRecord& arena, pb::ParticipantPrograms owner,
                                         ProgramRules rules) {
  pb::ProgramStore& store = *arena.mutable_programs();
  const bool has_format_3_rules = rules == ProgramRules::kFormat3;
  const bool has_reserves = rules == ProgramRules::kReserves;
  if (const size_t size = owner.ByteSizeLong(); size > kParticipantProgramBytesMax) {
    drop_old_versions(owner, size - kParticipantProgramBytesMax);
  }
  size_t byte_count = owner.ByteSizeLong();
  if (byte_count > kParticipantProgramBytesMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the programs of participant_id={} would exceed {} compressed bytes; "
                      "delete one of them",
                      owner.participant_id(), kParticipantProgramBytesMax);
  }
  const int owner_index =
      find_participant_entry(store, owner.participant_id()).value_or(store.participants_size());
  for (int index = 0; index < store.participants_size(); ++index) {
    byte_count += index == owner_index ? 0 : store.participants(index).size();
  }
  const size_t excess_bytes = byte_count - std::min(byte_count, kArenaProgramBytesMax);
  if (excess_bytes != 0) {
    const auto get_droppable_bytes = [&](OldVersions versions) {
      return versions.unused_bytes + (has_format_3_rules ? 0 : versions.run_bytes);
    };
    size_t droppable_bytes = get_droppable_bytes(measure_old_versions(owner));
    for (int index = 0; index < store.participants_size(); ++index) {
      if (index != owner_index) {
        const OldVersions versions = get_old_versions(store, index);
        droppable_bytes +=
            get_droppable_bytes(versions) +
            (has_reserves && is_removed_entry(arena, index) ? versions.input_bytes : 0);
      }
    }
    if (droppable_bytes < excess_bytes &&
        !(has_reserves && fits_reserve(store, owner_index, owner))) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the programs of this arena would exceed {} compressed bytes",
                        kArenaProgramBytesMax);
    }
  }
  write_entry(store, owner_index, owner);
  if (excess_bytes != 0) {
    if (const size_t freed_bytes = free_bytes(store, excess_bytes, has_format_3_rules);
        has_reserves && freed_bytes < excess_bytes) {
      drop_removed_inputs(arena, excess_bytes - freed_bytes);
    }
  }
  return {};
}

bool ProgramEvictor::fits_reserve(const pb::ProgramStore& store, int index,
                                  pb::ParticipantPrograms owner) {
  const size_t byte_count = measure_without_old_versions(std::move(owner));
  return (index < kReservedEntryCount && byte_count <= kReservedProgramBytes) ||
         (index < store.participants_size() &&
          byte_count <= measure_without_old_versions(parse_entry(store, index)));
}

void ProgramEvictor::drop_removed_inputs(pb::ArenaRecord& arena, size_t byte_count) {
  pb::ProgramStore& store = *arena.mutable_programs();
  size_t freed_bytes = 0;
  for (int index = 0; index < store.participants_size() && freed_bytes < byte_count; ++index) {
    if (is_removed_entry(arena, index) && get_old_versions(store, index).input_bytes != 0) {
      pb::ParticipantPrograms owner = parse_entry(store, index);
      freed_bytes += measure_inputs(owner);
      owner.clear_rounds();
      write_entry(store, index, owner);
    }
  }
}

size_t ProgramEvictor::free_bytes(pb::ProgramStore& store, size_t byte_count,
                                  bool has_format_3_rules) {
  // Versions that never ran go first, and among equals those of whoever uses the most.
  std::priority_queue<std::tuple<bool, size_t, int>> entries;
  const auto add_entry = [&](int index) {
    if (const OldVersions versions = get_old_versions(store, index);
        versions.unused_bytes + versions.run_bytes != 0) {
      entries.emplace(versions.unused_bytes != 0, store.participants(index).size(), index);
    }
  };
  for (int index = 0; index < store.participants_size(); ++index) {
    add_entry(index);
  }
  size_t freed_bytes = 0;
  while (freed_bytes < byte_count && !entries.empty()) {
    const auto [has_unused_versions, size, index] = entries.top();
    entries.pop();
    pb::ParticipantPrograms owner = parse_entry(store, index);
    // Format 3 selects an entry anew for each version.
    drop_old_versions(owner, has_format_3_rules ? 1 : byte_count - freed_bytes, /*program_id=*/0,
                      /*keeps_runs=*/has_unused_versions);
    write_entry(store, index, owner);
    freed_bytes += size - store.participants(index).size();
    old_versions_[index] = measure_old_versions(owner);
    add_entry(index);
  }
  return freed_bytes;
}

void ProgramEvictor::write_entry(pb::ProgramStore& store, int index,
                                 const pb::ParticipantPrograms& owner) {
  *(index < store.participants_size() ? store.mutable_participants(index)
                                      : store.add_participants()) = owner.SerializeAsString();
  if (index < std::ssize(old_versions_)) {
    old_versions_[index].reset();
  }
}

ProgramEvictor::OldVersions ProgramEvictor::measure_old_versions(
    const pb::ParticipantPrograms& owner) {
  OldVersions sizes{.input_bytes = measure_inputs(owner)};
  for (const OldVersion& version : list_old_versions(owner)) {
    (version.has_run ? sizes.run_bytes : sizes.unused_bytes) += version.size_bytes;
  }
  return sizes;
}

pb::ParticipantPrograms ProgramEvictor::parse_entry(const pb::ProgramStore& store, int index) {
  ++parse_count_;
  return parse_participant_programs(store.participants(index));
}

ProgramEvictor::OldVersions ProgramEvictor::get_old_versions(const pb::ProgramStore& store,
                                                             int index) {
  old_versions_.resize(store.participants_size());
  std::optional<OldVersions>& versions = old_versions_[index];
  if (!versions) {
    versions = measure_old_versions(parse_entry(store, index));
  }
  return *versions;
}

}  // namespace tickarena
