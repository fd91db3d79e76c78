#include "app/local_cluster/port_reservation.hpp"

#include <gtest/gtest.h>

#include "base/address.hpp"

namespace tickarena {
namespace {

TEST(PortReservation, ExcludesAnotherWhileNobodyListens) {
  uint16_t port = 0;
  // The first iteration reserves any free port, and the second asks for the same one.
  for (int iteration = 0; iteration < 2; ++iteration) {
    const auto reservation = reserve_port("127.0.0.1", port);
    ASSERT_TRUE(reservation) << reservation.error().message;
    port = parse_host_and_port(reservation->address)->port;
    EXPECT_FALSE(reserve_port("127.0.0.1", port));
    EXPECT_TRUE(reserve_port("127.0.0.2", port));
  }
}

}  // namespace
}  // namespace tickarena
