# Why clients stay on kernel TCP: WebTransport and AF_XDP

## Problem

Gateways and routers spend 60% of their time under `sendto` ([event-loop](event-loop.md#one-epoll-set-for-everything)),
and on Wi-Fi a lost packet stalls a student's TCP stream. Another transport might help with either. All figures
are from prototypes on a shared AMD EPYC guest, over veth or TUN devices. No physical NIC or Wi-Fi was measured, so
only large ratios count.

## WebTransport

A prototype on ngtcp2 exchanged datagrams with Chromium and Firefox.

| | TLS over TCP | QUIC datagrams |
|---|---|---|
| Server CPU per student and tick, 500 students, median (range) of three runs | 23.7 (21.0-27.4) us | 22.5 (21.9-26.6) us |
| Chromium's p99 at a 30 ms round trip and 2% random loss | 110 ms; 64 on two connections | 75 ms |
| The same with the loss in bursts of 20 ms | 201 ms; 140 on two connections | 111 ms |

It is not built. It saves no CPU, takes 49 KiB per connection, and beats a second WebSocket only under bursty loss:
under random loss the gain comes from redundancy, not from datagrams. No QUIC library in Debian 12 has WebTransport,
so request parsing, origin checks, Retry and routing by connection id would be our code. Vendors of school filters
advise blocking QUIC, so WebSockets would stay too. Reconsider it if real schools show bursty loss.

## AF_XDP

An encrypted UDP packet left through AF_XDP for 1.9 us, against 12.7 for TLS over kernel TCP. The condition for
adopting it was half the routers' cores.

The commit "Prototype a TCP sender on AF_XDP" has the least TCP that Linux clients accept: a handshake, checksums,
cumulative acknowledgements, a fixed window, and retransmission after three duplicates or 200 ms. It sends 60
messages of 600 bytes to each of 5,000 kernel sockets in another network namespace, which check every byte. One
thread plays both ends, so the table has the CPU time of server and client together, in us per message, without TLS.
The runs alternate, at a load average of 9 to 15.

| | Runs |
|---|---|
| Kernel TCP (BBR) | 13.2, 13.7, 15.3 |
| AF_XDP, copy mode | 9.2, 11.5, 12.1 |
| The same, dropping 2% of the data segments (6,109 retransmissions, all streams intact) | 10.0, 11.9, 13.2 |

It saves 2.2 to 4.0 us. In three profiles, 35% of the samples were the server's, which puts its own cost at about
4 us against 7. I expected under 3: the UDP figure had no acknowledgements, checksum or retransmission buffer, and
4.7 us of the 12.7 were OpenSSL's, most of which are [gone](tls-records.md).

Saving three sevenths of the 60% under `sendto` is a quarter of the cores, before congestion control, SACK, input,
closing and defenses against forged segments. So it is not kept.

Not tried: zero-copy mode and checksum offload on a physical NIC, which veth lacks and which could change the
result; a packaged stack such as lwIP; delay, reordering and lost acknowledgements; clients other than Linux.
