#include "support/simulated_bucket.hpp"

#include "support/simulation.hpp"

namespace tickarena {

class SimulatedBucket::Client final : public ObjectStore {
 public:
  Client(SimulatedBucket& bucket, Environment& environment)
      : bucket_(bucket), environment_(std::make_shared<Environment*>(&environment)) {}

  void put_object(const std::string& key, std::shared_ptr<const Bytes> content,
                  Callback on_finished) override {
    send_request(std::move(on_finished), [&bucket = bucket_, key, content]() -> Result<void> {
      if (bucket.fault == BucketFault::kFull) {
        return make_store_error(ErrorCode::kUnavailable, "the bucket is full");
      }
      // The store's durability is assumed, so no fault damages an object that was read back.
      if (bucket.fault != BucketFault::kCorruptsWrites) {
        bucket.objects[key] = *content;
      } else if (!bucket.objects.contains(key) && bucket.random_.draw_below(2) == 0) {
        bucket.flip_bit(bucket.objects[key] = *content);
      }
      return {};
    });
  }

  void read_range(const ObjectRange& range, bool /*is_urgent*/, ReadCallback on_read) override {
    send_request(std::move(on_read), [&bucket = bucket_, range]() -> Result<Bytes> {
      const auto object = bucket.objects.find(range.key);
      if (object == bucket.objects.end()) {
        return make_store_error(ErrorCode::kNotFound, "{}: code=NoSuchKey", range.key);
      }
      Bytes content =
          object->second.substr(std::min(range.offset, object->second.size()), range.size);
      if (bucket.fault == BucketFault::kCorruptsReads) {
        bucket.flip_bit(content);
      }
      return content;
    });
  }

  void delete_object(const std::string& key, Callback on_finished) override {
    send_request(std::move(on_finished), [&bucket = bucket_, key] {
      bucket.objects.erase(key);
      return Result<void>();
    });
  }

 private:
  template <typename Value, typename Operation>
  void send_request(std::function<void(Result<Value>)> callback, const Operation& execute) {
    constexpr Duration kTimeout = 4s;
    ++bucket_.request_count;
    Simulation& simulation = bucket_.simulation_;
    const auto respond = [&simulation, environment = std::weak_ptr(environment_),
                          callback = std::move(callback)](Duration delay,
                                                          const Result<Value>& result) {
      simulation.schedule(delay, [=] {
        if (const auto pointer = environment.lock()) {
          (*pointer)->post([=] { callback(result); });
        }
      });
    };
    const auto draw_latency = [&] {
      return bucket_.random_.draw_duration(200us,
                                           bucket_.fault == BucketFault::kSlow ? 1500ms : 25ms);
    };
    if (bucket_.fault == BucketFault::kDown) {
      respond(draw_latency(), make_store_error(ErrorCode::kUnavailable, "it is down"));
    } else if (bucket_.fault == BucketFault::kHung) {
      respond(kTimeout, make_store_error(ErrorCode::kUnavailable, "timeout"));
      simulation.schedule(bucket_.random_.draw_duration(0s, 2 * kTimeout),
                          [execute] { std::ignore = execute(); });
    } else {
      const Duration response_latency = draw_latency();
      simulation.schedule(draw_latency(), [=] { respond(response_latency, execute()); });
    }
  }

  SimulatedBucket& bucket_;
  /// Expires with the process.
  std::shared_ptr<Environment*> environment_;
};

SimulatedBucket::SimulatedBucket(Simulation& simulation)
    : simulation_(simulation), random_(~simulation.get_options().seed) {}

std::unique_ptr<ObjectStore> SimulatedBucket::create_client(Environment& environment) {
  return std::make_unique<Client>(*this, environment);
}

void SimulatedBucket::flip_bit(Bytes& content) {
  if (const size_t bit_index = flipped_bit_count_++; !content.empty()) {
    char& byte = content[bit_index / 8 % content.size()];
    byte = static_cast<char>(byte ^ (1 << bit_index % 8));
  }
}

}  // namespace tickarena
