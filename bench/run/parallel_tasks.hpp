#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "bench/process_usage.hpp"

namespace tickarena::bench {

/// Returns `compute(index)` for each index below `count`, computed on all available CPUs.
template <typename Compute>
auto compute_in_parallel(size_t count, Compute compute) {
  std::vector<decltype(compute(count))> results(count);
  boost::asio::thread_pool pool(get_available_cpus().size());
  for (size_t index = 0; index < count; ++index) {
    boost::asio::post(pool, [&, index] { results[index] = compute(index); });
  }
  pool.join();
  return results;
}

}  // namespace tickarena::bench
