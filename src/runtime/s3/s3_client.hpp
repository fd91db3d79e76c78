#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/node_config.hpp"
#include "base/object_store.hpp"

namespace tickarena {

/// Blocking requests to one bucket, signed with AWS Signature Version 4. Thread-safe. Results are
/// those of ObjectStore.
///
/// It connects only to `object_store.endpoint`: it follows no redirect, and takes neither a proxy
/// nor credentials from the environment. No error contains the credentials.
class S3Client {
 public:
  /// Fails if `object_store.credentials_file` or `object_store.ca_file` is unusable.
  static Result<std::unique_ptr<S3Client>> create(const ObjectStoreConfig& config);
  ~S3Client();

  Result<void> put_object(const std::string& key, ByteView content);
  Result<Bytes> read_range(const ObjectRange& range, bool is_urgent);
  Result<void> delete_object(const std::string& key);
  /// Makes the running requests, and all later ones, fail within a second.
  void cancel_requests() { is_cancelled_ = true; }

 private:
  struct Request;
  struct Response;

  explicit S3Client(ObjectStoreConfig config) : config_(std::move(config)) {}

  /// Fails unless the status is 2xx or `accepted_status`.
  Result<Response> send_request(const Request& request, long accepted_status = 0);
  Result<Response> run_transfer(void* handle, const Request& request);

  const ObjectStoreConfig config_;
  std::atomic<bool> is_cancelled_ = false;
  /// Added to the local time in signatures. Set when the store refuses a request for its time.
  std::atomic<int64_t> clock_offset_s_ = 0;
  std::mutex mutex_;
  /// libcurl's handles, each with its open connection. At most one for each calling thread.
  std::vector<void*> idle_handles_;
};

}  // namespace tickarena
