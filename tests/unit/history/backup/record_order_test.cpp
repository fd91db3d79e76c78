#include "history/backup/record_order.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <functional>
#include <set>

namespace tickarena {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::TextFormat;
using testing::UnorderedElementsAre;

bool is_continued(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  return has_earlier_records(stored, current) && !find_differing_setting(stored, current);
}

/// Gives every field a value, and every list one element.
void fill_message(Message& message) {
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      fill_message(field->is_repeated()
                       ? *message.GetReflection()->AddMessage(&message, field)
                       : *message.GetReflection()->MutableMessage(&message, field));
    } else {
      const bool is_text = field->cpp_type() == FieldDescriptor::CPPTYPE_STRING;
      ASSERT_TRUE(TextFormat::ParseFieldValueFromString(is_text ? "'a'" : "1", field, &message));
    }
  }
}

/// Clears one field of `message` at a time, and adds the names of those for which `is_noticed` is
/// false. A message whose loss as a whole goes unnoticed, like that of each field, has one name.
void find_unnoticed_losses(Message& message, const std::string& prefix,
                           const std::function<bool()>& is_noticed, std::set<std::string>& names) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    const std::string name = prefix + field->name();
    bool has_noticed_loss = false;
    const auto record_result = [&] {
      const bool result = is_noticed();
      has_noticed_loss |= result;
      return result;
    };
    std::set<std::string> nested_names;
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE && !field->is_map()) {
      find_unnoticed_losses(field->is_repeated()
                                ? *reflection.MutableRepeatedMessage(&message, field, 0)
                                : *reflection.MutableMessage(&message, field),
                            name + ".", record_result, nested_names);
    } else {
      const std::unique_ptr<Message> holder(message.New());
      reflection.SwapFields(&message, holder.get(), {field});
      record_result();
      reflection.SwapFields(&message, holder.get(), {field});
    }
    names.merge(has_noticed_loss ? nested_names : std::set{name});
  }
}

TEST(RecordOrder, LossOfEveryFieldOfTheRecordIsNoticedUnlessItIsListed) {
  pb::ArenaRecord stored;
  fill_message(stored);
  pb::ParticipantPrograms owner;
  fill_message(owner);
  stored.mutable_programs()->set_participants(0, owner.SerializeAsString());
  pb::ArenaRecord current = stored;
  ASSERT_TRUE(is_continued(stored, current));
  std::set<std::string> names;
  find_unnoticed_losses(current, "", [&] { return !is_continued(stored, current); }, names);
  EXPECT_THAT(
      names,
      UnorderedElementsAre(
          // continues_record() compares the ticks.
          "segment_first_ticks", "scheduled_ticks", "tail.format_version", "tail.tick_count",
          "tail.state_hashes", "tail.encoded_ticks", "tail.command_ticks", "tail.command_offsets",
          "access.recent_actions",
          // Derived from other fields, or times of a change whose content is compared.
          "access.approved_names.hash", "access.approved_names.entries.revision",
          "access.links.participant_count", "participants.opened_revision",
          "programs.expired_round",
          // How the arena runs.
          "participants.sessions", "participants.discarded_tick_max", "is_awake", "is_suspended",
          "suspension_reason", "suspension_count", "suspect_tick", "replicas", "last_replica_id",
          "replica_set_version", "fences", "last_tick_cost_us",
          // How it is stored.
          "arena_id", "properties.idempotency_key", "properties.segment_tick_count",
          "properties.segment_bytes", "properties.history_id", "properties.former_arena_ids",
          "checkpoints", "kept_checkpoints", "checkpoint_count", "first_tick", "start_digest",
          "retired_start_ticks", "archival_count", "used_at_unix_s", "used_revision",
          "uploaded_state_hash", "lineage_position", "blob_digests", "packs", "copy_lineages"));
}

TEST(RecordOrder, LossOfEveryFieldOfAProgramIsNoticedUnlessItIsListed) {
  pb::ParticipantPrograms owner;
  fill_message(owner);
  pb::ArenaRecord stored;
  stored.set_change_count(10);
  stored.mutable_programs()->set_last_program_id(1);
  stored.mutable_programs()->add_participants(owner.SerializeAsString());
  const auto is_noticed = [&] {
    pb::ArenaRecord current = stored;
    current.mutable_programs()->set_participants(0, owner.SerializeAsString());
    return !is_continued(stored, current);
  };
  ASSERT_FALSE(is_noticed());
  std::set<std::string> names;
  find_unnoticed_losses(owner, "", is_noticed, names);
  EXPECT_THAT(
      names, UnorderedElementsAre("programs.versions.saved_at_unix_s", "programs.versions.revision",
                                  "deletion_revision", "rounds.runs.name"));
}

/// Returns a record at revision 9, whose participant 1 has `programs` and whose last program is 2.
pb::ArenaRecord make_record(const std::string& programs, const std::string& fields = "") {
  pb::ArenaRecord record;
  pb::ParticipantPrograms owner;
  EXPECT_TRUE(
      TextFormat::ParseFromString("change_count: 9 tail {first_tick: 1}" + fields, &record));
  EXPECT_TRUE(TextFormat::ParseFromString("participant_id: 1 " + programs, &owner));
  record.mutable_programs()->set_last_program_id(2);
  record.mutable_programs()->add_participants(owner.SerializeAsString());
  return record;
}

TEST(RecordOrder, LaterChangesOfProgramsDifferFromLostOnes) {
  const pb::ArenaRecord stored =
      make_record("programs {program_id: 1 versions {version: 1} versions {version: 2}}");
  for (const char* later :
       {"programs {program_id: 1 versions {version: 3}}", "deletion_revision: 10"}) {
    EXPECT_TRUE(is_continued(stored, make_record(later))) << later;
  }
  for (const char* earlier :
       {"programs {program_id: 1 versions {version: 1}}", "deletion_revision: 9",
        "programs {program_id: 1 versions {version: 2 frame: 'other'} versions {version: 3}}",
        "programs {program_id: 2 versions {version: 1}} deletion_revision: 10"}) {
    EXPECT_FALSE(is_continued(stored, make_record(earlier))) << earlier;
  }
}

TEST(RecordOrder, OnlyTheNewestVersionMustRemainWhileItsProgramDoes) {
  const pb::ArenaRecord stored =
      make_record("programs {program_id: 1 versions {version: 1} versions {version: 2}}");
  EXPECT_EQ(
      find_dropped_version(stored, make_record("programs {program_id: 1 versions {version: 3}}")),
      "version=2 of program_id=1");
  for (const char* later : {"programs {program_id: 1 versions {version: 2} versions {version: 3}}",
                            "deletion_revision: 10"}) {
    EXPECT_EQ(find_dropped_version(stored, make_record(later)), std::nullopt) << later;
  }
}

TEST(RecordOrder, ExpiredAndReplacedInputsAreNotLost) {
  const pb::ArenaRecord stored = make_record("rounds {round: 1 runs {version: 1}}");
  pb::ArenaRecord current = make_record("rounds {round: 2}");
  EXPECT_FALSE(is_continued(stored, current));
  current.mutable_programs()->set_expired_round(1);
  EXPECT_TRUE(is_continued(stored, current));
  std::string rounds;
  for (int round = 2; round <= 33; ++round) {
    rounds += fmt::format("rounds {{round: {}}}", round);
  }
  EXPECT_TRUE(is_continued(stored, make_record(rounds)));
  const std::string runs = "rounds {round: 1 runs {version: 2} runs {version: 3} runs {version: 4}";
  EXPECT_FALSE(is_continued(stored, make_record(runs + "}")));
  EXPECT_TRUE(is_continued(stored, make_record(runs + "runs {version: 5}}")));
}

TEST(RecordOrder, DroppedInputsOfARemovedStudentAreNotLost) {
  const pb::ArenaRecord stored = make_record("rounds {round: 1}", " participants {}");
  EXPECT_FALSE(is_continued(stored, make_record("", " participants {}")));
  EXPECT_TRUE(is_continued(stored, make_record("", " participants {is_removed: true}")));
}

TEST(RecordOrder, OnlyALaterApprovalReplacesAWithdrawal) {
  const auto make_names = [](const std::string& fields) {
    return make_record("", "access {approved_names {entries {participant_id: 1 " + fields + "}}}");
  };
  const pb::ArenaRecord stored = make_names("revision: 8");
  EXPECT_FALSE(is_continued(stored, make_names("name: 'Ada' revision: 7")));
  EXPECT_TRUE(is_continued(stored, make_names("name: 'Ada' revision: 10")));
  EXPECT_TRUE(is_continued(stored, make_record("")));
  EXPECT_FALSE(is_continued(make_names("name: 'Ada' revision: 8"), make_record("")));
}

TEST(RecordOrder, LossOfEveryFieldOfACommandIsNoticed) {
  pb::LoggedTick stored;
  fill_message(*stored.add_commands());
  pb::LoggedTick current;
  current.add_commands()->set_data("other");
  pb::LoggedCommand& command = *current.add_commands() = stored.commands(0);
  ASSERT_TRUE(has_commands(stored, current));
  std::set<std::string> names;
  find_unnoticed_losses(command, "", [&] { return !has_commands(stored, current); }, names);
  EXPECT_THAT(names, testing::IsEmpty());
}

}  // namespace
}  // namespace tickarena
