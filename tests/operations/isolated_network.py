"""Runs a test in network and mount namespaces of its own, with a name server that it controls."""

import functools
import os
import socket
import subprocess
import sys
import threading

import dns.message
import dns.rcode
import dns.rdatatype
import dns.rrset


def run_in_namespaces(test):
    @functools.wraps(test)
    def run_test(self):
        if "IS_ISOLATED" in os.environ:
            subprocess.run(["/sbin/ip", "link", "set", "lo", "up"], check=True)
            test(self)
            return
        result = subprocess.run(
            ["unshare", "--map-root-user", "--net", "--mount"]
            + [sys.executable, "-B", "-m", "unittest", self.id()],
            env={**os.environ, "IS_ISOLATED": "1"},
            capture_output=True,
            text=True,
        )
        self.assertEqual(result.returncode, 0, result.stderr)

    return run_test


class NameServer:
    """Answers from `addresses_by_name`. While that is None, it drops every query."""

    def __init__(self, ip_address, addresses_by_name):
        self.addresses_by_name = addresses_by_name
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((ip_address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, client = self.socket.recvfrom(4096)
            if (addresses_by_name := self.addresses_by_name) is None:
                continue
            response = dns.message.make_response(dns.message.from_wire(query), True)
            question = response.question[0]
            addresses = addresses_by_name.get(question.name.to_text(omit_final_dot=True), [])
            response.set_rcode(dns.rcode.NOERROR if addresses else dns.rcode.NXDOMAIN)
            response.answer = [
                dns.rrset.from_text(question.name, 1, "IN", question.rdtype, address)
                for address in addresses
                if question.rdtype == (dns.rdatatype.AAAA if ":" in address else dns.rdatatype.A)
            ]
            self.socket.sendto(response.to_wire(), client)


def select_name_servers(directory, ip_addresses, timeout_s):
    path = directory / "resolv.conf"
    lines = [f"nameserver {address}\n" for address in ip_addresses]
    path.write_text("".join(lines) + f"options timeout:{timeout_s}\n")
    subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
