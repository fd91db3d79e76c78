"""Power losses that drop or tear whatever the sequencers have not synced."""

import asyncio
import io
import os
import random as random_module
import shutil
import struct
import subprocess
from pathlib import Path

from harness.cluster import Cluster
from harness.faults import Faults, name_calls
from harness.scenario import FaultScenario

UNDO_HEADER = struct.Struct("=3q")
SECTOR_BYTES = 512


def read_undo_records(path):
    """Returns (file size, offset, old bytes) for each write that sync_recorder.cpp recorded.

    Removes a record that a kill has cut short. Its write had not begun.
    """
    records, content = [], path.read_bytes()
    stream, complete_size = io.BytesIO(content), 0
    while len(header := stream.read(UNDO_HEADER.size)) == UNDO_HEADER.size:
        file_size, offset, byte_count = UNDO_HEADER.unpack(header)
        if len(old_bytes := stream.read(byte_count)) == byte_count:
            records.append((file_size, offset, old_bytes))
            complete_size = stream.tell()
    os.truncate(path, complete_size)
    return records


def undo_writes(path, records, random):
    """Drops all unsynced sectors of the file, or each with a probability of one half."""
    loss_probability = random.choice((1, 0.5))
    with open(path, "r+b", buffering=0) as file:
        for file_size, offset, old_bytes in reversed(records):
            for start in range(0, len(old_bytes), SECTOR_BYTES):
                if random.random() < loss_probability:
                    os.pwrite(
                        file.fileno(), old_bytes[start : start + SECTOR_BYTES], offset + start
                    )
            if random.random() < loss_probability:
                file.truncate(file_size)


class PowerLossCluster(Cluster):
    """Its sequencers run with sync_recorder.cpp, so nothing else may change their disks."""

    def __enter__(self):
        self.library_path, self.lost_write_count = self.directory / "sync_recorder.so", 0
        source_path = Path(__file__).with_name("sync_recorder.cpp")
        command = "c++", "-std=c++20", "-shared", "-fPIC", "-o", self.library_path, source_path
        subprocess.run(command, check=True)
        for node_id in self.sequencers:
            self.get_data_directory(node_id).mkdir(mode=0o700)
            self.mark_disk_synced(node_id)
        return super().__enter__()

    def get_sync_directory(self, node_id):
        return self.directory / f"sync-{node_id}"

    def mark_disk_synced(self, node_id):
        directory = self.get_sync_directory(node_id)
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(self.get_data_directory(node_id), directory / "tree", copy_function=os.link)
        (directory / "undo").mkdir()

    def read_unsynced_writes(self, node_id):
        """Returns the undo records of the stopped node, by inode."""
        paths = self.get_sync_directory(node_id).glob("undo/*")
        return {int(path.name): read_undo_records(path) for path in paths}

    def start_nodes(self, node_ids, prefix=()):
        for node_id in [id for id in node_ids if id not in self.processes]:
            variables = []
            if node_id in self.sequencers:
                # The next process must not append to a partial record.
                self.read_unsynced_writes(node_id)
                variables = [
                    f"LD_PRELOAD={self.library_path}",
                    f"DATA_DIRECTORY={self.get_data_directory(node_id)}",
                    f"SYNC_DIRECTORY={self.get_sync_directory(node_id)}",
                ]
            super().start_nodes([node_id], [*prefix, "env", *variables])

    def power_off_nodes(self, node_ids, random=random_module):
        """Also loses unsynced writes, creations, renames and deletions."""
        super().power_off_nodes(node_ids)
        for node_id in set(node_ids) & set(self.sequencers):
            records_by_inode = self.read_unsynced_writes(node_id)
            tree = self.get_sync_directory(node_id) / "tree"
            for path in filter(Path.is_file, tree.rglob("*")):
                records = records_by_inode.pop(path.stat().st_ino, [])
                undo_writes(path, records, random)
                self.lost_write_count += len(records)
            shutil.rmtree(self.get_data_directory(node_id))
            tree.rename(self.get_data_directory(node_id))
            self.mark_disk_synced(node_id)


class PowerFaults(Faults):
    def list_faults(self):
        calls = [(self.cut_power, scope) for scope in ("minority", "majority", "cluster")]
        calls += [(self.cut_power_after_restart, method) for method in ("kill", "power")]
        calls += [(self.cut_power_of_only_copies,)]
        return name_calls(self.random.sample(calls * 3, len(calls) * 3))

    def power_off_nodes(self, node_ids):
        self.cluster.power_off_nodes(node_ids, self.random)
        self.observer.record.event_counts["unsynced write lost"] = self.cluster.lost_write_count

    async def cut_power(self, scope):
        await self.sleep_randomly(1)
        if scope == "minority":
            self.power_off_nodes(self.select_nodes("leader"))
            await self.observer.wait_for_progress()
        elif scope == "majority":
            self.power_off_nodes(self.random.sample(self.members, self.cluster.minority_size + 1))
            async with self.observer.expect_pause():
                await asyncio.sleep(0.3)
        else:
            self.power_off_nodes(self.cluster.node_ids)

    async def cut_power_after_restart(self, method):
        """Interrupts a recovery, which after a kill has read writes that were never synced."""
        cluster = self.cluster
        (cluster.kill_nodes if method == "kill" else self.power_off_nodes)(cluster.sequencers)
        cluster.start_nodes(cluster.sequencers)
        await self.sleep_randomly(0.8)
        self.power_off_nodes(cluster.sequencers)

    async def cut_power_of_only_copies(self):
        """A bare majority commits, so no third copy can make up for a missing sync."""
        self.cluster.partition_nodes(self.members[-self.cluster.minority_size :])
        await self.observer.wait_for_progress()
        self.power_off_nodes(self.cluster.sequencers)
        self.cluster.call_relay("discard_held_bytes")


class PowerLossScenario(FaultScenario):
    cluster_class, faults_class = PowerLossCluster, PowerFaults

    async def inject_faults(self):
        self.record.required_events.append("unsynced write lost")
        await super().inject_faults()
