#include "runtime/listener.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/resource.h>

#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kStudentAddress = INADDR_LOOPBACK + 1;
constexpr uint32_t kSpectatorAddress = INADDR_LOOPBACK + 2;

int find_lowest_free_descriptor() {
  return FileDescriptor(socket(AF_INET, SOCK_STREAM, 0)).get();
}

class ListenerTest : public testing::Test {
 protected:
  ListenerTest() { getrlimit(RLIMIT_NOFILE, &original_limit_); }
  ~ListenerTest() override { setrlimit(RLIMIT_NOFILE, &original_limit_); }

  void start_listener() {
    NameResolver resolver;
    auto sockets = open_listeners(resolver, fmt::format("127.0.0.1:{}", port_), {}).value();
    listener_.emplace(reactor_, StreamOptions{}, networks_);
    ASSERT_TRUE(listener_->watch_socket(std::move(sockets.front())));
  }

  void connect_clients(int count, uint32_t ip_address) {
    const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(ip_address)}};
    const sockaddr_in target{
        .sin_family = AF_INET, .sin_port = htons(port_), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    for (int index = 0; index < count; ++index) {
      const int client = clients_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
      ASSERT_EQ(bind(client, reinterpret_cast<const sockaddr*>(&source), sizeof(source)), 0);
      ASSERT_EQ(connect(client, reinterpret_cast<const sockaddr*>(&target), sizeof(target)), 0);
    }
  }

  /// Returns false if the descriptors below `descriptor` are not all in use within a minute.
  bool fill_queue_up_to(int descriptor) {
    const Instant deadline = std::chrono::steady_clock::now() + 60s;
    while (find_lowest_free_descriptor() < descriptor) {
      if (std::chrono::steady_clock::now() > deadline) {
        return false;
      }
      reactor_.dispatch_batch(/*may_wait=*/false);
      listener_->fill_queue({}, /*reorders=*/true);
    }
    return true;
  }

  rlimit original_limit_{};
  uint16_t port_ = find_free_ports(1)->front();
  Reactor reactor_{[](Duration) {}};
  PriorityNetworks networks_;
  std::optional<Listener> listener_;
  std::vector<FileDescriptor> clients_;
};

TEST_F(ListenerTest, WaitingConnectionsOvertakeOnceTheirNetworkIsPrioritized) {
  start_listener();
  connect_clients(5, kSpectatorAddress);
  connect_clients(4, kStudentAddress);
  ASSERT_TRUE(fill_queue_up_to(find_lowest_free_descriptor() + 9));
  networks_.add_network({kStudentAddress});
  listener_->fill_queue({}, /*reorders=*/true);
  std::string order;
  while (!listener_->is_empty()) {
    const Listener::Connection connection = listener_->take_connection();
    const bool is_student = read_client_network(connection.socket.get()).value == kStudentAddress;
    EXPECT_EQ(connection.has_overtaken, is_student);
    order += is_student ? 'S' : '.';
  }
  EXPECT_EQ(order, "SSS.S....");
}

TEST_F(ListenerTest, QueueLeavesAnEighthOfTheDescriptors) {
  const rlimit limit{.rlim_cur = 320, .rlim_max = original_limit_.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  start_listener();
  connect_clients(200, kSpectatorAddress);
  ASSERT_TRUE(fill_queue_up_to(281));
  listener_->fill_queue({}, /*reorders=*/true);
  EXPECT_EQ(find_lowest_free_descriptor(), 281);
  EXPECT_EQ(listener_->get_fill_time(/*reorders=*/true), kNever);
}

}  // namespace
}  // namespace tickarena
