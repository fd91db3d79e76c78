"""Release 0.3.0 deleted two token keys and a sign-in key, and reinstated one token key."""

import json

from client.http_api import sign_token
from harness.cluster import CLUSTER_ID
from release_fixture import ReleaseDataTest

FIXTURE = "0.3.0/key_deletions"
EXPECTED_STATES = {
    "current": "enabled",
    "deleted": "disabled",
    "reinstated": "enabled",
    "current_sign_in": "enabled",
    "deleted_sign_in": "disabled",
}


class UpgradedKeyTest(ReleaseDataTest):
    def install_keys(self, names):
        directory = self.cluster.directory
        self.extract_archive(FIXTURE)
        self.keys = json.loads((directory / FIXTURE / "keys.json").read_text())
        for name in names:
            with (directory / ("sign_in.pem" if "sign_in" in name else "token.key")).open(
                "a"
            ) as file:
                file.write(f"\n{self.keys[name]}")
        for node_id in self.cluster.gateways:
            with self.cluster.get_configuration_path(node_id).open("a") as file:
                file.write('token_public_key_file = "sign_in.pem"\n')

    async def check_keys(self):
        cluster = self.cluster
        _, rows = await cluster.run_command(
            "key", "list", "--config", cluster.get_configuration_path(1)
        )
        states = {row["fingerprint"]: row["state"] for row in rows}
        for name, expected_state in EXPECTED_STATES.items():
            (cluster.directory / name).write_text(self.keys[name])
            _, (fingerprint,) = await cluster.run_command(
                "key", "fingerprint", cluster.directory / name
            )
            self.assertEqual(states[fingerprint], expected_state, name)
        for name, expected_exit_code in ("reinstated", 0), ("deleted", 1):
            token = sign_token(self.keys[name].encode(), aud=CLUSTER_ID, role="admin", sub="ada")
            options = "--url", cluster.api.gateway_urls[0], "--token", token
            exit_code, output = await cluster.run_command("arena", "list", *options)
            self.assertEqual(exit_code, expected_exit_code, output)

    async def test_deletions_stay_in_force_although_every_node_has_the_keys(self):
        self.install_data(FIXTURE)
        self.install_keys(EXPECTED_STATES)
        await self.start_and_wait(self.cluster.node_ids)
        await self.check_keys()

    async def test_deletions_are_restored_from_a_backup(self):
        self.install_keys(name for name, state in EXPECTED_STATES.items() if state == "enabled")
        await self.start_and_wait(self.cluster.node_ids)
        backup_directory = self.cluster.directory / FIXTURE / "backup"
        exit_code, output = await self.cluster.run_admin_command("restore", backup_directory)
        self.assertEqual(exit_code, 0, output)
        await self.check_keys()
