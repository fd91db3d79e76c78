#include "roles/controller/revocation_queue.hpp"

#include <gmock/gmock.h>

namespace tickarena {
namespace {

TEST(RevocationQueue, OnlyARestoreOrAStoredSubjectPassesTheLimit) {
  std::map<std::string, int64_t> stored_times;
  for (size_t index = 1; index < get_revocation_count_max(false); ++index) {
    stored_times[std::to_string(index)] = 1;
  }
  RevocationQueue queue;
  for (const std::string subject : {"9", "ada", "bob", "restored"}) {
    SubjectRevocations report;
    report.Add()->set_subject(subject);
    report[0].set_is_restored(subject == "restored");
    queue.add_revocations(report);
  }
  SubjectRevocations logged;
  queue.take_revocations(stored_times, logged);
  std::map<std::string, int64_t> logged_times;
  merge_revocations(logged, logged_times);
  EXPECT_THAT(logged_times, testing::ElementsAre(testing::Key("9"), testing::Key("ada"),
                                                 testing::Key("restored")));
}

}  // namespace
}  // namespace tickarena
