#include "runtime/s3/s3_client.hpp"

#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/assert.hpp"
#include "base/text_file.hpp"
#include "runtime/s3/request_signature.hpp"

namespace tickarena {
namespace {

constexpr long kConnectTimeoutMs = 3000;
/// A request fails after this long, plus the time of its bytes at one of the two rates. Uploads and
/// their read-backs have the lower one, because dozens of them may share a narrow link.
constexpr long kRequestTimeoutMs = 4000;
constexpr size_t kUrgentBytesPerMsMin = 256;
constexpr size_t kBulkBytesPerMsMin = 8;
constexpr size_t kErrorBodyBytesMax = 16 << 10;
constexpr size_t kErrorCodeBytesMax = 64;
constexpr size_t kCredentialBytesMax = 1024;
constexpr size_t kCaFileBytesMax = size_t{4} << 20;
constexpr long kOkStatus = 200;
constexpr long kPartialContentStatus = 206;
constexpr long kForbiddenStatus = 403;
constexpr long kNotFoundStatus = 404;
constexpr long kUnsatisfiableRangeStatus = 416;

/// Returns "ACCESS_KEY_ID:SECRET_ACCESS_KEY".
Result<std::string> read_credentials(const std::string& path) {
  Result<std::string> text = read_text_file(path, kCredentialBytesMax);
  if (!text) {
    return make_error(ErrorCode::kUnavailable, "object_store.credentials_file: {}",
                      text.error().message);
  }
  text->erase(text->find_last_not_of("\r\n") + 1);
  const size_t colon_index = text->find(':');
  if (colon_index == 0 || colon_index == std::string::npos || colon_index + 1 == text->size() ||
      std::ranges::any_of(*text, [](char byte) { return byte <= ' ' || byte > '~'; })) {
    return make_error(ErrorCode::kUnavailable,
                      "object_store.credentials_file = \"{}\" must have one line of the form "
                      "ACCESS_KEY_ID:SECRET_ACCESS_KEY",
                      path);
  }
  return text;
}

/// Returns the value of the header Content-MD5, without which a bucket with Object Lock refuses a
/// PUT.
std::string compute_md5_text(ByteView content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  EVP_Digest(content.data(), content.size(), digest.data(), &size, EVP_md5(), nullptr);
  std::array<unsigned char, size_t{2} * EVP_MAX_MD_SIZE> text{};
  return {text.begin(),
          text.begin() + EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(size))};
}

/// Returns only the error code, because the rest of `body` can contain the access key id.
std::string parse_error_code(std::string_view body) {
  constexpr std::string_view kTag = "<Code>";
  const size_t tag_index = body.find(kTag);
  if (tag_index == std::string_view::npos) {
    return {};
  }
  body = body.substr(tag_index + kTag.size(), kErrorCodeBytesMax);
  return {body.begin(),
          std::ranges::find_if(body, [](unsigned char byte) { return std::isalnum(byte) == 0; })};
}

}  // namespace

struct S3Client::Request {
  std::string_view method;
  std::string key;
  ByteView content;
  /// A `size` of 0 requests no range.
  uint64_t offset = 0;
  uint64_t size = 0;
  bool is_urgent = false;
};

struct S3Client::Response {
  long status = 0;
  Bytes body;
  size_t body_bytes_max = 0;
  /// From the header Date; -1 without a valid one.
  time_t unix_s = -1;
};

Result<std::unique_ptr<S3Client>> S3Client::create(const ObjectStoreConfig& config) {
  TICKARENA_RETURN_IF_ERROR(read_credentials(config.credentials_file).map_error([](Error error) {
    return Error{ErrorCode::kInvalidArgument, std::move(error.message)};
  }));
  if (!config.ca_file.empty()) {
    if (const auto text = read_text_file(config.ca_file, kCaFileBytesMax); !text) {
      return make_error(text.error().code, "object_store.ca_file: {}", text.error().message);
    }
  }
  if (const CURLcode code = curl_global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    return make_error(ErrorCode::kIoError, "cannot initialize libcurl: {}",
                      curl_easy_strerror(code));
  }
  return std::unique_ptr<S3Client>(new S3Client(config));
}

S3Client::~S3Client() {
  std::ranges::for_each(idle_handles_, curl_easy_cleanup);
  curl_global_cleanup();
}

Result<void> S3Client::put_object(const std::string& key, ByteView content) {
  return send_request({"PUT", key, content}).map([](const Response& /*response*/) {});
}

Result<Bytes> S3Client::read_range(const ObjectRange& range, bool is_urgent) {
  Result<Response> response = send_request(
      {"GET", range.key, {}, range.offset, range.size, is_urgent}, kUnsatisfiableRangeStatus);
  TICKARENA_RETURN_IF_ERROR(response);
  if (response->status == kUnsatisfiableRangeStatus &&
      parse_error_code(response->body) == "InvalidRange") {
    return Bytes();
  }
  // Wrong bytes count as a loss, so they must not be the empty reply or error page of a proxy.
  const bool is_whole_object =
      response->status == kOkStatus && range.offset == 0 && response->body.size() == range.size;
  if (!is_whole_object && (response->status != kPartialContentStatus || response->body.empty())) {
    return make_store_error(
        ErrorCode::kUnavailable, "GET {} of {} bytes at offset={} got status={} with {} bytes",
        range.key, range.size, range.offset, response->status, response->body.size());
  }
  response->body.resize(std::min<size_t>(response->body.size(), range.size));
  return std::move(response->body);
}

Result<void> S3Client::delete_object(const std::string& key) {
  const Result<Response> response = send_request({"DELETE", key});
  return response || response.error().code == ErrorCode::kNotFound
             ? Result<void>()
             : tl::unexpected(response.error());
}

Result<S3Client::Response> S3Client::send_request(const Request& request, long accepted_status) {
  CURL* handle = nullptr;
  if (const std::lock_guard lock(mutex_); !idle_handles_.empty()) {
    handle = idle_handles_.back();
    idle_handles_.pop_back();
  }
  handle = handle != nullptr ? handle : curl_easy_init();
  TICKARENA_ASSERT(handle != nullptr);
  Result<Response> response = run_transfer(handle, request);
  curl_easy_reset(handle);
  if (response && response->status == kForbiddenStatus && response->unix_s > 0 &&
      parse_error_code(response->body) == "RequestTimeTooSkewed") {
    clock_offset_s_ = response->unix_s - std::time(nullptr);
    response = run_transfer(handle, request);
    curl_easy_reset(handle);
  }
  {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(handle);
  }
  const auto make_request_error = [&](ErrorCode code, const std::string& cause) {
    return make_store_error(code, "{} {}/{}/{}: {}", request.method, config_.endpoint,
                            config_.bucket, request.key, cause);
  };
  if (!response) {
    return make_request_error(ErrorCode::kUnavailable, response.error().message);
  }
  if (response->status / 100 == 2 || response->status == accepted_status) {
    return response;
  }
  // A missing bucket, or a proxy's 404, says nothing about the object.
  const std::string error_code = parse_error_code(response->body);
  return make_request_error(response->status == kNotFoundStatus && error_code == "NoSuchKey"
                                ? ErrorCode::kNotFound
                                : ErrorCode::kUnavailable,
                            fmt::format("status={} code={}", response->status, error_code));
}

Result<S3Client::Response> S3Client::run_transfer(CURL* handle, const Request& request) {
  // Read for each request, so that a replaced file needs no restart.
  const Result<std::string> credentials = read_credentials(config_.credentials_file);
  TICKARENA_RETURN_IF_ERROR(credentials);
  curl_slist* headers = nullptr;
  const auto add_header = [&](const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
  };
  const std::string path = fmt::format("/{}/{}", config_.bucket, request.key);
  std::ranges::for_each(make_signed_headers({.method = request.method,
                                             .endpoint = config_.endpoint,
                                             .path = path,
                                             .content = request.content,
                                             .region = config_.region,
                                             .credentials = *credentials,
                                             .unix_s = std::time(nullptr) + clock_offset_s_}),
                        add_header);
  if (request.size != 0) {
    add_header(
        fmt::format("Range: bytes={}-{}", request.offset, request.offset + request.size - 1));
  }
  Response response{.body_bytes_max = std::max<size_t>(request.size, kErrorBodyBytesMax)};
  CURLcode code = CURLE_OK;
  const auto set_option = [&](CURLoption option, auto value) {
    code = code != CURLE_OK ? code : curl_easy_setopt(handle, option, value);
  };
  if (!request.content.empty()) {
    add_header("Content-Type: application/octet-stream");
    add_header("Content-MD5: " + compute_md5_text(request.content));
    set_option(CURLOPT_POSTFIELDS, request.content.data());
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.content.size()));
  }
  set_option(CURLOPT_URL, (config_.endpoint + path).c_str());
  set_option(CURLOPT_CUSTOMREQUEST, std::string(request.method).c_str());
  set_option(CURLOPT_HTTPHEADER, headers);
  set_option(CURLOPT_PROXY, "");
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
  set_option(CURLOPT_TIMEOUT_MS,
             kRequestTimeoutMs + static_cast<long>((request.content.size() + request.size) /
                                                   (request.is_urgent ? kUrgentBytesPerMsMin
                                                                      : kBulkBytesPerMsMin)));
  if (!config_.ca_file.empty()) {
    set_option(CURLOPT_CAINFO, config_.ca_file.c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  set_option(CURLOPT_WRITEDATA, &response);
  set_option(
      CURLOPT_WRITEFUNCTION, +[](char* data, size_t /*one*/, size_t size, void* target) -> size_t {
        auto& result = *static_cast<Response*>(target);
        if (result.body.size() + size > result.body_bytes_max) {
          return 0;
        }
        result.body.append(data, size);
        return size;
      });
  set_option(CURLOPT_NOPROGRESS, 0L);
  set_option(CURLOPT_XFERINFODATA, &is_cancelled_);
  set_option(
      CURLOPT_XFERINFOFUNCTION, +[](void* flag, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
        return static_cast<std::atomic<bool>*>(flag)->load() ? 1 : 0;
      });
  code = code != CURLE_OK ? code : curl_easy_perform(handle);
  curl_slist_free_all(headers);
  if (code != CURLE_OK) {
    return make_error(ErrorCode::kUnavailable, "{}",
                      code == CURLE_WRITE_ERROR ? "the response exceeds the requested size"
                                                : curl_easy_strerror(code));
  }
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (curl_header* date = nullptr;
      curl_easy_header(handle, "Date", 0, CURLH_HEADER, -1, &date) == CURLHE_OK) {
    response.unix_s = curl_getdate(date->value, nullptr);
  }
  return response;
}

}  // namespace tickarena
