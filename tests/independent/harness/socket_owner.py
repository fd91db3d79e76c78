"""Finds which node opened a loopback connection, without reading the peer protocol."""

import contextlib
import os
import socket
import struct

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_BITS = 2**32 - 1
INODE_OFFSET = 84


def get_peer_inode(connection):
    """Returns the inode of the connection's other end (see sock_diag(7)), or None."""
    source, destination = connection.getpeername(), connection.getsockname()
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS)
    hosts = socket.inet_aton(source[0]), socket.inet_aton(destination[0])
    request += struct.pack("!HH16s16s3I", source[1], destination[1], *hosts, 0, ALL_BITS, ALL_BITS)
    header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        response = netlink.recv(4096)
    if struct.unpack_from("=H", response, 4)[0] != SOCK_DIAG_BY_FAMILY:
        return None
    return struct.unpack_from("=I", response, INODE_OFFSET)[0]


def find_socket_owner(connection, process_ids):
    """Returns the key of `process_ids` whose process holds the other end, or None."""
    try:
        expected_link = f"socket:[{get_peer_inode(connection)}]"
    except OSError:
        return None
    for node_id, process_id in process_ids.items():
        with contextlib.suppress(OSError):
            for descriptor in os.listdir(f"/proc/{process_id}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"/proc/{process_id}/fd/{descriptor}") == expected_link:
                        return node_id
    return None
