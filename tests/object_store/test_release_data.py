"""A cluster on the disks, bucket and keys that a release left."""

import json
import tarfile

from fixture import REPOSITORY
from record_release import add_store, check_command, list_key_states, start_cluster
from release_fixture import ReleaseDataTest
from store_server import StoreServer


class ReleaseStoreTest(ReleaseDataTest):
    def extract_release_data(self, release):
        cluster, directory = self.cluster, self.cluster.directory
        with tarfile.open(REPOSITORY / f"tests/releases/{release}/object_store.tar.xz") as archive:
            archive.extractall(directory)
        expected = json.loads((directory / "expected.json").read_text())
        cluster.token_key = (directory / "token.key").read_bytes().split()[0]
        cluster.api.admin_token = cluster.sign_token(role="admin", sub="checker")
        return expected

    async def test_sequencers_with_another_bucket_report_no_loss(self):
        cluster, arena_id = self.cluster, self.extract_release_data("0.4.0")["arena_id"]
        other_directory = cluster.directory / "other-store"
        other_directory.mkdir()
        add_store(cluster, self.enterContext(StoreServer(other_directory)))
        await start_cluster(cluster)
        _, output = await cluster.run_admin_command("arena", "show", arena_id)
        self.assertEqual(output["error"]["code"], "unavailable", output)
        self.assertIn("another endpoint or bucket", output["error"]["message"])

    async def test_evicted_arena_replays_and_wakes_and_keys_keep_their_states(self):
        await self.check_evicted_arena("0.4.0", engine_versions=(4, 5))

    async def test_evicted_arena_of_release_0_5_0_replays_and_wakes(self):
        await self.check_evicted_arena("0.5.0", engine_versions=(5,))

    async def check_evicted_arena(self, release, engine_versions):
        cluster, directory = self.cluster, self.cluster.directory
        expected = self.extract_release_data(release)
        add_store(cluster, self.enterContext(StoreServer(directory)))
        await start_cluster(cluster)
        run, arena_id = cluster.run_admin_command, expected["arena_id"]
        for expected_version in engine_versions:
            replay = await check_command(run, "replay", f"{arena_id}:1")
            self.assertEqual(replay, expected["replay"])
            self.assertEqual(await list_key_states(cluster), expected["keys"])
            await check_command(run, "arena", "step", arena_id)
            replay = await check_command(run, "replay", arena_id)
            self.assertEqual(replay["engine_version"], expected_version)
            await check_command(run, "finalize-upgrade")
            await check_command(run, "wait")
