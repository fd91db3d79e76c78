#pragma once

#include <map>
#include <string>

#include "base/environment.hpp"
#include "base/object_store.hpp"
#include "base/random.hpp"

namespace tickarena {

class Simulation;

enum class BucketFault : uint8_t {
  kNone,
  /// Refuses every request, as it also does for wrong credentials.
  kDown,
  /// Fails each request after a timeout, and may execute it long after that.
  kHung,
  kSlow,
  /// Refuses uploads.
  kFull,
  /// Flips another bit in each response.
  kCorruptsReads,
  /// Confirms uploads, but stores a flipped bit or nothing.
  kCorruptsWrites,
};

/// An object store that outlives the processes of a simulation. A request of a process that has
/// ended is still executed.
class SimulatedBucket {
 public:
  /// Has random numbers of its own, so that an unused bucket changes no run.
  explicit SimulatedBucket(Simulation& simulation);

  /// Returns the client for the process of `environment`, which must be a simulated one.
  [[nodiscard]] std::unique_ptr<ObjectStore> create_client(Environment& environment);

  BucketFault fault = BucketFault::kNone;
  std::map<std::string, Bytes> objects;
  size_t request_count = 0;

 private:
  class Client;

  void flip_bit(Bytes& content);

  Simulation& simulation_;
  Random random_;
  size_t flipped_bit_count_ = 0;
};

}  // namespace tickarena
