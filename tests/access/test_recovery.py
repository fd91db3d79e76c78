"""Access control across restarts without a controller, backups and forced recoveries."""

import shutil
import signal

from fixture import CONNECTION_ERROR, ClusterTest, receive_error, wait_until


class RestartTest(ClusterTest):
    async def restart_client_nodes(self):
        node_ids = self.cluster.gateways + self.cluster.routers
        self.cluster.kill_nodes(node_ids)
        self.cluster.start_nodes(node_ids)
        await self.wait_for_listeners(node_ids)

    async def test_restarted_nodes_accept_no_token_until_a_sequencer_sends_its_map(self):
        owner = await self.create_account("ada")
        arena = await self.create_arena(self.admin)
        valid_token = await self.join(await self.create_link(self.admin, arena, "student"))
        arena = await self.create_arena(owner)
        token = await self.join(await self.create_link(owner, arena, "student"))
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "ada"})
        await self.expect_revoked(token)

        self.cluster.kill_nodes(self.cluster.sequencers[1:])
        self.cluster.stop_nodes(self.cluster.sequencers[:1])
        await self.restart_client_nodes()
        self.assertEqual(await self.get_error(owner, "GET", "/v1/arenas"), "unavailable")
        self.assertEqual((await self.open_session(token))[1], "unavailable")
        self.assertEqual(await receive_error(await self.open_view(token)), "unavailable")

        self.cluster.signal_nodes(self.cluster.sequencers, signal.SIGCONT)

        async def has_revocations():
            errors = [await receive_error(await self.open_view(token))]
            errors += [await self.get_error(owner, "GET", "/v1/arenas")]
            return errors == ["token_revoked"] * 2

        await wait_until(has_revocations)
        view = await self.open_view(valid_token)
        self.assertNotEqual((await view.recv())[0], CONNECTION_ERROR)


class BackupTest(ClusterTest):
    async def run_admin_command(self, *arguments):
        path = self.cluster.get_configuration_path(self.cluster.gateways[0])
        return await self.cluster.run_command(*arguments, "--config", path)

    def erase_sequencers(self, node_ids):
        self.cluster.kill_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.cluster.get_data_directory(node_id))

    async def test_restore_keeps_links_revocations_and_names(self):
        owners = [await self.create_account(subject) for subject in ("ada", "bob")]
        arena = await self.create_arena(owners[0])
        links = [await self.create_link(owners[0], arena, "student") for _ in range(2)]
        tokens = [
            (await self.connect_student(link, name=name))[0]
            for link, name in [(links[0], "李 <b>é"), (links[0], "Removed"), (links[1], "Revoked")]
        ]
        await self.call(owners[0], "DELETE", f"{arena}/participants/2")
        await self.call(owners[0], "DELETE", f"{arena}/links/{links[1]['id']}")
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "bob"})
        expected_links = await self.call(owners[0], "GET", f"{arena}/links")
        directory = self.cluster.directory / "restored_backup"
        self.assertEqual((await self.run_admin_command("backup", directory))[0], 0)

        self.cluster.kill_nodes(self.cluster.node_ids)
        self.erase_sequencers(self.cluster.sequencers)
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.wait_for_cluster()
        self.assertEqual((await self.run_admin_command("restore", directory))[0], 0)
        self.assertEqual(await self.call(owners[0], "GET", f"{arena}/links"), expected_links)
        roster = (await self.call(owners[0], "GET", f"{arena}/roster"))["participants"]
        self.assertEqual([row["name"] for row in roster], ["李 <b>é", "Removed", "Revoked"])
        self.assertEqual(roster[1]["status"], "removed")
        for token in tokens[1:]:
            await self.expect_revoked(token)
        self.assertEqual(await self.get_error(owners[1], "GET", "/v1/arenas"), "token_revoked")
        self.assertIsNone((await self.open_session(tokens[0]))[1])
        await self.connect_student(links[0])

    async def test_backup_refuses_its_directory_after_a_forced_recovery(self):
        arena = await self.create_arena(self.admin)
        await self.call(self.admin, "POST", f"{arena}/actions", {"action": "reset"})
        directory = self.cluster.directory / "backup"
        self.assertEqual((await self.run_admin_command("backup", directory))[0], 0)
        expected_files = read_files(directory)

        survivor_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        lost_ids = [node_id for node_id in self.cluster.sequencers if node_id != survivor_id]
        self.erase_sequencers(lost_ids)
        options = "--config", self.cluster.get_configuration_path(survivor_id)

        async def is_dry_run_accepted():
            _, partitions = await self.cluster.run_command("log", "status", *options)
            exit_code, _ = await self.cluster.run_command("log", "force-recovery", *options)
            return exit_code == 0 and not any(partition["leader_id"] for partition in partitions)

        await wait_until(is_dry_run_accepted)
        command = "log", "force-recovery", "--accept-data-loss", *options
        self.assertEqual((await self.cluster.run_command(*command))[0], 0)
        self.cluster.start_nodes(lost_ids)
        await self.wait_for_cluster()

        exit_code, output = await self.run_admin_command("backup", directory)
        self.assertEqual(exit_code, 1)
        self.assertIn("has another history of arena_id=", str(output))
        self.assertEqual(read_files(directory), expected_files)
        target = f"/v1/backup/data?arena_id={arena.split('/')[-1]}&log_generation=0"
        self.assertEqual(await self.get_error(self.admin, "GET", target), "conflict")
        self.assertEqual((await self.run_admin_command("backup", f"{directory}_2"))[0], 0)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
