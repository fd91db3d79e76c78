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

RevocationSet make_key_deletion(uint64_t fingerprint, sys_seconds deleted_at = kNow) {
  RevocationSet revocations;
  revocations.add_key_deletion(fingerprint);
  revocations.revoke_subject(format_key_subject(fingerprint), deleted_at);
  return revocations;
}

TEST(Token, GuestLinkEndsWithTheFirstDeletionThatFollowsItsIssueAndIsNotUndone) {
  constexpr uint64_t kCreatorKeyHash = 0xab;
  const auto get_time = [](int hour) { return kNow + std::chrono::hours(hour); };
  RevocationSet revocations;
  revocations.restrict_keys({1});
  const auto is_accepted = [&](int issue_hour, int expiry_hour) {
    return revocations
        .check_credential({.issued_at = get_time(issue_hour),
                           .key_hash = 1,
                           .creator_token = {kCreatorKeyHash, get_time(expiry_hour)}})
        .has_value();
  };
  // A stored subject may lack the time.
  revocations.revoke_subject("token-key-00000000000000ab", get_time(1));
  revocations.revoke_subject(format_key_subject(kCreatorKeyHash, get_time(4)), get_time(4));
  EXPECT_TRUE(is_accepted(0, 1));
  EXPECT_FALSE(is_accepted(0, 3));
  EXPECT_TRUE(is_accepted(2, 3));
  EXPECT_FALSE(is_accepted(2, 5));
  EXPECT_FALSE(is_accepted(5, 6));
  revocations.revoke_subject(format_reinstatement_subject(kCreatorKeyHash, get_time(1)),
                             get_time(1));
  EXPECT_TRUE(is_accepted(0, 3));
  revocations.revoke_subject(format_key_subject(kCreatorKeyHash, get_time(1)), get_time(1));
  EXPECT_TRUE(is_accepted(0, 3));
}

TEST(Token, DeletedKeyNeitherSignsNorVerifiesUntilAReloadRestoresIt) {
  const std::string new_key = generate_token_key();
  const std::string both_keys = fmt::format("{}\n{}", kKey, new_key);
  TokenAuthority authority = make_authority(both_keys);
  const std::string token = sign_claims(kValidClaims);
  const RevocationSet deletion = make_key_deletion(authority.get_key_fingerprints().front());
  authority.set_revocations(deletion);
  EXPECT_FALSE(authority.verify_token(token, kNow));
  EXPECT_TRUE(make_authority(new_key).verify_token(
      authority.sign_token({Role::kAdmin, std::nullopt, "ada", kExpiry}).value(), kNow));
  ASSERT_TRUE(authority.set_keys(both_keys, ""));
  EXPECT_FALSE(authority.verify_token(token, kNow)) << "an unchanged file restored the key";
  ASSERT_TRUE(authority.set_keys(new_key, ""));
  ASSERT_TRUE(authority.set_keys(both_keys, ""));
  authority.set_revocations(deletion);
  EXPECT_TRUE(authority.verify_token(token, kNow));

  authority.set_revocations({});
  authority.set_revocations(deletion);
  EXPECT_FALSE(authority.verify_token(token, kNow)) << "a confirmation covered a later deletion";
}

TEST(Token, EndsOnlyIfTheKeyOfItsCreatorWasDeletedBeforeThatTokenExpired) {
  constexpr uint64_t kCreatorKey = 7;
  TokenAuthority authority = make_authority();
  const std::string token =
      authority
          .sign_token(
              {.arena_id = ArenaId{1}, .expires_at = kExpiry, .creator_token = {kCreatorKey, kNow}})
          .value();
  authority.set_revocations(make_key_deletion(kCreatorKey, kNow));
  EXPECT_TRUE(authority.verify_token(token, kNow + seconds(1)));
  authority.set_revocations(make_key_deletion(kCreatorKey, kNow - seconds(1)));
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
  EXPECT_EQ(make_authority(commented_keys).get_key_fingerprints().size(), 1);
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
