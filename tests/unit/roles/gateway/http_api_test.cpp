#include <gmock/gmock.h>

#include <set>

#include "gateway_fixture.hpp"
#include "net/base64.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kCreateBody = R"({"name": "New", "scene": {}})";

class HttpApiTest : public GatewayFixture {
 protected:
  TokenClaims verify_token(const json& token) {
    return authority.verify_token(token.get<std::string>(), client_environment.get_wall_time())
        .value();
  }

  std::string admin_token = sign_token(Role::kAdmin, {}, "admin");
  std::string owner_token = sign_token(Role::kTeacher, {}, "ada");
};

TEST_F(HttpApiTest, SaturatedSimulatorsOrSequencersRefuseNewArenasButNotJoins) {
  pb::NodeLoad simulator_load;
  simulator_load.set_core_count(4);
  simulator_load.set_replica_core_count(3.5);
  simulator_load.set_busy_core_count(3.5);
  pb::NodeLoad sequencer_load;
  sequencer_load.set_main_loop_utilization(0.7F);
  sequencer.arenas[kOtherArena].add_replicas();
  const auto publish_load = [&](const pb::NodeLoad& load) {
    sequencer.load = load;
    sequencer.publish_map();
    simulation.run_for(100ms);
  };
  for (const auto& [load, cause] : {std::pair(simulator_load, "7.0 of 8 simulator cores"),
                                    std::pair(sequencer_load, "uses 70% of a core")}) {
    publish_load(load);
    const ApiResponse response = call_api(admin_token, "POST", "/v1/arenas", kCreateBody);
    EXPECT_EQ(response.status, 503);
    EXPECT_EQ(response.get_error_code(), "overloaded");
    EXPECT_THAT(response.raw.body, HasSubstr(cause));
    // A hibernated arena waits in its leader's admission queue.
    EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas/10001/join").status, 200);
    EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas/10002/join").status, 200);
  }
  publish_load({});
  EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas", kCreateBody).status, 201);
}

TEST_F(HttpApiTest, GatewayListsItselfFirstOnlyWhileItHasFewSessions) {
  const auto count_first_urls = [&](uint32_t session_count) {
    sequencer.load.set_session_count(session_count);
    sequencer.publish_map();
    simulation.run_for(100ms);
    std::set<std::string> urls;
    for (int index = 0; index < 30; ++index) {
      urls.insert(call_api(admin_token, "POST", "/v1/arenas/10001/join")
                      .json.at("gateway_urls")
                      .at(0)
                      .get<std::string>());
    }
    return urls.size();
  };
  EXPECT_EQ(count_first_urls(200), 1);
  EXPECT_EQ(count_first_urls(201), 2);
}

TEST_F(HttpApiTest, NoTokenIsAcceptedUntilTheRevocationsAreKnown) {
  authority.require_revocations("the node has no cluster map yet");
  EXPECT_EQ(call_api(admin_token, "GET", "/v1/arenas").get_error_code(), "unavailable");
  authority.set_revocations({});
  EXPECT_EQ(call_api(admin_token, "GET", "/v1/arenas").status, 200);
}

TEST_F(HttpApiTest, EachEndpointAdmitsExactlyTheListedCallers) {
  const std::map<std::string, std::string> tokens = {
      {"admin", admin_token},
      {"owner", owner_token},
      {"other owner", sign_token(Role::kTeacher, {}, "bob")},
      {"teacher", sign_token(Role::kTeacher, kArena, "")},
      {"student", sign_token(Role::kStudent, kArena, "ada")},
      {"spectator", sign_token(Role::kSpectator, kArena, "")},
      {"other teacher", sign_token(Role::kTeacher, kOtherArena, "ada")},
      {"other student", sign_token(Role::kStudent, kOtherArena, "eve")},
      {"other spectator", sign_token(Role::kSpectator, kOtherArena, "")},
  };
  struct Endpoint {
    std::string method;
    std::string target;
    Bytes body;
    std::set<std::string> callers;
  };
  const std::vector<Endpoint> endpoints = {
      {"POST", "/v1/arenas", kCreateBody, {"admin", "owner", "other owner"}},
      {"GET", "/v1/arenas", "", {"admin", "owner", "other owner"}},
      {"GET", "/v1/arenas/10001", "", {"admin", "owner", "teacher"}},
      {"DELETE", "/v1/arenas/10001", "", {"admin", "owner"}},
      {"POST", "/v1/arenas/10001/links", R"({"role": "student"})", {"admin", "owner", "teacher"}},
      {"GET", "/v1/arenas/10001/history", "", {"admin", "owner", "teacher"}},
      {"POST", "/v1/arenas/10001/join", "", {"admin", "owner", "teacher", "student", "spectator"}},
      {"POST", "/v1/tokens", R"({"role": "teacher", "subject": "eve"})", {"admin"}},
      {"GET", "/v1/cluster", "", {"admin"}},
  };
  const std::string expired_token = sign_token(Role::kAdmin, {}, "admin", -1s);
  const auto initial_arenas = sequencer.arenas;
  for (const auto& [method, target, body, callers] : endpoints) {
    SCOPED_TRACE(fmt::format("{} {}", method, target));
    EXPECT_EQ(send_request({method, target, {}, body}).status, 401);
    EXPECT_EQ(call_api(admin_token + "x", method, target, body).get_error_code(),
              "unauthenticated");
    EXPECT_EQ(call_api(expired_token, method, target, body).get_error_code(), "token_expired");
    for (const auto& [caller, token] : tokens) {
      const unsigned status = call_api(token, method, target, body).status;
      if (callers.contains(caller)) {
        EXPECT_EQ(status / 100, 2) << caller;
      } else {
        EXPECT_EQ(status, 403) << caller;
        EXPECT_EQ(sequencer.arenas.size(), initial_arenas.size()) << caller;
      }
      sequencer.arenas = initial_arenas;
    }
  }
}

TEST_F(HttpApiTest, CreatesInspectsAndDeletesAnArena) {
  const ApiResponse created =
      call_api(owner_token, "POST", "/v1/arenas",
               R"({"name": "<b>\"[é", "scene": "{\"kind\": \"field\", \"bodies\": 5}"})");
  ASSERT_EQ(created.status, 201) << created.raw.body;
  EXPECT_FALSE(sequencer.arena_requests.back().create().scene().empty());
  const std::string target = "/v1/arenas/" + created.json.at("id").dump();
  const json arena = call_api(owner_token, "GET", target).json;
  EXPECT_EQ(arena.at("name"), "<b>\"[é");
  EXPECT_EQ(arena.at("owner"), "ada");
  EXPECT_EQ(arena.at("state"), "hibernated");
  EXPECT_EQ(call_api(owner_token, "GET", target + "/history?from_tick=9").raw.body, "page from 9");
  EXPECT_EQ(call_api(owner_token, "DELETE", target).status, 204);
  EXPECT_EQ(call_api(owner_token, "GET", target).status, 404);
}

TEST_F(HttpApiTest, UnknownPartitionIsNotFoundOnlyIfTheControllerConfirmsIt) {
  for (const bool is_answering : {false, true}) {
    sequencer.is_answering = is_answering;
    const unsigned expected_status = is_answering ? 404 : 503;
    EXPECT_EQ(call_api(admin_token, "GET", "/v1/arenas/10009").status, expected_status);
    EXPECT_EQ(
        call_api(admin_token, "POST", "/v1/tokens", R"({"role": "student", "arena_id": 10009})")
            .status,
        expected_status);
  }
}

TEST_F(HttpApiTest, CreatesAnArenaOnlyFromAValidCheckpoint) {
  Bytes checkpoint;
  world::World::create(scene::compile_scene("{}").value())->save(checkpoint);
  const auto create_fork = [&](const std::string& text) {
    return call_api(owner_token, "POST", "/v1/arenas",
                    json{{"name", "a"}, {"checkpoint", text}}.dump());
  };
  EXPECT_EQ(create_fork(encode_base64(checkpoint)).status, 201);
  EXPECT_EQ(sequencer.arena_requests.back().create().scene(), checkpoint);
  for (const char* text : {"=", "====", "QQ=Q", "QUJ*", "    "}) {
    EXPECT_THAT(create_fork(text).raw.body, HasSubstr("not base64")) << text;
  }
  for (size_t removed_size = 1; removed_size <= 3; ++removed_size) {
    const ApiResponse response =
        create_fork(encode_base64(checkpoint.substr(0, checkpoint.size() - removed_size)));
    EXPECT_EQ(response.status, 400);
    EXPECT_THAT(response.raw.body, HasSubstr("truncated"));
  }
  EXPECT_EQ(create_fork(encode_base64(Bytes((2 << 20) + 1, 'x'))).status, 413);
}

TEST_F(HttpApiTest, ListsOwnArenasAcrossPartitionsInPages) {
  json expected_ids = {kArena.value};
  for (int index = 0; index < 4; ++index) {
    expected_ids.push_back(call_api(owner_token, "POST", "/v1/arenas", kCreateBody).json.at("id"));
  }
  std::sort(expected_ids.begin(), expected_ids.end());
  json listed_ids;
  for (json after = 0; !after.is_null();) {
    const json page = call_api(owner_token, "GET", "/v1/arenas?limit=2&after=" + after.dump()).json;
    EXPECT_LE(page.at("arenas").size(), 2);
    for (const json& arena : page.at("arenas")) {
      listed_ids.push_back(arena.at("id"));
    }
    after = page.at("next_after");
  }
  EXPECT_EQ(listed_ids, expected_ids);
  EXPECT_EQ(call_api(admin_token, "GET", "/v1/arenas").json.at("arenas").size(), 6);
}

TEST_F(HttpApiTest, LinkYieldsANewIdentityPerJoin) {
  const json link =
      call_api(owner_token, "POST", "/v1/arenas/10001/links", R"({"role": "student"})").json;
  const std::string link_token = link.at("token");
  EXPECT_EQ(link.at("url"), "http://gateway:80/#token=" + link_token);

  const json first = call_api(link_token, "POST", "/v1/join").json;
  EXPECT_EQ(first.at("arena_name"), "Period 1");
  EXPECT_EQ(first.at("gateway_urls"),
            json::array({"ws://gateway:80/v1/commands", "wss://other:443/v1/commands"}));
  EXPECT_EQ(first.at("router_urls"), json::array({"ws://router:80/v1/view"}));
  const TokenClaims identity = verify_token(first.at("token"));
  EXPECT_EQ(identity.role, Role::kStudent);
  EXPECT_EQ(identity.arena_id, kArena);
  EXPECT_EQ(identity.expires_at, verify_token(link_token).expires_at);
  EXPECT_NE(call_api(link_token, "POST", "/v1/join").json.at("subject"), identity.subject);
  EXPECT_EQ(call_api(first.at("token"), "POST", "/v1/join").json.at("subject"), identity.subject);
}

TEST_F(HttpApiTest, AdminJoinsAsATeacherOfOneArena) {
  const TokenClaims identity =
      verify_token(call_api(admin_token, "POST", "/v1/arenas/10002/join").json.at("token"));
  EXPECT_EQ(identity.role, Role::kTeacher);
  EXPECT_EQ(identity.arena_id, kOtherArena);
}

TEST_F(HttpApiTest, RefusesBadInputAndNamesIt) {
  struct Case {
    HttpRequest request;
    std::string code;
    std::string message_part;
  };
  const auto make_post = [](const char* target, const Bytes& body) {
    return HttpRequest{"POST", target, {}, body};
  };
  const char* links = "/v1/arenas/10001/links";
  const std::vector<Case> cases = {
      {make_post("/v1/arenas", ""), "malformed", "not JSON"},
      {make_post("/v1/arenas", "\"\xFF"), "malformed", "not JSON"},
      {make_post("/v1/arenas", "[]"), "malformed", "object"},
      {make_post("/v1/arenas", Bytes(100'000, '[')), "too_large", "nested"},
      {make_post("/v1/arenas", Bytes(5 << 20, ' ')), "too_large",
       "a scene may have at most 2097152"},
      {make_post("/v1/arenas", R"({"name": "a", "scene": {}, "owner": "bob"})"), "invalid_argument",
       "owner"},
      {make_post("/v1/arenas", R"({"name": 5, "scene": {}})"), "invalid_argument", "name=5"},
      {make_post("/v1/arenas", R"({"name": "\u001b[2J", "scene": {}})"), "invalid_argument",
       "name"},
      {make_post("/v1/arenas", R"({"name": "\u009b2J", "scene": {}})"), "invalid_argument", "name"},
      {make_post("/v1/arenas", R"({"name": "a"})"), "invalid_argument", "scene"},
      {make_post("/v1/arenas", R"({"name": "a", "scene": {"kind": "moon"}})"), "invalid_argument",
       "moon"},
      {make_post(links, R"({"role": "admin"})"), "invalid_argument", "role=admin"},
      {make_post(links, R"({"role": "root"})"), "invalid_argument", "role=root"},
      {make_post(links, R"({"role": "student", "subject": "ada"})"), "invalid_argument", "subject"},
      {make_post(links, R"({"role": "student", "ttl_s": -1})"), "invalid_argument", "ttl_s=-1"},
      {make_post(links, R"({"role": "student", "ttl_s": 1e999})"), "malformed", "1e999"},
      {make_post(links, Bytes(5'000, ' ')), "too_large", "4096"},
      {make_post("/v1/tokens", R"({"role": "student"})"), "invalid_argument", "arena"},
      {make_post("/v1/join", ""), "invalid_argument", "names an arena"},
      {{.target = "/v1/arenas?limit=0"}, "invalid_argument", "limit=0"},
      {{.target = "/v1/arenas?limit=1001"}, "invalid_argument", "limit=1001"},
      {{.target = "/v1/arenas/"}, "invalid_argument", "id="},
      {{.target = "/v1/arenas/99999999999999999999"}, "invalid_argument", "id=9999"},
      {{.target = "/v1/arenas/10001/history?from_tick=\xFF"}, "invalid_argument", "from_tick="},
      {{.target = "/v1/arenas/10009"}, "not_found", "10009"},
      {{.target = "/v1/arenas/0"}, "not_found", "arena_id=0"},
      {{.method = "PUT", .target = "/v1/arenas"}, "not_found", "PUT"},
      {{.target = "/../../etc/passwd"}, "not_found", "passwd"},
      {{.target = "/v1/commands"}, "malformed", "WebSocket"},
  };
  for (const auto& [request, code, message_part] : cases) {
    SCOPED_TRACE(request.target + " " + request.body.substr(0, 60));
    const ApiResponse response =
        call_api(admin_token, request.method, request.target, request.body);
    EXPECT_EQ(response.get_error_code(), code);
    EXPECT_THAT(response.json.at("error").at("message").get<std::string>(),
                HasSubstr(message_part));
  }
  EXPECT_EQ(sequencer.arenas.size(), 2);
}

TEST_F(HttpApiTest, UnknownPartitionIsNotDeniedWithoutTheController) {
  sequencer.set_leadership(false);
  simulation.run_for(100ms);
  EXPECT_EQ(call_api(admin_token, "GET", "/v1/arenas/10009").get_error_code(), "unavailable");
}

TEST_F(HttpApiTest, CreationIsRepeatedAtANewLeaderWithTheSameKey) {
  sequencer.is_answering = false;
  simulation.schedule(1s, [&] {
    sequencer.is_answering = true;
    sequencer.set_leadership(true);
  });
  EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas", kCreateBody).status, 201);
  ASSERT_EQ(sequencer.arena_requests.size(), 2);
  EXPECT_EQ(sequencer.arena_requests[0].SerializeAsString(),
            sequencer.arena_requests[1].SerializeAsString());
}

// A teacher's creation is preceded by a count of their arenas, which these faults hit first.
TEST_F(HttpApiTest, CreationByATeacherOutlastsAChangeOfLeader) {
  const size_t arena_count = sequencer.arenas.size();
  sequencer.set_leadership(false);
  simulation.run_for(10ms);
  EXPECT_EQ(call_api(owner_token, "POST", "/v1/arenas", kCreateBody).get_error_code(), "no_quorum");

  sequencer.set_leadership(true);
  sequencer.is_answering = false;
  simulation.schedule(1s, [&] {
    sequencer.is_answering = true;
    sequencer.set_leadership(true);
  });
  EXPECT_EQ(call_api(owner_token, "POST", "/v1/arenas", kCreateBody).status, 201);
  EXPECT_EQ(sequencer.arenas.size(), arena_count + 1);
}

TEST_F(HttpApiTest, DistinguishesAnUnknownOutcomeFromNoQuorum) {
  sequencer.is_answering = false;
  EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas", kCreateBody).get_error_code(), "timeout");
  sequencer.set_leadership(false);
  simulation.run_for(10ms);
  EXPECT_EQ(call_api(admin_token, "POST", "/v1/arenas", kCreateBody).get_error_code(), "no_quorum");
  EXPECT_EQ(call_api(owner_token, "GET", "/v1/arenas").get_error_code(), "no_quorum");
}

// A hung object store takes 4 s to time out, which a leader that takes over later cannot report.
TEST_F(HttpApiTest, ReadThatANewLeaderHasNotAnsweredIsNoLostQuorum) {
  const auto get_error_code = [&] {
    return call_api(owner_token, "GET", fmt::format("/v1/arenas/{}", kArena)).get_error_code();
  };
  sequencer.is_answering = false;
  EXPECT_EQ(get_error_code(), "no_quorum");
  simulation.schedule(2s, [&] { sequencer.set_leadership(true); });
  EXPECT_EQ(get_error_code(), "unavailable");
  simulation.schedule(2s, [&] { sequencer.set_leadership(true); });
  simulation.schedule(3s, [&] { sequencer.set_leadership(false); });
  EXPECT_EQ(get_error_code(), "no_quorum");
}

TEST_F(HttpApiTest, ReadinessAndClusterStatusFollowTheLeaders) {
  const auto get_leader = [&] {
    return call_api(admin_token, "GET", "/v1/cluster")
        .json.at("partitions")
        .at(1)
        .at("leader_node_id");
  };
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 200);
  EXPECT_EQ(get_leader(), 1);
  sequencer_machine.kill_process();
  simulation.run_for(10ms);
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 503);
  EXPECT_EQ(send_request({.target = "/healthz"}).status, 200);
  EXPECT_EQ(get_leader(), nullptr);
}

TEST_F(HttpApiTest, ServesTheWebAppWithRevalidation) {
  const HttpResponse page = send_request({.target = "/?a=b"}).raw;
  EXPECT_EQ(page.body, "<html>");
  EXPECT_THAT(*find_header(page.headers, "Content-Security-Policy"),
              StartsWith("default-src 'self'"));
  const std::string entity_tag(*find_header(page.headers, "ETag"));
  EXPECT_EQ(send_request({.headers = {{"If-None-Match", entity_tag}}}).status, 304);
  EXPECT_EQ(find_header(send_request({.target = "/client.wasm"}).raw.headers, "Content-Type"),
            "application/wasm");
}

TEST_F(HttpApiTest, AllowsCrossOriginCallsIncludingFailedOnes) {
  const HttpResponse preflight = send_request({.method = "OPTIONS", .target = "/v1/join"}).raw;
  EXPECT_THAT(*find_header(preflight.headers, "Access-Control-Allow-Headers"),
              HasSubstr("Authorization"));
  EXPECT_EQ(find_header(send_request({.target = "/v1/cluster"}).raw.headers,
                        "Access-Control-Allow-Origin"),
            "*");
}

TEST_F(HttpApiTest, LinkGetsTheRequestedLifetimeOrANotice) {
  const std::string guest_token = sign_token(Role::kTeacher, kArena, "guest", 300s);
  for (const auto& [token, role, is_shortened] :
       {std::tuple(owner_token, "teacher", false), std::tuple(guest_token, "student", false),
        std::tuple(guest_token, "teacher", true)}) {
    const json body = {{"role", role}, {"ttl_s", 90 * 86'400}};
    const json link = call_api(token, "POST", "/v1/arenas/10001/links", body.dump()).json;
    const auto lifetime =
        verify_token(link.at("token")).expires_at - client_environment.get_wall_time();
    EXPECT_NEAR(lifetime.count(), is_shortened ? 300 : 90 * 86'400, 2);
    EXPECT_EQ(link.contains("notice"), is_shortened);
  }
}

TEST_F(HttpApiTest, EntityTagsAreComparedWeakly) {
  const std::string tag(find_header(send_request({}).raw.headers, "ETag").value());
  for (const std::string& value : {"W/" + tag, "\"other\", " + tag, std::string("*")}) {
    EXPECT_EQ(send_request({.headers = {{"If-None-Match", value}}}).status, 304) << value;
  }
  EXPECT_EQ(send_request({.headers = {{"If-None-Match", "\"other\""}}}).status, 200);
  EXPECT_EQ(send_request({.headers = {{"If-Match", "W/" + tag}}}).status, 412);
}

}  // namespace
}  // namespace tickarena
