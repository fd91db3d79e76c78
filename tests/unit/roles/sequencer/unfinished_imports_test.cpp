#include "proto/partition.pb.h"
#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using UnfinishedImports = SequencerFixture;

TEST_F(UnfinishedImports, AreLimitedForEachOwnerButCanBeResumedOrDeleted) {
  start_cluster();
  const auto start_import = [&](const std::string& owner, int file_index) {
    pb::ArenaRecord record;
    record.mutable_properties()->set_owner(owner);
    record.mutable_properties()->set_is_imported(true);
    record.mutable_properties()->set_idempotency_key(fmt::format("import-{}", file_index));
    record.set_first_tick(1);
    record.mutable_tail()->set_first_tick(1);
    pb::ArenaRequest request;
    request.mutable_restore()->set_record(record.SerializeAsString());
    return call_leader(request);
  };
  const uint64_t first_id = start_import("ada", 0).arena().arena_id();
  for (int index = 1; index < 8; ++index) {
    ASSERT_EQ(start_import("ada", index).error_message(), "");
  }
  EXPECT_EQ(start_import("ada", 8).error_code(), static_cast<uint32_t>(ErrorCode::kLimitExceeded));
  EXPECT_EQ(start_import("ada", 0).arena().arena_id(), first_id);
  EXPECT_EQ(start_import("bob", 8).error_message(), "");

  pb::ArenaRequest listing;
  listing.mutable_list()->set_owner("bob");
  EXPECT_EQ(call_leader(listing).list().arenas_size(), 0);

  pb::ArenaRequest deletion;
  deletion.mutable_deletion()->set_arena_id(first_id);
  ASSERT_EQ(call_leader(deletion).error_message(), "");
  EXPECT_EQ(start_import("ada", 8).error_message(), "");
}

}  // namespace
}  // namespace tickarena
