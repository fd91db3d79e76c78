"""Nodes that are added after a rotation, or that missed one."""

import json
import secrets
import shutil
import signal
import subprocess

from deployment import EXECUTABLE, GATEWAYS, ROUTERS, SEQUENCERS, DeploymentTest, wait_until


class RotationTest(DeploymentTest):
    def setUp(self):
        """Runs the nodes on a copy, so that a rotation leaves the output directory outdated."""
        super().setUp()
        self.generate_cluster()
        self.output_directory = shutil.copytree(self.output_directory, self.directory / "kept")
        self.old_key = self.config_files[GATEWAYS[0]].with_name("token.key").read_text()
        self.new_key = secrets.token_hex(32) + "\n"
        self.new_host = f"{self.subnet}.4"

    def install_keys(self, gateway_ids, text):
        for node_id in gateway_ids:
            self.config_files[node_id].with_name("token.key").write_text(text)

    def reload_nodes(self, node_ids):
        for node_id in node_ids:
            line = "reloaded the token keys"
            line_count = self.read_log(node_id).count(line)
            self.signal_nodes([node_id], signal.SIGHUP)
            wait_until("the reload", lambda: self.read_log(node_id).count(line) > line_count)

    def kill_nodes(self, node_ids):
        self.signal_nodes(node_ids, signal.SIGKILL)
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def restart_nodes(self, node_ids):
        self.kill_nodes(node_ids)
        for node_id in node_ids:
            self.start_node(node_id)

    def list_arenas(self, gateway_id, *options):
        self.connection_options = ["--config", self.config_files[gateway_id], *options]
        return self.run_command("arena", "list")

    def wait_for_acceptance(self, gateway_id, *options):
        wait_until("a listing", lambda: self.list_arenas(gateway_id, *options).returncode == 0)

    def wait_for_reports(self):
        # The first waits for every node's report, and the second for the commit after those.
        for _ in range(2):
            wait_until("a commit", lambda: self.run_command("revoke", "eve").returncode == 0)

    def wait_for_refusal(self, gateway_id, cause, *options):
        def is_refused():
            result = self.list_arenas(gateway_id, *options)
            self.assertNotEqual(result.returncode, 0)
            return cause in result.stderr

        wait_until("the refusal", is_refused)

    def replace_key(self, host_indices):
        """Follows the procedure for a leaked key on these hosts only."""
        self.install_keys([GATEWAYS[index] for index in host_indices], self.new_key)
        self.reload_nodes([ids[index] for ids in (ROUTERS, GATEWAYS) for index in host_indices])
        self.change_key("delete", self.old_key).check_returncode()
        self.change_key("enable", self.new_key).check_returncode()


class TokenKeyDistributionTest(RotationTest):
    def test_drain_does_not_count_a_node_with_an_outdated_key(self):
        self.start_cluster()
        self.install_keys(GATEWAYS[2:], self.new_key)
        self.restart_nodes([ROUTERS[2], GATEWAYS[2]])
        wait_until(
            "two unready nodes",
            lambda: self.run_command("status").stdout.count("lacks the enabled key") == 2,
        )
        for last_ready_id, other_id, unready_id in (ROUTERS, GATEWAYS):
            self.run_command("drain", other_id).check_returncode()
            self.assertIn("would leave 0 nodes", self.run_command("drain", last_ready_id).stderr)
            self.run_command("drain", unready_id).check_returncode()

    def test_added_gateway_accepts_a_key_that_the_output_directory_lacks(self):
        self.start_cluster()
        old_token = self.get_client_options()[-1]
        self.replace_key(range(3))
        new_token = self.get_client_options()[-1]
        self.add_nodes("--gateways", self.new_host)
        self.start_node(304)
        self.wait_for_acceptance(304, "--token", new_token)
        self.assertIn("not signed", self.list_arenas(304, "--token", old_token).stderr)

    def test_added_gateway_gets_no_keys_from_a_node_with_a_foreign_file(self):
        self.start_cluster()
        token = self.get_client_options()[-1]
        self.install_keys(GATEWAYS[2:], self.new_key)
        self.reload_nodes([ROUTERS[2], GATEWAYS[2]])
        self.add_nodes("--gateways", self.new_host)
        self.start_node(304)
        self.wait_for_acceptance(304, "--token", token)

    def test_node_from_the_directory_of_a_new_authority_joins(self):
        self.output_directory = self.directory / "new_authority"
        subprocess.check_output(
            [EXECUTABLE, "init", "--output-directory", self.output_directory, *self.hosts]
        )
        for path in self.config_files.values():
            for name in "ca.crt", f"{path.stem}.crt", f"{path.stem}.key":
                shutil.copy(self.output_directory / "hosts" / path.parent.name / name, path.parent)
        self.start_cluster()
        token = self.get_client_options()[-1]
        self.add_nodes("--gateways", self.new_host)
        self.start_node(304)
        self.wait_for_acceptance(304, "--token", token)


class KeyCommandTest(RotationTest):
    def list_keys(self):
        return json.loads(self.run_key_command("list", "--json").stdout)

    def test_key_is_enabled_only_once_every_running_node_has_it(self):
        self.start_cluster()
        self.assertIn("neither registered nor", self.change_key("enable", self.new_key).stderr)
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.reload_nodes(ROUTERS[1:] + GATEWAYS)
        self.assertIn("nodes [201] lack", self.change_key("enable", self.new_key).stderr)
        self.assertCountEqual(
            [(key["state"], key["lacking_node_ids"]) for key in self.list_keys()],
            [("enabled", []), ("unregistered", [201])],
        )
        self.assertIn("unused until `tickarena key enable", self.run_command("status").stdout)
        self.reload_nodes(ROUTERS[:1])
        self.change_key("enable", self.new_key).check_returncode()

    def test_class_runs_through_key_changes_and_restarts_of_the_sequencers(self):
        self.start_cluster()
        lesson = self.start_class(duration_s=20)
        self.wait_for_viewers()
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.reload_nodes(ROUTERS + GATEWAYS)
        for action, sequencer_id in zip(("enable", "disable", "delete"), SEQUENCERS):
            self.restart_nodes([sequencer_id])
            self.assertIn(f"is {action}d", self.change_key(action, self.new_key).stdout)
            self.run_command("wait").check_returncode()
        self.assert_class_passes(lesson)

    def test_last_key_can_be_enabled_again(self):
        self.start_cluster()
        self.assertIn("nobody has access", self.change_key("disable", self.old_key).stdout)
        self.assertIn("was disabled", self.list_arenas(GATEWAYS[0]).stderr)
        self.restart_nodes(list(self.processes))
        self.wait_for_refusal(GATEWAYS[0], "was disabled")
        self.change_key("enable", self.old_key).check_returncode()
        self.wait_for_acceptance(GATEWAYS[0])

    def test_refused_commands_change_nothing(self):
        self.start_cluster()
        (key,) = self.list_keys()
        self.assertIn("--yes", self.run_key_command("delete", key["fingerprint"]).stderr)
        message = self.run_key_command("disable", self.old_key.strip()).stderr
        self.assertIn("16 hexadecimal digits", message)
        self.assertNotIn(self.old_key.strip(), message)
        arguments = "key", "disable", key["fingerprint"]
        self.assertIn("needs a sequencer's", self.run_command(*arguments).stderr)
        path = self.config_files[SEQUENCERS[0]]
        text = path.read_text()
        for suffix in "crt", "key":
            text = text.replace(f"sequencer.{suffix}", f"gateway.{suffix}")
        path.with_name("other_certificate.toml").write_text(text)
        self.connection_options = ["--config", path.with_name("other_certificate.toml")]
        self.assertEqual(self.run_command(*arguments).returncode, 1)
        self.assertEqual(self.list_keys(), [key])


class MissedRotationTest(RotationTest):
    def test_hosts_whose_files_keep_the_deleted_key_refuse_it(self):
        self.start_cluster()
        options = "--token", self.get_client_options()[-1]
        self.install_keys(GATEWAYS[:1], self.new_key)
        self.reload_nodes([ROUTERS[0], GATEWAYS[0]])
        self.change_key("delete", self.old_key).check_returncode()
        for gateway_id in GATEWAYS[1:]:
            self.assertIn("was deleted", self.list_arenas(gateway_id, *options).stderr)

    def check_missed_deletion(self, resume_nodes):
        """Two of three hosts are absent while the third replaces the key."""
        absent_ids = ROUTERS[:2] + GATEWAYS[:2]
        self.start_cluster()
        self.signal_nodes(absent_ids, signal.SIGSTOP)
        self.replace_key([2])
        resume_nodes(absent_ids)
        self.wait_for_acceptance(GATEWAYS[2])
        wait_until(
            "four unready nodes",
            lambda: self.run_command("status").stdout.count("lacks the enabled key") == 4,
        )
        self.reload_nodes(absent_ids)
        self.wait_for_reports()
        self.assertIn("was deleted", self.list_arenas(GATEWAYS[0]).stderr)
        self.install_keys(GATEWAYS, self.new_key)
        self.reload_nodes(absent_ids)
        self.run_command("wait").check_returncode()

    def test_resumed_majority_refuses_the_deleted_key(self):
        self.check_missed_deletion(lambda node_ids: self.signal_nodes(node_ids, signal.SIGCONT))

    def test_outdated_majority_refuses_the_deleted_key_after_a_restart_of_all_nodes(self):
        self.check_missed_deletion(lambda _: self.restart_nodes(list(self.processes)))

    def test_host_with_both_keys_stays_ready_and_signs_with_the_enabled_one(self):
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.start_cluster()
        self.change_key("delete", self.old_key).check_returncode()
        self.install_keys(GATEWAYS[1:], self.new_key)
        self.restart_nodes(ROUTERS + GATEWAYS)
        self.wait_for_refusal(GATEWAYS[0], "was deleted")
        self.wait_for_acceptance(GATEWAYS[1])
        self.run_command("wait").check_returncode()
        # With --url, the first gateway signs the next token.
        self.connection_options = self.get_client_options()
        self.wait_for_acceptance(GATEWAYS[1], "--token", self.get_client_options()[-1])

    def test_foreign_file_on_most_hosts_neither_enables_nor_deletes_a_key(self):
        self.start_cluster()
        self.install_keys(GATEWAYS[1:], self.new_key)
        self.restart_nodes(ROUTERS + GATEWAYS)
        self.wait_for_reports()
        self.wait_for_refusal(GATEWAYS[1], "not enabled")
        self.wait_for_acceptance(GATEWAYS[0])


class RestoredDeletionTest(RotationTest):
    def check_restore(self, outdated_index, starts_first=False):
        """One host keeps the deleted key, as the first of its file, while all data is lost."""
        outdated_id = GATEWAYS[outdated_index]
        current_ids = [node_id for node_id in GATEWAYS if node_id != outdated_id]
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.start_cluster()
        old_token_options = "--token", self.get_client_options()[-1]
        self.change_key("delete", self.old_key).check_returncode()
        self.install_keys(current_ids, self.new_key)
        self.reload_nodes(ROUTERS + GATEWAYS)
        self.wait_for_acceptance(current_ids[0])
        self.run_command("backup", self.directory / "backup").check_returncode()
        self.kill_nodes(list(self.processes))
        shutil.rmtree(self.directory / "state")
        # A new cluster enables the keys of the nodes that report first.
        first_id = outdated_id if starts_first else current_ids[0]
        for node_id in [*SEQUENCERS, first_id]:
            self.start_node(node_id)
        self.wait_for_acceptance(first_id)
        if starts_first:
            result = self.run_command("restore", self.directory / "backup")
            self.assertEqual(result.returncode, 1)
            self.assertIn("tickarena key delete", result.stderr)
            self.change_key("delete", self.old_key).check_returncode()
            self.connection_options = ["--config", self.config_files[current_ids[0]]]
        self.start_cluster()
        result = self.run_command("restore", self.directory / "backup")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.wait_for_refusal(outdated_id, "was deleted", *old_token_options)
        self.restart_nodes([outdated_id])
        self.wait_for_refusal(outdated_id, "was deleted")
        self.wait_for_acceptance(current_ids[0])

    def test_first_host_that_missed_a_deletion_refuses_the_key_after_a_restore(self):
        self.check_restore(outdated_index=0)

    def test_last_host_that_missed_a_deletion_refuses_the_key_after_a_restore(self):
        self.check_restore(outdated_index=2)

    def test_restore_stops_if_the_host_that_missed_a_deletion_started_first(self):
        self.check_restore(outdated_index=2, starts_first=True)


class LocalClusterTest(DeploymentTest):
    """`up` owns its directory, so it registers the keys of its file."""

    def start_up(self, expected_line="tickarena is up"):
        name = f"up-{secrets.token_hex(4)}"
        self.up = self.start_process(name, [EXECUTABLE, "up", "--port=0", *self.connection_options])
        wait_until(expected_line, lambda: expected_line in self.read_log(name))
        return name

    def stop_up(self):
        self.up.send_signal(signal.SIGINT)
        self.up.wait()

    def list_states(self):
        return {key["fingerprint"]: key["state"] for key in self.run_json_command("key", "list")}

    def test_regenerated_key_works_and_the_replaced_one_returns_only_by_a_command(self):
        key_file = self.directory / "local/token.key"
        self.connection_options = ["--data-directory", key_file.parent]
        self.start_up()
        old_key, (old_fingerprint,) = key_file.read_text(), self.list_states()
        self.stop_up()
        key_file.unlink()
        self.start_up()
        states = self.list_states()
        self.assertEqual((states.pop(old_fingerprint), *states.values()), ("disabled", "enabled"))
        self.stop_up()

        key_file.write_text(old_key)
        name = self.start_up(f"tickarena key enable {old_fingerprint}")
        self.assertEqual(self.list_states()[old_fingerprint], "disabled")
        self.run_command("key", "enable", old_fingerprint).check_returncode()
        wait_until("the start", lambda: "tickarena is up" in self.read_log(name))
        self.stop_up()
