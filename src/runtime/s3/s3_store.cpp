#include "runtime/s3/s3_store.hpp"

namespace tickarena {
namespace {

/// At a latency of 50 ms, these allow 1,280 and 640 requests per second.
constexpr size_t kUrgentThreadCountMax = 64;
constexpr size_t kBulkThreadCountMax = 32;
/// Hashing and encryption yield the CPU to the event loop.
constexpr int kUrgentNiceness = 2;
constexpr int kBulkNiceness = 10;

}  // namespace

S3Store::S3Store(Environment& environment, std::unique_ptr<S3Client> client)
    : environment_(environment),
      client_(std::move(client)),
      urgent_pool_("store-read", kUrgentThreadCountMax, kUrgentNiceness),
      bulk_pool_("store-bulk", kBulkThreadCountMax, kBulkNiceness) {}

template <typename Work, typename ResultCallback>
void S3Store::run_request(TaskPool& pool, Work work, ResultCallback callback) {
  pool.submit(environment_.get_time(),
              [this, work = std::move(work), callback = std::move(callback)]() mutable {
                // The callback moves, so that only the event loop destroys what it owns.
                environment_.post([result = work(), callback = std::move(callback)]() mutable {
                  callback(std::move(result));
                });
              });
}

void S3Store::put_object(const std::string& key, std::shared_ptr<const Bytes> content,
                         Callback on_finished) {
  run_request(
      bulk_pool_, [=, this] { return client_->put_object(key, *content); }, std::move(on_finished));
}

void S3Store::read_range(const ObjectRange& range, bool is_urgent, ReadCallback on_read) {
  run_request(
      is_urgent ? urgent_pool_ : bulk_pool_,
      [=, this] { return client_->read_range(range, is_urgent); }, std::move(on_read));
}

void S3Store::delete_object(const std::string& key, Callback on_finished) {
  run_request(
      bulk_pool_, [=, this] { return client_->delete_object(key); }, std::move(on_finished));
}

}  // namespace tickarena
