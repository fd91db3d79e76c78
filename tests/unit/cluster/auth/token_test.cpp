#include "cluster/auth/token.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <jwt.h>

#include "cluster/auth/token_keys.hpp"
#include "net/base64.hpp"

namespace tickarena {
namespace {

using std::chrono::seconds;
using std::chrono::sys_seconds;

constexpr std::string_view kKey = "0123456789abcdef0123456789abcdef";
constexpr sys_seconds kNow{seconds(1'000)};
constexpr sys_seconds kExpiry{seconds(2'000)};
constexpr const char* kValidClaims = R"({"aud":"test","exp":2000,"role":"student","arena":10001})";

TokenAuthority make_authority(std::string_view key = kKey, const std::string& audience = "test") {
  return TokenAuthority::create(std::string(key), audience).value();
}

/// Signs as an outside issuer would.
std::string sign_claims(const char* claims_json, jwt_alg_t algorithm = JWT_ALG_HS256,
                        const char* header_json = nullptr) {
  jwt_t* jwt = nullptr;
  jwt_new(&jwt);
  jwt_add_grants_json(jwt, claims_json);
  if (algorithm != JWT_ALG_NONE) {
    jwt_set_alg(jwt, algorithm, reinterpret_cast<const unsigned char*>(kKey.data()), kKey.size());
  }
  const std::unique_ptr<char, void (*)(void*)> token(jwt_encode_str(jwt), std::free);
  jwt_free(jwt);
  if (header_json == nullptr) {
    return token.get();
  }
  const std::string input = encode_base64_url(header_json) + '.' + encode_base64_url(claims_json);
  return input + '.' + encode_base64_url(compute_signature({.text = std::string(kKey)}, input));
}

void expect_unauthenticated(const std::string& token) {
  const Result<TokenClaims> claims = make_authority().verify_token(token, kNow);
  ASSERT_FALSE(claims) << token;
  EXPECT_EQ(claims.error().code, ErrorCode::kUnauthenticated) << token;
  EXPECT_THAT(claims.error().message, testing::Not(testing::HasSubstr("eyJ")));
}

TEST(Token, CarriesItsClaimsUntilExpiry) {
  const TokenAuthority authority = make_authority();
  const std::string subject(kSubjectBytesMax, '"');
  const std::string token =
      authority.sign_token({Role::kTeacher, ArenaId{10001}, subject, kExpiry}).value();
  const TokenClaims claims = authority.verify_token(token, kExpiry - seconds(1)).value();
  EXPECT_EQ(claims.role, Role::kTeacher);
  EXPECT_EQ(claims.arena_id, ArenaId{10001});
  EXPECT_EQ(claims.subject, subject);
  EXPECT_EQ(claims.expires_at, kExpiry);
  EXPECT_EQ(authority.verify_token(token, kExpiry).error().code, ErrorCode::kTokenExpired);
}

TEST(Token, AcceptsOnlyTheFixedAlgorithm) {
  EXPECT_TRUE(make_authority().verify_token(sign_claims(kValidClaims), kNow));
  expect_unauthenticated(sign_claims(kValidClaims, JWT_ALG_NONE));
  expect_unauthenticated(sign_claims(kValidClaims, JWT_ALG_HS512));
}

TEST(Token, RejectsAnotherKeyOrAudience) {
  const TokenClaims claims{Role::kAdmin, std::nullopt, "admin", kExpiry};
  expect_unauthenticated(make_authority(generate_token_key()).sign_token(claims).value());
  expect_unauthenticated(make_authority(kKey, "other").sign_token(claims).value());
}

TEST(Token, RejectsEveryTruncationAndChangedCharacter) {
  const std::string token = sign_claims(kValidClaims);
  for (size_t index = 0; index < token.size(); ++index) {
    expect_unauthenticated(token.substr(0, index));
    for (const char replacement : {'A', '.', '\0', '\xFF'}) {
      if (std::string changed = token; std::exchange(changed[index], replacement) != replacement) {
        expect_unauthenticated(changed);
      }
    }
  }
  expect_unauthenticated(token + std::string(1, '\0'));
}

TEST(Token, RejectsSignedButInvalidClaims) {
  for (const char* claims : {
           R"({"aud":"test","exp":2000,"nbf":1500.5,"role":"student","arena":1})",
           R"({"aud":"test","exp":2000,"nbf":1e300,"role":"student","arena":1})",
           R"({"aud":"test","exp":2000,"nbf":"1500","role":"student","arena":1})",
           R"({"aud":"test","exp":2000,"iat":1500.5,"role":"student","arena":1})",
           R"({"aud":"test","exp":2000,"sub":7,"role":"student","arena":1})",
           R"({"aud":["a","b"],"exp":2000,"role":"student","arena":1})",
           R"({"aud":{"a":"test"},"exp":2000,"role":"student","arena":1})",
           R"({"exp":2000,"role":"student","arena":1})",
           R"({"aud":"test","role":"student","arena":1})",
           R"({"aud":"test","exp":"2000","role":"student","arena":1})",
           R"({"aud":"test","exp":9000000000000,"role":"student","arena":1})",
           R"({"aud":"test","exp":2000,"role":"root","arena":1})",
           R"({"aud":"test","exp":2000,"role":"student","sub":"ada"})",
           R"({"aud":"test","exp":2000,"role":"teacher"})",
           R"({"aud":"test","exp":2000,"role":"teacher","sub":"ada","arena":"1"})",
           R"({"aud":"test","exp":2000,"role":"teacher","sub":"ada","arena":-1})",
           R"({"aud":"test","exp":2000,"role":"admin","sub":"ada","arena":1})",
           R"({"aud":"test","exp":2000,"role":"teacher","sub":"a\nb"})",
       }) {
    SCOPED_TRACE(claims);
    expect_unauthenticated(sign_claims(claims));
  }
}

TEST(Token, NeedsALongKey) {
  EXPECT_FALSE(TokenAuthority::create("", "test"));
  EXPECT_FALSE(TokenAuthority::create(std::string(31, 'k'), "test"));
  EXPECT_EQ(generate_token_key().size(), 64);
  EXPECT_NE(generate_token_key(), generate_token_key());
}

/// Enables the token keys of `authority`, and deletes `fingerprint`.
void delete_key(TokenAuthority& authority, uint64_t fingerprint, sys_seconds deleted_at = kNow) {
  pb::KeyRegistry registry;
  for (const uint64_t enabled_key : authority.list_fingerprints(pb::KEY_KIND_TOKEN)) {
    pb::KeyEntry& entry = *registry.add_entries();
    entry.set_fingerprint(enabled_key);
    entry.set_kind(pb::KEY_KIND_TOKEN);
  }
  pb::KeyEntry& entry = *registry.add_entries();
  entry.set_fingerprint(fingerprint);
  entry.set_deleted_at_unix_s(deleted_at.time_since_epoch().count());
  authority.set_revocations(RevocationSet(KeyPolicy(KeyRegistry(registry), true, {})));
}

TEST(Token, DeletedKeyNeitherSignsNorVerifiesAfterAnyReload) {
  const std::string new_key = generate_token_key();
  const std::string both_keys = fmt::format("{}\n{}", kKey, new_key);
  TokenAuthority authority = make_authority(both_keys);
  const TokenClaims claims{Role::kAdmin, std::nullopt, "ada", kExpiry};
  delete_key(authority, authority.list_fingerprints(pb::KEY_KIND_TOKEN).front());
  for (const std::string& file : {both_keys, new_key, both_keys}) {
    ASSERT_TRUE(authority.set_keys(file, ""));
    EXPECT_FALSE(authority.verify_token(sign_claims(kValidClaims), kNow));
    EXPECT_TRUE(make_authority(new_key).verify_token(authority.sign_token(claims).value(), kNow));
  }
  ASSERT_TRUE(authority.set_keys(kKey, ""));
  EXPECT_FALSE(authority.sign_token(claims));
}

TEST(Token, OriginIsUnknownOnlyInTheFormsOfReleasesBefore030) {
  const TokenAuthority authority = make_authority();
  for (const auto& [fields, expected_origin] : std::vector<std::pair<const char*, UnknownOrigin>>{
           {R"("sub":"ada")", UnknownOrigin::kIssuer},
           {R"("grantor":"ada","link":1)", UnknownOrigin::kCreators},
           {R"("grantor":"demo","link":1)", UnknownOrigin::kCreators},
           {R"("grantor":"ada","link":1,"link_nonce":2000,"sub":"a")", UnknownOrigin::kCreators},
           {R"("link":1)", UnknownOrigin::kCreatorsAndTime},
           {R"("iat":1)", UnknownOrigin::kCreatorsAndTime},
           {R"("grantor":"ada","link":1,"link_nonce":77)", UnknownOrigin::kNone},
           {R"("issuer_key":0,"sub":"ada")", UnknownOrigin::kNone}}) {
    const std::string payload =
        fmt::format(R"({{"arena":1,"aud":"test","exp":2000,"role":"student",{}}})", fields);
    const TokenClaims claims = authority.verify_token(sign_claims(payload.c_str()), kNow).value();
    EXPECT_EQ(claims.unknown_origin, expected_origin) << fields;
    const std::string renewed_token = authority.sign_token(claims).value();
    EXPECT_EQ(authority.verify_token(renewed_token, kNow)->unknown_origin, expected_origin)
        << fields;
  }
}

TEST(Token, UnknownOriginEndsWithARevocationThatCouldCoverIt) {
  const auto is_accepted = [](UnknownOrigin origin, bool deletes_key, sys_seconds time) {
    TokenAuthority authority = make_authority();
    RevocationSet revocations;
    revocations.revoke_subject("other", time);
    deletes_key ? delete_key(authority, 7, time) : authority.set_revocations(revocations);
    const Result<std::string> token = authority.sign_token({.arena_id = ArenaId{1},
                                                            .expires_at = kExpiry,
                                                            .issued_at = kNow,
                                                            .unknown_origin = origin});
    return authority.verify_token(token.value(), kNow).has_value();
  };
  for (const bool deletes_key : {false, true}) {
    EXPECT_TRUE(is_accepted(UnknownOrigin::kNone, deletes_key, kNow));
    EXPECT_EQ(is_accepted(UnknownOrigin::kIssuer, deletes_key, kNow), !deletes_key);
    EXPECT_FALSE(is_accepted(UnknownOrigin::kCreators, deletes_key, kNow));
    EXPECT_TRUE(is_accepted(UnknownOrigin::kCreators, deletes_key, kNow - seconds(1)));
    EXPECT_EQ(is_accepted(UnknownOrigin::kCreatorsAndTime, deletes_key, kNow - seconds(1)),
              deletes_key);
  }
}

TEST(Token, EndsOnlyIfTheKeyOfItsCreatorWasDeletedBeforeThatTokenExpired) {
  constexpr uint64_t kCreatorKey = 7;
  TokenAuthority authority = make_authority();
  const std::string token =
      authority
          .sign_token(
              {.arena_id = ArenaId{1}, .expires_at = kExpiry, .creator_token = {kCreatorKey, kNow}})
          .value();
  delete_key(authority, kCreatorKey, kNow);
  EXPECT_TRUE(authority.verify_token(token, kNow + seconds(1)));
  delete_key(authority, kCreatorKey, kNow - seconds(1));
  EXPECT_FALSE(authority.verify_token(token, kNow + seconds(1)));
}

TEST(Token, KeyWithAByteOrderMarkVerifiesOnAnyLine) {
  const std::string mark = "\xEF\xBB\xBF";
  const std::string token = sign_claims(kValidClaims);
  const std::string input = token.substr(0, token.rfind('.'));
  const std::string earlier_release_token =
      input + '.' + encode_base64_url(compute_signature({.text = mark + std::string(kKey)}, input));
  const std::string new_key = generate_token_key();
  for (const std::string& keys : {fmt::format("{}\n{}{}", new_key, mark, kKey),
                                  fmt::format("{}{}\n{}", mark, new_key, kKey)}) {
    EXPECT_TRUE(make_authority(keys).verify_token(token, kNow));
    EXPECT_TRUE(make_authority(keys).verify_token(earlier_release_token, kNow));
  }
  EXPECT_FALSE(make_authority(mark + new_key).verify_token(earlier_release_token, kNow));
  const std::string commented_keys = fmt::format("{}\n{}# {}", new_key, mark, kKey);
  EXPECT_EQ(make_authority(commented_keys).list_fingerprints(pb::KEY_KIND_TOKEN).size(), 1);
}

TEST(Token, OpensOnlyItsArena) {
  EXPECT_TRUE(check_arena_access({Role::kSpectator, ArenaId{1}}, ArenaId{1}));
  EXPECT_TRUE(check_arena_access({Role::kAdmin}, ArenaId{1}));
  EXPECT_FALSE(check_arena_access({Role::kTeacher, ArenaId{2}}, ArenaId{1}));
  EXPECT_FALSE(check_arena_access({Role::kTeacher}, ArenaId{1}));
}

TEST(Token, AcceptsFractionalTimesAndAnAudienceList) {
  const std::string token = sign_claims(R"({"aud":["mail","test"],"exp":2000.5,"iat":900.25,
      "nbf":9e2,"role":"student","arena":1,"name":null})");
  const TokenClaims claims = make_authority().verify_token(token, kNow).value();
  EXPECT_EQ(claims.expires_at, kExpiry);
  EXPECT_EQ(claims.issued_at, sys_seconds(seconds(900)));
}

TEST(Token, ChecksTheTypeAndExtensionsInItsHeader) {
  for (const char* header : {R"({"alg":"HS256"})", R"({"alg":"HS256","typ":"at+jwt","kid":"1"})",
                             R"({"alg":"HS256","typ":"application/AT+JWT"})"}) {
    EXPECT_TRUE(
        make_authority().verify_token(sign_claims(kValidClaims, JWT_ALG_HS256, header), kNow))
        << header;
  }
  for (const char* header : {R"({"alg":"HS256","typ":"logout+jwt"})",
                             R"({"alg":"HS256","crit":["b64"]})", R"({"alg":"none"})", "[]"}) {
    expect_unauthenticated(sign_claims(kValidClaims, JWT_ALG_HS256, header));
  }
}

}  // namespace
}  // namespace tickarena
