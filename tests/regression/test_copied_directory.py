"""`tickarena up` on a copy of a directory stays apart from the original."""

import shutil
import subprocess
import tomllib

from deployment import EXECUTABLE, TIMEOUT_S, DeploymentTest, wait_until


class CopiedDirectoryTest(DeploymentTest):
    def start_local_cluster(self, directory):
        command = [EXECUTABLE, "up", "--data-directory", directory, "--port", "0"]
        process = self.start_process(directory.name, command)
        path = directory / "gateway-1/node.toml"
        wait_until(
            "the configuration", lambda: path.exists() and str(directory) in path.read_text()
        )
        wait_until(
            "a ready cluster",
            lambda: self.run_command("status", "--data-directory", directory).returncode == 0,
        )
        return process

    def test_original_refuses_the_links_of_a_copy(self):
        original, copy = self.directory / "original", self.directory / "copy"
        process = self.start_local_cluster(original)
        process.terminate()
        process.wait(TIMEOUT_S)
        shutil.copytree(original, copy)
        processes = [self.start_local_cluster(directory) for directory in (original, copy)]

        paths = [directory / "sequencer-1/node.toml" for directory in (original, copy)]
        addresses = [tomllib.loads(path.read_text())["node"]["peer_address"] for path in paths]
        paths.append(copy / "sequencer-1/stored_address.toml")
        paths[2].write_text(paths[1].read_text().replace(addresses[1], addresses[0]))
        exit_codes = [
            subprocess.call([EXECUTABLE, "log", "status", "--config", path], timeout=TIMEOUT_S)
            for path in paths
        ]
        for process in processes:
            process.terminate()
            process.wait(TIMEOUT_S)
        self.assertEqual(exit_codes, [0, 0, 1])
