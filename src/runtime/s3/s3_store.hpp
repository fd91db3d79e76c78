#pragma once

#include "runtime/s3/s3_client.hpp"
#include "runtime/task_pool.hpp"

namespace tickarena {

/// Runs the requests of an S3Client on threads of its own, which start when first needed. The
/// callers bound the number of waiting requests. Destroy it before `environment`.
class S3Store final : public ObjectStore {
 public:
  S3Store(Environment& environment, std::unique_ptr<S3Client> client);
  ~S3Store() override { client_->cancel_requests(); }

  void put_object(const std::string& key, std::shared_ptr<const Bytes> content,
                  Callback on_finished) override;
  void read_range(const ObjectRange& range, bool is_urgent, ReadCallback on_read) override;
  void delete_object(const std::string& key, Callback on_finished) override;

 private:
  template <typename Work, typename ResultCallback>
  void run_request(TaskPool& pool, Work work, ResultCallback callback);

  Environment& environment_;
  std::unique_ptr<S3Client> client_;
  TaskPool urgent_pool_;
  TaskPool bulk_pool_;
};

}  // namespace tickarena
