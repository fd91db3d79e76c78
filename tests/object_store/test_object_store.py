"""A cluster of real processes that keeps its history in MinIO."""

import asyncio
import json
import os
import random
import shutil
import socket
import subprocess
import unittest.mock
from pathlib import Path

from backup_fixture import BackupClusterTest, read_files
from fixture import BINARY, HIBERNATION_TIMEOUT_S, wait_until
from harness.cluster import Cluster
from store_server import BUCKET, PROXY_REPLIES, StoreServer


def list_blob_names(cluster):
    directories = [cluster.get_data_directory(id) / "blobs" for id in cluster.sequencers]
    return [name for root in directories for _, _, names in os.walk(root) for name in names]


class ObjectStoreTest(BackupClusterTest):
    async def asyncSetUp(self):
        self.store = self.enterContext(StoreServer(self.cluster.directory))
        await self.configure_sequencers(self.store.format_configuration())
        await super().asyncSetUp()

    async def asyncTearDown(self):
        await super().asyncTearDown()
        self.assertEqual(self.cluster.unexpected_exits, [])
        for path in self.cluster.directory.glob("node-*.log"):
            self.assertNotIn(self.store.access_key_id, path.read_text())
            self.assertNotIn(self.store.secret, path.read_text())

    def write_configurations(self, cluster, table):
        for node_id in cluster.sequencers:
            cluster.write_configuration(node_id)
            with cluster.get_configuration_path(node_id).open("a") as file:
                file.write(table)

    async def configure_sequencers(self, table):
        self.cluster.kill_nodes(self.cluster.sequencers)
        self.write_configurations(self.cluster, table)
        await self.start_cluster()

    async def empty_caches(self):
        self.cluster.kill_nodes(self.cluster.sequencers)
        await self.start_cluster()

    async def record_experiment(self):
        """Returns the arena's id, and the result of replaying its experiment."""
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)
        await self.check_command("experiment", "save", arena_id, "Recorded")
        return arena_id, await self.check_command("replay", f"{arena_id}:1")

    async def wait_for_eviction(self, *arena_ids, cluster=None, ignored_keys=frozenset()):
        async def has_objects():
            return all(self.store.list_keys(arena_id) - ignored_keys for arena_id in arena_ids)

        async def are_disks_empty():
            return not list_blob_names(cluster or self.cluster)

        # The disks also have no blob before an arena's first one is written.
        await wait_until(has_objects, HIBERNATION_TIMEOUT_S)
        await wait_until(are_disks_empty)

    async def wait_for_problem(self, text):
        async def has_problem():
            _, status = await self.cluster.run_admin_command("status")
            return text in str(status.get("problems"))

        await wait_until(has_problem)

    async def delete_arena(self, arena_id):
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}?delete_experiments=true")

    async def test_backup_of_evicted_arenas_restores_without_the_bucket(self):
        arena_id, replay = await self.record_experiment()
        await self.wait_for_eviction(arena_id)
        await self.empty_caches()
        self.store.latency_s = 0.2
        await self.check_command("backup", self.backup_directory)
        self.assertEqual(list_blob_names(self.cluster), [])
        self.write_configurations(self.cluster, "")
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)

    async def test_evicted_arena_is_unavailable_only_while_the_store_fails(self):
        arena_id, replay = await self.record_experiment()
        await self.wait_for_eviction(arena_id)
        self.store.request_count = 0
        self.erase_sequencers([1])
        await self.start_cluster()
        await self.empty_caches()
        self.assertEqual(self.store.request_count, 0)
        for self.store.fault in *PROXY_REPLIES, "wrong_bytes", "down":
            _, response = await self.request(self.admin, "GET", f"/v1/arenas/{arena_id}")
            self.assertEqual(response["error"]["code"], "unavailable", self.store.fault)
            self.assertIn("object store", response["error"]["message"])
        self.store.fault = ""
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)
        link = await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        await self.connect_student(link)

    async def test_backup_fails_while_the_store_is_down(self):
        (arena_id,) = await self.create_arenas(1)
        await self.wait_for_eviction(arena_id)
        await self.empty_caches()
        self.store.fault = "down"
        self.assertIn("object store", await self.get_failure("backup", self.backup_directory))
        self.assertNotEqual((self.backup_directory / "status").read_text(), "complete\n")

    async def test_blobs_stay_local_and_status_names_the_cause_while_uploads_fail(self):
        self.store.fault = "full"
        arena_id, replay = await self.record_experiment()
        await self.wait_for_problem("status=507 code=XMinioStorageFull")
        self.store.fault = "wrong_bytes"
        await self.wait_for_problem("differs from its upload")
        credentials = self.store.credentials_path.read_text()
        self.store.credentials_path.write_text(credentials.strip() + "0")
        self.store.fault = ""
        await self.wait_for_problem("status=403 code=SignatureDoesNotMatch")
        self.assertEqual(list_blob_names(self.cluster).count(f"{arena_id}.scene"), 3)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)
        self.store.credentials_path.write_text(credentials)
        await self.wait_for_eviction(arena_id)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)

    async def test_lost_object_is_reported_and_restored_from_a_backup(self):
        arena_id, replay = await self.record_experiment()
        await self.wait_for_eviction(arena_id, *await self.create_arenas(1))
        await self.check_command("backup", self.backup_directory)
        for key in self.store.list_keys(arena_id):
            self.store.send_signed_request("DELETE", key).check_returncode()
        await self.empty_caches()
        path = f"/v1/arenas/{arena_id}"
        self.assertEqual(await self.get_error(self.admin, "GET", path), "corrupt_data")
        await self.wait_for_problem(f"{arena_id}.record.")
        await self.delete_arena(arena_id)
        summary = await self.check_command("restore", self.backup_directory, "--arena", arena_id)
        new_id = summary["changed_ids"][0]["new_id"]
        self.assertEqual(await self.check_command("replay", f"{new_id}:1"), replay)

    async def test_damaged_checkpoint_fails_no_backup_or_fork(self) -> None:
        arena_id, replay = await self.record_experiment()
        await self.wait_for_eviction(arena_id)
        await self.check_command("backup", self.backup_directory)
        frame = max(self.find_entry(arena_id).glob("*.checkpoint.*")).read_bytes()
        self.store.damaged_bytes = frame[4:-8]
        shutil.rmtree(self.backup_directory)
        await self.empty_caches()
        await self.check_command("backup", self.backup_directory)
        self.assertNotIn(frame, read_files(self.backup_directory).values())
        await self.call(self.admin, "POST", f"/v1/arenas/{arena_id}/fork", {})
        await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}/controls")
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)

    async def test_deletion_removes_no_object_of_another_cluster_in_the_bucket(self):
        directory = self.cluster.directory / "other"
        directory.mkdir()
        other = self.enterContext(Cluster(BINARY, directory, 3))
        self.write_configurations(other, self.store.format_configuration())
        other.start_nodes(other.node_ids)
        arena_id, replay = await self.record_experiment()
        await self.check_command("backup", self.backup_directory)
        await self.wait_for_eviction(arena_id)
        own_keys = self.store.list_keys()
        # The other cluster has the same cluster id, arena id and content.
        exit_code, output = await other.run_admin_command("restore", self.backup_directory)
        self.assertEqual(exit_code, 0, output)
        await self.wait_for_eviction(arena_id, cluster=other, ignored_keys=own_keys)
        await self.delete_arena(arena_id)

        async def are_own_objects_deleted():
            return not own_keys & self.store.list_keys()

        await wait_until(are_own_objects_deleted)
        self.assertEqual(await other.run_admin_command("replay", f"{arena_id}:1"), (0, replay))

    async def test_abandoned_log_is_exported_after_the_survivor_deleted_its_arena(self):
        cluster = self.cluster
        arena_id, replay = await self.record_experiment()
        await self.wait_for_eviction(arena_id)
        cluster.power_off_nodes(cluster.sequencers)
        abandoned_directory = cluster.directory / "abandoned"
        cluster.get_data_directory(3).rename(abandoned_directory)
        cluster.get_data_directory(3).mkdir()
        cluster.get_runtime_directory(2).mkdir()
        cluster.get_runtime_directory(3).mkdir()
        old_keys = self.store.list_keys()
        await self.force_recovery(1)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)

        async def has_new_object():
            return self.store.list_keys() - old_keys

        await wait_until(has_new_object)
        await self.delete_arena(arena_id)

        async def is_new_object_deleted():
            return not await has_new_object()

        await wait_until(is_new_object_deleted)
        command = "log", "export", abandoned_directory
        _, output = await cluster.run_command(*command, cluster.directory / "refused")
        self.assertIn("--config", output["error"]["message"])
        options = self.backup_directory, "--config", cluster.get_configuration_path(1)
        self.store.fault = "down"
        self.assertEqual((await cluster.run_command(*command, *options))[0], 1)
        self.store.fault = "flaky"
        self.assertEqual((await cluster.run_command(*command, *options))[0], 0)
        self.store.fault = ""
        summary = await self.check_command("restore", self.backup_directory)
        new_id = summary["changed_ids"][0]["new_id"]
        self.assertEqual(await self.check_command("replay", f"{new_id}:1"), replay)

    async def test_kills_during_uploads_lose_nothing_and_leave_no_object(self):
        # A request of a killed process must not follow the deletion of its object.
        await self.configure_sequencers(self.store.format_configuration(deletion_delay_s=3))
        self.store.fault = "down"
        arena_id, replay = await self.record_experiment()
        arena_ids = [arena_id, *await self.create_arenas(200)]
        self.store.fault, self.store.latency_s = "", 0.3
        generator = random.Random(1)
        for _ in range(4):
            self.cluster.kill_nodes(generator.sample(self.cluster.sequencers, 2))
            await self.start_cluster()
            await asyncio.sleep(generator.random() / 2)
        self.store.latency_s = 0
        await self.wait_for_eviction(arena_id)
        await self.empty_caches()
        summary = await self.check_command("backup", self.backup_directory)
        self.assertEqual(summary["arena_count"], len(arena_ids))
        self.assertEqual(await self.check_command("replay", f"{arena_id}:1"), replay)
        for deleted_id in arena_ids:
            await self.delete_arena(deleted_id)

        async def is_bucket_empty():
            return not self.store.list_keys()

        await wait_until(is_bucket_empty)

    async def test_large_pack_is_uploaded_over_tls_only_to_a_trusted_server(self):
        certificate = self.store.enable_tls()
        await self.configure_sequencers(self.store.format_configuration())
        body = {"name": "a", "scene": {"kind": "field", "bodies": 4000}}
        arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        await self.pause_arena(arena_id)
        for tick in range(2, 12):
            await self.pause_arena(arena_id)
            body = {"name": str(tick), "first_tick": tick, "last_tick": tick}
            await self.call(self.admin, "POST", f"/v1/arenas/{arena_id}/experiments", body)
        replay = await self.check_command("replay", f"{arena_id}:5")
        await self.wait_for_problem("certificate")
        self.assertEqual(self.store.request_count, 0)
        table = self.store.format_configuration() + f'ca_file = "{certificate}"'
        await self.configure_sequencers(table)
        await self.wait_for_eviction(arena_id)
        # Above this size, libcurl waits for the status 100.
        self.assertGreater(self.store.upload_bytes_max, 1 << 20)
        self.assertEqual(await self.check_command("replay", f"{arena_id}:5"), replay)

    async def test_sequencers_with_wrong_clocks_read_evicted_arenas(self) -> None:
        (arena_id,) = await self.create_arenas(1)
        await self.wait_for_eviction(arena_id)
        library = self.cluster.directory / "time_offset.so"
        source = Path(__file__).with_name("time_offset.cpp")
        subprocess.run(["g++", "-shared", "-fPIC", "-o", library, source], check=True)
        self.cluster.kill_nodes(self.cluster.sequencers)
        self.cluster.start_nodes(self.cluster.sequencers, ["env", f"LD_PRELOAD={library}"])
        await self.start_cluster()
        await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}")

    async def restart_sequencer(self, old_text: str, new_text: str) -> None:
        """Replaces `old_text` in the configuration of node 1."""
        path = self.cluster.get_configuration_path(1)
        path.write_text(path.read_text().replace(old_text, new_text))
        self.cluster.kill_nodes([1])
        await self.start_cluster()

    async def test_status_names_a_sequencer_with_another_bucket(self) -> None:
        await self.restart_sequencer(f'"{BUCKET}"', '"other"')
        await self.wait_for_problem("node_ids=[1] upload nothing")

    @unittest.expectedFailure
    async def test_status_names_a_sequencer_with_another_endpoint(self) -> None:
        """Known issue U25: the difference shows only once that sequencer lacks an object."""
        other_directory = self.cluster.directory / "other-store"
        other_directory.mkdir()
        other_store = self.enterContext(StoreServer(other_directory))
        await self.restart_sequencer(
            self.store.format_configuration(), other_store.format_configuration()
        )
        _, status = await self.cluster.run_admin_command("status")
        self.assertIn("endpoint", str(status.get("problems")))

    async def test_sequencers_with_another_bucket_report_no_loss(self) -> None:
        (arena_id,) = await self.create_arenas(1)
        await self.wait_for_eviction(arena_id)
        other_directory = self.cluster.directory / "other-store"
        other_directory.mkdir()
        other_store = self.enterContext(StoreServer(other_directory))
        await self.configure_sequencers(other_store.format_configuration())
        _, response = await self.request(self.admin, "GET", f"/v1/arenas/{arena_id}")
        self.assertEqual(response["error"]["code"], "unavailable", response)
        await self.wait_for_problem("another endpoint or bucket")
        await self.configure_sequencers(self.store.format_configuration())
        await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}")

    async def test_export_reports_a_loss_only_for_the_bucket_of_the_upload(self) -> None:
        (arena_id,) = await self.create_arenas(1)
        await self.wait_for_eviction(arena_id)
        cluster = self.cluster
        other_directory = cluster.directory / "other-store"
        other_directory.mkdir()
        other_store = self.enterContext(StoreServer(other_directory))
        cluster.kill_nodes(cluster.sequencers)
        for key in self.store.list_keys(arena_id):
            self.store.send_signed_request("DELETE", key).check_returncode()
        for store, expected_count in (other_store, 0), (self.store, 1):
            self.write_configurations(cluster, store.format_configuration())
            output_directory = cluster.directory / f"export-{expected_count}"
            command = [BINARY, "log", "export", cluster.get_data_directory(1), output_directory]
            command += ["--config", cluster.get_configuration_path(1), "--json"]
            result = subprocess.run(command, capture_output=True, text=True)
            self.assertEqual(result.returncode, 1)
            self.assertEqual(len(json.loads(result.stdout)["losses"]), expected_count)
            self.assertEqual("another endpoint or bucket" in result.stderr, expected_count == 0)
        await self.start_cluster()

    async def test_loss_is_reported_once_a_new_endpoint_has_returned_another_object(self) -> None:
        arena_ids: list[int] = []
        partitions: dict[int, list[int]] = {}
        while all(len(ids) < 4 for ids in partitions.values()):
            arena_ids += await self.create_arenas(1)
            partitions.setdefault(arena_ids[-1] % 10_000, []).append(arena_ids[-1])
        lost_id, *intact_ids = max(partitions.values(), key=len)
        await self.wait_for_eviction(*arena_ids)
        endpoint = f"http://{self.store.minio_address}"
        await self.configure_sequencers(self.store.format_configuration(endpoint))
        for key in self.store.list_keys(lost_id):
            self.store.send_signed_request("DELETE", key).check_returncode()
        codes = []
        # Several, because the partition's leader may change between the two requests.
        for intact_id in intact_ids:
            await self.call(self.admin, "GET", f"/v1/arenas/{intact_id}")
            _, response = await self.request(self.admin, "GET", f"/v1/arenas/{lost_id}")
            codes.append(response["error"]["code"])
        self.assertIn("corrupt_data", codes)

    async def test_pack_is_uploaded_over_a_narrow_link(self) -> None:
        self.store.upload_bytes_per_s = 12_000
        body = {"name": "a", "scene": {"kind": "field", "bodies": 4000}}
        arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        await self.pause_arena(arena_id)
        await self.wait_for_eviction(arena_id)
        self.assertGreater(self.store.upload_bytes_max / self.store.upload_bytes_per_s, 6)

    async def test_environment_supplies_no_proxy(self):
        proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        variables = {"http_proxy": url, "all_proxy": url, "no_proxy": "", "NO_PROXY": ""}
        with unittest.mock.patch.dict(os.environ, variables):
            await self.empty_caches()
        await self.wait_for_eviction(*await self.create_arenas(1))
        self.assertEqual(len(self.store.list_keys()), 1)
        proxy.setblocking(False)
        self.assertRaises(BlockingIOError, proxy.accept)
