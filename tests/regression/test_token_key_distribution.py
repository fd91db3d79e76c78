"""Nodes that are added after a rotation, or that missed one."""

import secrets
import shutil
import signal
import subprocess
import unittest

from deployment import EXECUTABLE, GATEWAYS, ROUTERS, DeploymentTest, wait_until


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

    def wait_for_refusal(self, gateway_id):
        wait_until("the refusal", lambda: "shares no key" in self.list_arenas(gateway_id).stderr)


class TokenKeyDistributionTest(RotationTest):
    def test_drain_does_not_count_a_node_with_an_outdated_key(self):
        self.start_cluster()
        self.install_keys(GATEWAYS[2:], self.new_key)
        self.restart_nodes([ROUTERS[2], GATEWAYS[2]])
        wait_until(
            "two unready nodes",
            lambda: self.run_command("status").stdout.count("shares no key") == 2,
        )
        for last_ready_id, other_id, unready_id in (ROUTERS, GATEWAYS):
            self.run_command("drain", other_id).check_returncode()
            self.assertIn("would leave 0 nodes", self.run_command("drain", last_ready_id).stderr)
            self.run_command("drain", unready_id).check_returncode()

    def test_added_gateway_accepts_a_key_that_the_output_directory_lacks(self):
        self.start_cluster()
        old_token = self.get_client_options()[-1]
        self.install_keys(GATEWAYS, self.new_key)
        self.reload_nodes(ROUTERS + GATEWAYS)
        self.wait_for_acceptance(GATEWAYS[0])
        new_token = self.get_client_options()[-1]
        self.add_nodes("--gateways", self.new_host)
        self.start_node(304)
        self.wait_for_acceptance(304, "--token", new_token)
        self.assertIn("not signed", self.list_arenas(304, "--token", old_token).stderr)

    def test_addition_during_a_rotation_is_refused(self):
        self.start_cluster()
        self.install_keys(GATEWAYS[:1], self.old_key + self.new_key)
        self.reload_nodes(GATEWAYS[:1])
        command = [EXECUTABLE, "init", "--add", "--output-directory", self.output_directory]
        result = subprocess.run([*command, self.new_host], capture_output=True, text=True)
        self.assertIn("different token keys", result.stderr)
        self.assertFalse((self.output_directory / "hosts" / self.new_host).exists())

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


class MissedRotationTest(RotationTest):
    def check_missed_deletion(self, host_count, later_keys=()):
        """The first host is down while the others delete the old key, and then all restart."""
        for node_id in ROUTERS[host_count:] + GATEWAYS[host_count:]:
            del self.config_files[node_id]
        self.start_cluster()
        absent_ids = [ROUTERS[0], GATEWAYS[0]]
        self.kill_nodes(absent_ids)
        for key in self.new_key, *later_keys:
            self.install_keys(GATEWAYS[1:host_count], key)
            self.reload_nodes(ROUTERS[1:host_count] + GATEWAYS[1:host_count])
            self.wait_for_acceptance(GATEWAYS[1])
            self.wait_for_reports()
        self.restart_nodes(list(self.processes))
        for node_id in absent_ids:
            self.start_node(node_id)
        self.wait_for_refusal(GATEWAYS[0])
        self.wait_for_acceptance(GATEWAYS[1])

    def test_first_gateway_refuses_the_deleted_key(self):
        self.check_missed_deletion(host_count=3)

    def test_first_of_two_hosts_refuses_the_deleted_key(self):
        self.check_missed_deletion(host_count=2)

    def test_corrected_reload_leaves_the_current_key_valid(self):
        self.check_missed_deletion(host_count=2, later_keys=(self.old_key, self.new_key))

    def test_host_that_missed_only_the_last_step_refuses_the_deleted_key(self):
        self.install_keys(GATEWAYS, self.new_key + self.old_key)
        self.check_missed_deletion(host_count=3)

    def test_running_host_that_missed_the_last_step_refuses_the_key_after_a_restart(self):
        self.install_keys(GATEWAYS, self.new_key + self.old_key)
        self.start_cluster()
        self.install_keys(GATEWAYS[1:], self.new_key)
        self.reload_nodes(ROUTERS[1:] + GATEWAYS[1:])
        self.wait_for_reports()
        self.restart_nodes(ROUTERS[1:] + GATEWAYS[1:])
        self.wait_for_acceptance(GATEWAYS[1])
        self.restart_nodes(GATEWAYS[:1])
        self.wait_for_refusal(GATEWAYS[0])

    def test_first_gateway_refuses_a_key_that_its_peers_never_held(self):
        self.install_keys(GATEWAYS[1:], self.new_key)
        del self.config_files[ROUTERS[0]]
        outdated_config = self.config_files.pop(GATEWAYS[0])
        self.connection_options = ["--config", self.config_files[GATEWAYS[1]]]
        self.start_cluster()
        self.config_files[GATEWAYS[0]] = outdated_config
        self.start_node(GATEWAYS[0])

        def is_refused():
            result = self.list_arenas(GATEWAYS[0])
            self.assertNotEqual(result.returncode, 0)
            return "shares no key" in result.stderr

        wait_until("the refusal", is_refused)

    def test_first_gateway_refuses_a_key_that_was_deleted_without_a_reload(self):
        self.start_cluster()
        self.install_keys(GATEWAYS[1:], self.new_key)
        self.restart_nodes(ROUTERS + GATEWAYS)
        self.wait_for_refusal(GATEWAYS[0])
        self.wait_for_acceptance(GATEWAYS[1])


class OutdatedMajorityTest(RotationTest):
    """Two of three hosts are absent while the third deletes the old key."""

    ABSENT_IDS = ROUTERS[1:] + GATEWAYS[1:]

    def has_liveness(self, is_alive):
        nodes = self.run_json_command("status").get("nodes", [])
        return set(self.ABSENT_IDS) <= {
            node["id"] for node in nodes if node["is_alive"] == is_alive
        }

    def check_missed_deletion(self, resume_nodes):
        self.start_cluster()
        old_token = self.get_client_options()[-1]
        self.reload_nodes(self.ABSENT_IDS)
        self.signal_nodes(self.ABSENT_IDS, signal.SIGSTOP)
        wait_until("the outage", lambda: self.has_liveness(is_alive=False))
        self.install_keys(GATEWAYS[:1], self.new_key)
        self.reload_nodes([ROUTERS[0], GATEWAYS[0]])
        self.wait_for_acceptance(GATEWAYS[0])
        self.wait_for_reports()
        resume_nodes(self.ABSENT_IDS)
        wait_until("the return", lambda: self.has_liveness(is_alive=True))
        self.wait_for_reports()
        self.assertIn("not signed", self.list_arenas(GATEWAYS[0], "--token", old_token).stderr)
        self.assertIn("shares no key", self.list_arenas(GATEWAYS[1], "--token", old_token).stderr)
        self.reload_nodes(GATEWAYS[1:2])
        self.wait_for_acceptance(GATEWAYS[1], "--token", old_token)

    def test_restarted_gateway_refuses_the_deleted_key_until_a_reload(self):
        self.check_missed_deletion(self.restart_nodes)

    def test_resumed_gateway_refuses_the_deleted_key_until_a_reload(self):
        self.check_missed_deletion(lambda node_ids: self.signal_nodes(node_ids, signal.SIGCONT))


class DeletionByRestartTest(RotationTest):
    def test_host_with_both_keys_refuses_the_key_that_the_others_deleted(self):
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.start_cluster()
        old_token = self.get_client_options()[-1]
        self.install_keys(GATEWAYS[1:], self.new_key)
        self.restart_nodes(ROUTERS[1:] + GATEWAYS[1:])
        wait_until(
            "the refusal",
            lambda: "was removed" in self.list_arenas(GATEWAYS[0], "--token", old_token).stderr,
        )
        self.wait_for_acceptance(GATEWAYS[1])
        # A rolling restart must be able to continue with the remaining host.
        self.assertEqual(self.run_command("wait").returncode, 0)
        self.restart_nodes(GATEWAYS[:1])
        self.wait_for_refusal(GATEWAYS[0])


class RestoredDeletionTest(RotationTest):
    def test_host_that_missed_a_deletion_refuses_the_key_after_a_restore(self):
        self.install_keys(GATEWAYS, self.old_key + self.new_key)
        self.start_cluster()
        self.wait_for_reports()
        self.install_keys(GATEWAYS[:2], self.new_key)
        self.reload_nodes(ROUTERS[:2] + GATEWAYS[:2])
        self.wait_for_reports()
        self.run_command("backup", self.directory / "backup").check_returncode()
        self.kill_nodes(list(self.processes))
        shutil.rmtree(self.directory / "state")
        self.start_cluster()
        self.run_command("restore", self.directory / "backup").check_returncode()
        wait_until("the refusal", lambda: "was removed" in self.list_arenas(GATEWAYS[2]).stderr)
        self.wait_for_acceptance(GATEWAYS[0])


class DeletionByMinorityTest(RotationTest):
    """One of three running hosts deletes the old key."""

    def setUp(self):
        super().setUp()
        self.start_cluster()
        old_token = self.get_client_options()[-1]
        self.install_keys(GATEWAYS[:1], self.new_key)
        self.reload_nodes([ROUTERS[0], GATEWAYS[0]])
        self.wait_for_reports()
        self.listing = self.list_arenas(GATEWAYS[1], "--token", old_token)

    @unittest.expectedFailure
    def test_other_hosts_refuse_the_deleted_key(self):
        self.assertNotEqual(self.listing.returncode, 0)


class DeletionByHalfTest(RotationTest):
    """One of two running hosts replaces the old key, without the steps of a rotation."""

    def setUp(self):
        super().setUp()
        del self.config_files[ROUTERS[2]], self.config_files[GATEWAYS[2]]
        self.start_cluster()
        self.wait_for_reports()
        old_token = self.get_client_options()[-1]
        self.install_keys(GATEWAYS[1:2], self.new_key)
        self.reload_nodes([ROUTERS[1], GATEWAYS[1]])
        self.wait_for_reports()
        self.assertIn("not signed", self.list_arenas(GATEWAYS[1], "--token", old_token).stderr)
        self.listing = self.list_arenas(GATEWAYS[0], "--token", old_token)

    @unittest.expectedFailure
    def test_other_host_refuses_the_deleted_key(self):
        self.assertNotEqual(self.listing.returncode, 0)
