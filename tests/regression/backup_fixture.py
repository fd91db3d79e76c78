"""Operator's steps around `tickarena backup` and `tickarena restore`."""

import shutil
import tarfile

from fixture import REPOSITORY, ClusterTest, wait_until

OWN_COMPLETE_BACKUP = "--attest-complete", "--origin", "this-cluster"


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class BackupClusterTest(ClusterTest):
    @property
    def backup_directory(self):
        return self.cluster.directory / "backup"

    async def check_command(self, *arguments):
        exit_code, output = await self.cluster.run_admin_command(*arguments)
        self.assertEqual(exit_code, 0, output)
        return output

    async def get_failure(self, *arguments):
        exit_code, output = await self.cluster.run_admin_command(*arguments)
        self.assertEqual(exit_code, 1, output)
        return output["error"]["message"]

    async def create_arenas(self, arena_count):
        paths = [await self.create_arena(self.admin) for _ in range(arena_count)]
        return [int(path.rsplit("/", 1)[1]) for path in paths]

    async def list_arena_ids(self):
        listing = await self.call(self.admin, "GET", "/v1/arenas")
        return [arena["id"] for arena in listing["arenas"]]

    async def pause_arena(self, arena_id):
        await self.call(self.admin, "POST", f"/v1/arenas/{arena_id}/actions", {"action": "pause"})

    def find_entry(self, arena_id):
        (path,) = self.backup_directory.glob(f"arenas/{arena_id}-*")
        return path

    def extract_first_release(self, name):
        """Returns the backup of release 0.1.0, whose arenas have sequential ids."""
        with tarfile.open(REPOSITORY / "tests/releases/0.1.0/data.tar.xz") as archive:
            archive.extractall(self.cluster.directory / name)
        return self.cluster.directory / name / "backup"

    async def start_cluster(self):
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.wait_for_cluster()

        async def is_repaired():
            return not await self.cluster.find_repair_problem()

        await wait_until(is_repaired)

    def erase_sequencers(self, node_ids):
        self.cluster.power_off_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.cluster.get_data_directory(node_id))

    async def replace_cluster(self):
        self.cluster.kill_nodes(self.cluster.node_ids)
        self.erase_sequencers(self.cluster.sequencers)
        await self.start_cluster()

    async def copy_disks(self):
        self.cluster.kill_nodes(self.cluster.node_ids)
        for directory in map(self.cluster.get_data_directory, self.cluster.sequencers):
            shutil.copytree(directory, directory.with_suffix(".copy"))
        await self.start_cluster()

    async def roll_back_disks(self):
        self.cluster.kill_nodes(self.cluster.node_ids)
        self.erase_sequencers(self.cluster.sequencers)
        for directory in map(self.cluster.get_data_directory, self.cluster.sequencers):
            shutil.copytree(directory.with_suffix(".copy"), directory)
        await self.start_cluster()

    async def force_recovery(self, survivor_id):
        self.erase_sequencers([id for id in self.cluster.sequencers if id != survivor_id])
        self.cluster.start_nodes([survivor_id])

        async def is_accepted():
            arguments = "force-recovery", "--accept-data-loss"
            return (await self.cluster.run_log_command(survivor_id, *arguments))[0] == 0

        await wait_until(is_accepted)
        await self.start_cluster()
