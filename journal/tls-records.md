# TLS 1.3 records without OpenSSL's record layer

## Problem

With 5,000 destinations, a 600-byte TLS write cost 5 us more than a plain one, and AES-GCM explained 0.8 of that.
`class_period` makes over 300,000 writes per second. A TLS viewer also took 18 KiB of router memory instead of 1.

The profile has no hot loop. Its top OpenSSL symbols are getters such as `EVP_CIPHER_CTX_get_iv_length` and
`BIO_ctrl`: cache misses along a chain of separately allocated objects, which each connection touches once per tick.

## Libraries

A throwaway probe wrote 600 bytes to 5,000 loopback connections in scattered order, and then read them. It
alternated 21 rounds of TLS 1.3 with AES-128-GCM and of plain TCP on the same sockets. Cells are the CPU time above
plain TCP (9 us per write, 7 per read), in three runs on a shared AMD EPYC guest at a load average of 14 to 40.

| Debian 12 package | Write, us | Read, us | Heap per end, KiB |
|---|---|---|---|
| OpenSSL 3.0, releasing its buffers (0.1.0) | 6.3, 6.7, 6.1 | 1.8, 3.4, 2.5 | 15.8 |
| OpenSSL 3.0, keeping them | 6.4, 7.2, 6.3 | 3.7, 4.2, 3.3 | 48.3 |
| GnuTLS 3.7 | 3.1, 4.3, 4.2 | 1.3, 1.4, 1.6 | 10.0 |
| BoringSSL of Android 13 | 3.4, 3.8, 4.1 | 1.7, 0.6, 1.9 | 5.4 |
| wolfSSL 5.5 | 8.7, 9.9, 8.4 | 7.9, 7.8, 6.7 | 69.6 |

Kernel TLS could not be measured: the test kernel is built without `CONFIG_TLS`.

I expected the `malloc` and `free` of a record buffer to matter. Keeping the buffers gains nothing, because a
released buffer comes back hot from the allocator and a kept one is cold. The best libraries remove 40% of the
overhead, and moving to one means rewriting all certificate code.

## Ciphers

The same probe, timing only the encryption of 601 bytes before each `send`. Means in us, three runs:

| AES-128-GCM | A context per connection | One context, keyed anew for each record |
|---|---|---|
| OpenSSL EVP | 1.5, 1.7, 2.0 | 1.2, 1.2, 1.1 |
| Nettle | 1.2, 1.1, 1.2 | |
| GnuTLS | 0.9, 1.2, 1.2 | |
| Intel ipsec-mb 1.3 | 0.7, 0.5, 0.8 | 0.5, 0.5, 0.5 |

Expanding the key for every record is cheaper than fetching the expanded key from memory.

## Decision

OpenSSL runs the handshake. Then `TlsRecordLayer` takes the two traffic secrets, and the `SSL` object is freed on
the handshake thread. Cipher and key derivation remain OpenSSL's, with one context per thread. A write touches 72
bytes of the record layer's state. Servers, links between nodes and the load generator share this code.

- OpenSSL 3.0 reveals the secrets only through its key log callback.
- Both sequence numbers start at 0, because servers send no tickets and OpenSSL does not read ahead. A ticket sent
  by OpenSSL would make the first record repeat a nonce; every echo test against OpenSSL would then fail.
- TLS 1.2, and clients that negotiate `max_fragment_length`, stay on OpenSSL.
- A key protects at most 2^23 records. A requested key update is sent with the next application data, so requests
  cannot fill a buffer. More than 32 consecutive records without data end the connection, since each update costs
  three key derivations on the event loop.

The tests are the records of RFC 8448 at every read size, a flip of each bit, one case per alert, both roles and
all three suites against OpenSSL (padding, tickets, key updates), Python, Node and Chromium against a gateway, and
the fuzz target `tls_records`.

## Result

An otherwise idle 32-core AMD EPYC guest, three runs. CPU time in us per 600-byte message, with the system call:

    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /CN=test >tls.pem
    cmake --build build/release --target tls-record-cost && build/release/bin/tls-record-cost tls.pem

| | Write | Read |
|---|---|---|
| Plain TCP | 6.2, 6.6, 6.7 | 5.6, 5.8, 5.9 |
| OpenSSL, releasing its buffers | 10.2, 11.3, 11.4 | 7.4, 7.4, 7.8 |
| OpenSSL, keeping them | 11.0, 12.1, 11.7 | 7.8, 7.5, 7.8 |
| `TlsRecordLayer` | 7.7, 7.9, 8.0 | 6.8, 7.0, 7.4 |

TLS now adds 1.3 us to a write instead of 4.7, and 1.2 to a read instead of 1.9.

`class_period.json --tls`, shortened to 16 s, alternating, with the same generator and before commands moved to
the routers' connections. The guest's CPUs waited 2 to 8% of the time for their host, which the latencies show.

| | Router cores | Gateway cores | Router memory, MiB | Student p99, ms |
|---|---|---|---|---|
| OpenSSL | 7.25, 7.18, 7.41 | 1.60, 1.56, 1.64 | 383, 393, 383 | 34, 46, 34 |
| `TlsRecordLayer` | 6.12, 6.10, 6.33 | 1.49, 1.51, 1.54 | 209, 203, 197 | 29, 24, 24 |

A session now holds 387 bytes of heap, so I expected a viewer to take 1.5 KiB. `bench/routers/viewer_costs.py memory
--tls` gave 6.25 KiB of resident memory, twice. The rest is probably what the handshakes of the initial surge
leave in the heap; that was not traced.

Sealing with ipsec-mb instead of EVP added -0.2, 0.7 and 1.1 us to a plain write; the first figure shows the
noise. Half a microsecond is 6% of a write. It was not kept: the library is 12 MB and only for x86, and EVP
would have to stay beside it.

## AES-GCM on 512-bit vectors: rejected

Commit 8fc3a6f6 sealed and opened AES-128-GCM records with 150 lines of VAES intrinsics, which equaled OpenSSL at every record size.

| Sealing with a new key, ns, three runs | 130 bytes | 600 | 2,800 |
|---|---|---|---|
| OpenSSL 3.0's provider | 347-360 | 491-521 | 1,051-1,259 |
| Intrinsics | 109-112 | 172-178 | 473-493 |

Switched on and off every 0.5 s within one run, it saved routers 4% (±2) on an eighth of `class_period` and 7% (±4) on an eighth of `hot_arena`.
It was removed: cryptography that guards students' tokens must be audited, and newer releases of OpenSSL have VAES code of their own.
