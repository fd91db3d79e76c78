// A send-only TCP server on AF_XDP against kernel clients, over veth between two new namespaces.
// One thread plays both ends, so the difference between the modes is what the server saves.
// Usage, as root: xdp_tcp kernel|xdp LOSS_FRACTION
#include <arpa/inet.h>
#include <bits/stdc++.h>
#include <fcntl.h>
#include <linux/bpf.h>
#include <linux/if_link.h>
#include <linux/if_xdp.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
constexpr uint32_t kCount = 5000, kSize = 600, kRoundCount = 60, kRingSize = 8192,
                   kFrameSize = 2048, kWindow = 16;
long check(long result, const char* name) {
  if (result < 0) {
    perror(name);
    exit(1);
  }
  return result;
}
void run_shell(const std::string& command) {
  if (system(command.c_str())) {
    exit(1);
  }
}
double get_time_us(int clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}
struct Ring {
  std::atomic<uint32_t>*producer, *consumer;
  char* entries;
} fill_ring, completion_ring, receive_ring, transmit_ring;
struct Connection {
  uint32_t peer_sequence, sent_count, acknowledged_count, duplicate_count;
  double progress_time;
} connections[kCount];
char unacknowledged[kCount][kWindow][kSize], *frames;
int xdp_socket;
double loss, now;
long retransmit_count;
uint32_t transmit_index;
std::minstd_rand random_engine;
bool is_lost() {
  return random_engine() < loss * random_engine.max();
}
uint16_t compute_checksum(const void* data, size_t size, uint64_t sum) {
  for (size_t offset = 0; offset < size; offset += 4) {
    uint32_t word;
    memcpy(&word, (char*)data + offset, 4);
    sum += word;
  }
  while (sum >> 16) {
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return ~sum;
}
void flush_packets() {
  *transmit_ring.producer = transmit_index;
  while (*transmit_ring.consumer != transmit_index) {
    send(xdp_socket, nullptr, 0, MSG_DONTWAIT);
    *completion_ring.consumer = completion_ring.producer->load();
  }
}
void send_segment(uint32_t index, uint32_t message, bool is_syn) {
  if (!is_syn && is_lost()) {
    return;
  }
  const uint64_t offset = uint64_t(kRingSize + transmit_index % 512) * kFrameSize;
  char* packet = frames + offset;
  memcpy(packet, "\2\0\0\0\0\2\2\0\0\0\0\1\x08\0", 14);
  const uint32_t size = 20 + (is_syn ? 4 : kSize);
  iphdr ip{.ihl = 5,
           .version = 4,
           .tot_len = htons(20 + size),
           .ttl = 64,
           .protocol = 6,
           .saddr = htonl(0x0ac90001),
           .daddr = htonl(0x0ac90002)};
  ip.check = compute_checksum(&ip, 20, 0);
  tcphdr tcp{};
  tcp.source = htons(443), tcp.dest = htons(10000 + index),
  tcp.seq = htonl(is_syn ? -1 : message * kSize);
  tcp.ack_seq = htonl(connections[index].peer_sequence), tcp.doff = 5 + is_syn, tcp.syn = is_syn,
  tcp.psh = !is_syn, tcp.ack = 1, tcp.window = 0xffff;
  memcpy(packet + 14, &ip, 20), memcpy(packet + 34, &tcp, 20);
  memcpy(packet + 54, is_syn ? "\2\4\5\xb4" : unacknowledged[index][message % kWindow], size - 20);
  const uint16_t sum = compute_checksum(packet + 26, size + 8, htons(6) + htons(size));
  memcpy(packet + 50, &sum, 2);
  ((xdp_desc*)transmit_ring.entries)[transmit_index++ % kRingSize] = {offset, 34 + size, 0};
  if (transmit_index % 32 == 0) {
    flush_packets();
  }
}
void retransmit_segment(uint32_t index) {
  ++retransmit_count;
  connections[index].progress_time = now;
  send_segment(index, connections[index].acknowledged_count, false);
}
void receive_packets() {
  uint32_t next = *receive_ring.consumer;
  for (const uint32_t end = *receive_ring.producer; next != end; ++next) {
    const uint64_t offset = ((xdp_desc*)receive_ring.entries)[next % kRingSize].addr;
    ((uint64_t*)fill_ring.entries)[next % kRingSize] = offset;
    const char* packet = frames + offset;
    tcphdr tcp;
    memcpy(&tcp, packet + 34, 20);
    const uint32_t index = ntohs(tcp.source) - 10000, count = ntohl(tcp.ack_seq) / kSize;
    if (packet[12] != 8 || packet[23] != 6 || index >= kCount) {
      continue;
    }
    Connection& connection = connections[index];
    if (tcp.syn) {
      connection.peer_sequence = ntohl(tcp.seq) + 1, send_segment(index, 0, true);
    } else if (count > connection.acknowledged_count) {
      connection.acknowledged_count = count, connection.duplicate_count = 0,
      connection.progress_time = now;
    } else if (count < connection.sent_count && ++connection.duplicate_count == 3) {
      retransmit_segment(index);
    }
  }
  *receive_ring.consumer = next, *fill_ring.producer = next + kRingSize;
}
void open_xdp_socket() {
  xdp_socket = check(socket(AF_XDP, SOCK_RAW, 0), "AF_XDP");
  frames = (char*)aligned_alloc(4096, 2 * kRingSize * kFrameSize);
  xdp_umem_reg region;
  memset(&region, 0, sizeof region);
  region.addr = (uint64_t)frames, region.len = 2 * kRingSize * kFrameSize,
  region.chunk_size = kFrameSize;
  check(setsockopt(xdp_socket, SOL_XDP, XDP_UMEM_REG, &region, sizeof region), "XDP_UMEM_REG");
  for (int name : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_RX_RING, XDP_TX_RING}) {
    check(setsockopt(xdp_socket, SOL_XDP, name, &kRingSize, 4), "ring");
  }
  xdp_mmap_offsets offsets;
  socklen_t size = sizeof offsets;
  getsockopt(xdp_socket, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &size);
  const auto map_ring = [](xdp_ring_offset layout, size_t entry_size, off_t page) {
    char* base = (char*)check((long)mmap(nullptr, layout.desc + kRingSize * entry_size,
                                         PROT_READ | PROT_WRITE, MAP_SHARED, xdp_socket, page),
                              "mmap");
    return Ring{(std::atomic<uint32_t>*)(base + layout.producer),
                (std::atomic<uint32_t>*)(base + layout.consumer), base + layout.desc};
  };
  fill_ring = map_ring(offsets.fr, 8, XDP_UMEM_PGOFF_FILL_RING),
  completion_ring = map_ring(offsets.cr, 8, XDP_UMEM_PGOFF_COMPLETION_RING);
  receive_ring = map_ring(offsets.rx, 16, XDP_PGOFF_RX_RING),
  transmit_ring = map_ring(offsets.tx, 16, XDP_PGOFF_TX_RING);
  for (uint64_t index = 0; index < kRingSize; ++index) {
    ((uint64_t*)fill_ring.entries)[index] = index * kFrameSize;
  }
  *fill_ring.producer = kRingSize;
  sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex("server0")};
  check(bind(xdp_socket, (sockaddr*)&address, sizeof address), "bind");
  static bpf_attr request;
  const auto call_bpf = [](int command) {
    int result = check(syscall(SYS_bpf, command, &request, sizeof request), "bpf");
    memset(&request, 0, sizeof request);
    return result;
  };
  request.map_type = BPF_MAP_TYPE_XSKMAP, request.key_size = request.value_size = 4,
  request.max_entries = 1;
  const int map = call_bpf(BPF_MAP_CREATE), key = 0;
  request.map_fd = map, request.key = (uint64_t)&key, request.value = (uint64_t)&xdp_socket;
  call_bpf(BPF_MAP_UPDATE_ELEM);
  // return bpf_redirect_map(map, 0, XDP_DROP);
  const bpf_insn code[] = {
      {0x18, 1, BPF_PSEUDO_MAP_FD, 0, map},   {},    {0xb7, 2}, {0xb7, 3, 0, 0, XDP_DROP},
      {0x85, 0, 0, 0, BPF_FUNC_redirect_map}, {0x95}};
  request.prog_type = BPF_PROG_TYPE_XDP, request.insn_cnt = 6, request.insns = (uint64_t)code,
  request.license = (uint64_t)"";
  const int program = call_bpf(BPF_PROG_LOAD);
  request.link_create.prog_fd = program, request.link_create.target_ifindex = address.sxdp_ifindex,
  request.link_create.attach_type = BPF_XDP;
  call_bpf(BPF_LINK_CREATE);
}
int main(int, char** arguments) {
  alarm(50);
  const bool uses_xdp = arguments[1] == std::string("xdp");
  loss = atof(arguments[2]);
  rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  check(unshare(CLONE_NEWNET), "unshare");
  const int client_namespace = open("/proc/self/ns/net", O_RDONLY);
  check(unshare(CLONE_NEWNET), "unshare");
  run_shell(
      "ip link add server0 address 02:00:00:00:00:01 type veth peer client0 address "
      "02:00:00:00:00:02 netns /proc/self/fd/" +
      std::to_string(client_namespace) +
      " && ip address add 10.201.0.1/24 dev server0 && ip link set server0 up && ip neighbor add "
      "10.201.0.2 lladdr 02:00:00:00:00:02 dev server0");
  const int server_namespace = open("/proc/self/ns/net", O_RDONLY),
            listener = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  sockaddr_in server_address{AF_INET, htons(443), {htonl(0x0ac90001)}};
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, 4);
  check(bind(listener, (sockaddr*)&server_address, 16), "bind"), listen(listener, 16);
  check(setns(client_namespace, 0), "setns");
  run_shell(
      "ip address add 10.201.0.2/24 dev client0 && ip link set client0 up && ip neighbor add "
      "10.201.0.1 lladdr 02:00:00:00:00:01 dev client0");
  static int clients[kCount], servers[kCount];
  static uint32_t received_counts[kCount];
  for (int& client : clients) {
    client = check(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  }
  check(setns(server_namespace, 0), "setns");
  if (uses_xdp) {
    open_xdp_socket();
  }
  sleep(1);
  for (uint32_t index = 0; index < kCount; ++index) {
    sockaddr_in source{AF_INET, htons(10000 + index), {htonl(0x0ac90002)}};
    check(bind(clients[index], (sockaddr*)&source, 16), "bind");
    while (connect(clients[index], (sockaddr*)&server_address, 16) != 0) {
      if (uses_xdp) {
        receive_packets(), flush_packets();
      }
    }
    if (!uses_xdp) {
      servers[index] = accept(listener, nullptr, nullptr);
    }
  }
  double write_us = 0, read_us = 0;
  uint32_t total_count = 0;
  static char buffer[kSize * 64];
  while (total_count < kCount * kRoundCount) {
    now = get_time_us(CLOCK_MONOTONIC);
    const double start = get_time_us(CLOCK_THREAD_CPUTIME_ID);
    for (uint32_t step = 0; step < kCount; ++step) {
      const uint32_t index = step * 1237 % kCount;
      Connection& connection = connections[index];
      if (uses_xdp && step % 32 == 0) {
        receive_packets();
      }
      const uint32_t flight_count =
          uses_xdp ? connection.sent_count - connection.acknowledged_count : 0;
      if (flight_count == 0) {
        connection.progress_time = now;
      } else if (now > connection.progress_time + 200e3) {
        retransmit_segment(index);
      }
      if (connection.sent_count == kRoundCount || flight_count == kWindow) {
        continue;
      }
      const uint32_t message = connection.sent_count++;
      memset(uses_xdp ? unacknowledged[index][message % kWindow] : buffer, index + message, kSize);
      if (uses_xdp) {
        send_segment(index, message, false);
      } else {
        check(send(servers[index], buffer, kSize, 0), "send");
      }
    }
    if (uses_xdp) {
      flush_packets();
    }
    const double middle = get_time_us(CLOCK_THREAD_CPUTIME_ID);
    for (uint32_t step = 0; step < kCount; ++step) {
      const uint32_t index = step * 1237 % kCount;
      const long size = recv(clients[index], buffer, sizeof buffer, 0);
      for (long offset = 0; offset < size; offset += kSize, ++total_count) {
        if (size % kSize || buffer[offset] != char(index + received_counts[index]++) ||
            memcmp(buffer + offset, buffer + offset + 1, kSize - 1)) {
          return puts("corrupt stream"), 1;
        }
      }
    }
    write_us += middle - start, read_us += get_time_us(CLOCK_THREAD_CPUTIME_ID) - middle;
  }
  printf("%s loss=%g write_us=%.2f read_us=%.2f total_us=%.2f retransmit_count=%ld\n", arguments[1],
         loss, write_us / total_count, read_us / total_count, (write_us + read_us) / total_count,
         retransmit_count);
}
