# Port 443 without a proxy

## Problem

School networks allow only port 443. The documented HAProxy repeated every write of the routers, took 1.7 cores per router core,
and failed at a quarter of `class_period`. No published figure counted it.

## Options

| Option | Cost per frame | Why not |
|---|---|---|
| HAProxy | A read, a decryption, an encryption and a write | The above. It stays for networks that allow one name only |
| An address per node | None | A host with all four roles would need two public addresses |
| Two or three fixed names | None | Clients reach arbitrary routers, which loses arena affinity and redirects |
| `SO_REUSEPORT` with a BPF selector | None | The kernel selects at the SYN, before the server name is known |
| A separate acceptor service | None | A fifth unit to install, whose failure closes the port |
| An acceptor thread in each node (chosen) | None | |

## Design

The node that binds an abstract Unix socket owns the port. It peeks at the ClientHello, lets OpenSSL parse it, and passes the descriptor
with `SCM_RIGHTS` to an event loop that registered the name. The kernel frees the Unix address at the owner's exit, and the
other nodes poll for it every 100 ms. Open connections belong to their nodes alone.

A browser tries a name's next address after a refused connection, but not after a failed handshake. So a host whose gateway is down
must answer for the domain while its router holds the port. It relays those bytes to another gateway. They are pages and joins, never frames.

A frozen owner blocks new connections to the other node of its host. Clients treat that as a dead host. Taking the port from a live
process would need `SO_REUSEPORT` and a lease, and was not built.

`tests/operations/test_domain.py` and `tests/e2e/domain.test.js` block every other port with nftables.
