"""The checks of stored blobs read the disk, because the page cache hides damage of the medium."""

import os
import re
from pathlib import Path

from fixture import ClusterTest, wait_until

PAGE_BYTES = 4096
SCRUB_CYCLE_COUNT = 20


def get_disk_read_bytes(process_id):
    path = Path(f"/proc/{process_id}/io")
    return int(re.search(r"\nread_bytes: (\d+)", path.read_text())[1]) if path.exists() else 0


def are_disk_reads_counted(directory):
    with (directory / "probe").open("w+b", buffering=0) as file:
        file.write(os.urandom(PAGE_BYTES))
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        previous_bytes = get_disk_read_bytes(os.getpid())
        os.pread(file.fileno(), PAGE_BYTES, 0)
        return get_disk_read_bytes(os.getpid()) > previous_bytes


class BlobScrubTest(ClusterTest):
    async def test_scrub_reads_a_cached_blob_from_the_disk_in_every_cycle(self):
        if not are_disk_reads_counted(self.cluster.directory):
            self.skipTest(f"the kernel counts no disk reads in {self.cluster.directory}")
        await self.create_arena(self.admin)
        process_id = self.cluster.processes[self.cluster.sequencers[0]].pid
        for _ in range(SCRUB_CYCLE_COUNT):
            expected_bytes = get_disk_read_bytes(process_id) + PAGE_BYTES

            async def has_read_disk():
                return get_disk_read_bytes(process_id) >= expected_bytes

            await wait_until(has_read_disk)
