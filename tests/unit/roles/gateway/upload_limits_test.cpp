#include <gmock/gmock.h>

#include "gateway_fixture.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class UploadLimits : public GatewayFixture {
 protected:
  std::string sign_student_token(const std::string& subject) {
    return authority
        .sign_token({.role = Role::kStudent,
                     .arena_id = kArena,
                     .subject = subject,
                     .expires_at = client_environment.get_wall_time() + 1h,
                     .grantor = "ada"})
        .value();
  }

  /// Counts the response in `status_counts`.
  void start_creation(const std::string& token, const Bytes& body) {
    http_client.send_request(
        "http://gateway", {"POST", "/v1/arenas", {{"Authorization", "Bearer " + token}}, body}, 20s,
        [this](const Result<HttpResponse>& response) { ++status_counts[response.value().status]; });
  }

  static Bytes make_creation_body(size_t padding_size = 0) {
    return R"({"name": "Lesson", "scene": {}})" + Bytes(padding_size, ' ');
  }

  const std::string teacher_token = sign_token(Role::kTeacher, std::nullopt, "ada");
  std::map<unsigned, int> status_counts;
};

TEST_F(UploadLimits, StudentTakesNeitherTheTeachersShareNorTheClasses) {
  auto& raw_client = client_machine.emplace<StreamRecorder>(client_environment);
  for (int index = 0; index < 96; ++index) {
    raw_client.send(raw_client.connect("gateway:80"),
                    fmt::format("POST /v1/arenas/{}/programs HTTP/1.1\r\nHost: gateway\r\n"
                                "Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
                                kArena, sign_student_token("eve"), 256 << 10));
  }
  simulation.run_for(1s);
  const nlohmann::json program{
      {"name", "Maze"}, {"language", "python"}, {"source", Bytes(8'000, 'x')}};
  EXPECT_LT(call_api(sign_student_token("zoe"), "POST", "/v1/arenas/10001/programs", program.dump())
                .status,
            300);
  EXPECT_EQ(call_api(teacher_token, "POST", "/v1/arenas", make_creation_body(8'000)).status, 201);
}

TEST_F(UploadLimits, BodyWithTooManyValuesIsRefusedBeforeItIsParsed) {
  const auto send_values = [&](int count) {
    Bytes body = R"({"name": "Lesson", "scene": [)";
    for (int index = 0; index < count; ++index) {
      body += "{ },";
    }
    // A parser would report the missing end.
    return call_api(teacher_token, "POST", "/v1/arenas", body);
  };
  EXPECT_EQ(send_values(500'000).get_error_code(), "malformed");
  const ApiResponse refusal = send_values(500'100);
  EXPECT_EQ(refusal.status, 413);
  EXPECT_THAT(refusal.raw.body, HasSubstr("JSON values"));
}

TEST_F(UploadLimits, LargeScenesAreParsedOneAtATime) {
  gateway_machine.set_background_task_delay(2s);
  for (int index = 0; index < 3; ++index) {
    start_creation(teacher_token, make_creation_body(100'000 + index));
    start_creation(teacher_token, make_creation_body(index));
  }
  simulation.run_for(3s);
  EXPECT_THAT(status_counts, ElementsAre(std::pair(201, 4)));
  simulation.run_for(4s);
  EXPECT_THAT(status_counts, ElementsAre(std::pair(201, 6)));
}

TEST_F(UploadLimits, OneTeacherCannotTakeAllCreations) {
  gateway_machine.set_background_task_delay(2s);
  for (int index = 0; index < 260; ++index) {
    start_creation(teacher_token, "{}");
  }
  simulation.run_for(1s);
  EXPECT_THAT(status_counts, ElementsAre(std::pair(429, 4)));
  const std::string other_token = sign_token(Role::kTeacher, std::nullopt, "bob");
  EXPECT_EQ(call_api(other_token, "POST", "/v1/arenas", make_creation_body()).status, 201);
}

}  // namespace
}  // namespace tickarena
