#include "bench/link_model.hpp"

#include <cmath>

namespace tickarena::bench {

std::optional<Instant> LinkModel::transmit_packet(Instant now, size_t byte_count) {
  if (idle_at_ > now + kQueueDelayMax) {
    return std::nullopt;
  }
  idle_at_ = std::max(idle_at_, now) + to_duration(8.0 * byte_count / link_.bits_per_s);
  return draw_loss(idle_at_) ? std::nullopt : std::optional(idle_at_ + link_.round_trip / 2);
}

bool LinkModel::draw_loss(Instant time) {
  const double loss = link_.loss_fraction;
  if (link_.mean_burst == Duration::zero() || loss == 0) {
    return random_.draw_fraction() < loss;
  }
  const auto draw_exponential = [&](double mean_s) {
    return to_duration(std::min(-std::log1p(-random_.draw_fraction()) * mean_s, to_seconds(48h)));
  };
  const double burst_s = to_seconds(link_.mean_burst);
  while (outage_end_ <= time) {
    outage_start_ = outage_end_ + draw_exponential(burst_s * (1 - loss) / loss);
    outage_end_ = outage_start_ + draw_exponential(burst_s);
  }
  return time >= outage_start_;
}

}  // namespace tickarena::bench
