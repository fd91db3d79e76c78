"""The operator's steps around key files and `tickarena key`."""

import secrets
import signal
import time

import jwt
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from fixture import ClusterTest, wait_until
from harness.cluster import CLUSTER_ID


def generate_token_key():
    return secrets.token_hex(32).encode()


def generate_service():
    """Returns the PEM public key of a new sign-in service, and its token for a teacher."""
    key = ec.generate_private_key(ec.SECP256R1())
    encoding = serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "ada", "exp": int(time.time()) + 3600}
    return key.public_key().public_bytes(*encoding), jwt.encode(claims, key, "ES256")


class KeyClusterTest(ClusterTest):
    async def reload_key_file(self, file_name, *keys, node_ids=None):
        """All nodes share the file, so those that are not reloaded keep their earlier keys."""
        node_ids = node_ids or self.cluster.gateways + self.cluster.routers
        node_ids = [node_id for node_id in node_ids if node_id in self.cluster.processes]

        def count_reloads():
            paths = (self.cluster.directory / f"node-{node_id}.log" for node_id in node_ids)
            return sum(path.read_text().count("reloaded the token keys") for path in paths)

        async def are_reloaded():
            return count_reloads() >= expected_count

        expected_count = count_reloads() + len(node_ids)
        (self.cluster.directory / file_name).write_bytes(b"\r\n".join(keys))
        self.cluster.signal_nodes(node_ids, signal.SIGHUP)
        await wait_until(are_reloaded)

    async def get_fingerprint(self, key):
        path = self.cluster.directory / "single.key"
        path.write_bytes(key)
        _, (fingerprint,) = await self.cluster.run_command("key", "fingerprint", path)
        return fingerprint

    async def run_key_command(self, action, key):
        node_id = min(self.cluster.processes)
        options = ["--config", self.cluster.get_configuration_path(node_id)]
        options += ["--yes"] if action == "delete" else []
        return await self.cluster.run_command(
            "key", action, await self.get_fingerprint(key), *options
        )

    async def change_key(self, action, key):
        exit_code, output = await self.run_key_command(action, key)
        self.assertEqual((exit_code, output.get("state")), (0, f"{action}d"), output)
        return output

    async def add_token_key(self):
        """Returns a new enabled key, which verifies beside the cluster's first one."""
        key = generate_token_key()
        await self.reload_key_file("token.key", self.cluster.token_key, key)
        await self.change_key("enable", key)
        return key

    async def install_first_sign_in_keys(self, token, *keys):
        """The first keys of a kind need no command."""
        await self.reload_key_file("sign_in.pem", *keys)

        async def is_accepted():
            return await self.get_error(token, "GET", "/v1/arenas") is None

        await wait_until(is_accepted)
