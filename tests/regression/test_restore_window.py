"""How many arenas and revocations a restore has in progress at a time."""

import asyncio
import itertools
import re
import shutil

from backup_fixture import BackupClusterTest
from client.http_api import send_request
from client.wire import Reader
from fixture import TIMEOUT_S, wait_until
from record_fixture import encode_field

# A field number of ArenaList.
DISK_AVAILABLE_BYTES = 4


class RestoreWindowTest(BackupClusterTest):
    async def forward_requests(self, reader, writer):
        """States that the disks are nearly full, and records the uploads."""
        try:
            while True:
                header = (await reader.readuntil(b"\r\n\r\n")).decode()
                method, target, _ = header.split(maxsplit=2)
                length = re.search(r"(?i)content-length: (\d+)", header)
                body = await reader.readexactly(int(length[1]) if length else 0)
                if blob := re.match(r"/v1/restore/blob\?arena_id=(\d+)", target):
                    self.uploaded_arena_ids.append(int(blob[1]))
                    # Concurrent uploads would interleave during this time.
                    await asyncio.sleep(0.1)
                if method == "POST" and target.startswith("/v1/revocations"):
                    self.revocation_bodies.add(body)
                    await wait_until(self.has_enough_revocations)
                status, content = await send_request(
                    self.url, method, target, self.admin, body, TIMEOUT_S
                )
                if status == 200 and target.startswith("/v1/backup/arenas"):
                    self.listings.append(content)
                    content += encode_field(DISK_AVAILABLE_BYTES, 100)
                header = f"HTTP/1.1 {status or 502} -\r\nContent-Length: {len(content)}\r\n\r\n"
                writer.write(header.encode() + content)
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()

    async def has_enough_revocations(self):
        return len(self.revocation_bodies) >= 16

    async def restore_through_proxy(self):
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        self.uploaded_arena_ids, self.listings, self.revocation_bodies = [], [], set()
        async with await asyncio.start_server(self.forward_requests, "127.0.0.1") as proxy:
            url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
            exit_code, output = await self.cluster.run_command(
                "restore", self.backup_directory, "--url", url, "--token", self.admin
            )
        self.assertEqual(exit_code, 0, output)

    async def test_revocations_of_a_small_backup_wait_for_the_nodes_together(self):
        await self.create_arenas(1)
        await asyncio.gather(
            *(
                self.cluster.api.fetch_bytes("POST", "/v1/revocations", {"subject": f"s{index}"})
                for index in range(64)
            )
        )
        await self.restore_through_proxy()
        self.assertTrue(await self.has_enough_revocations())

    async def test_arenas_that_exceed_the_free_space_together_are_uploaded_in_turn(self):
        arena_ids = await self.create_arenas(4)
        for arena_id in arena_ids:
            # Each command is applied in a later tick than the previous one.
            for _ in range(4):
                await self.pause_arena(arena_id)
            ticks = "--first-tick", 2, "--last-tick", 4
            await self.check_command("experiment", "save", arena_id, "Trial", *ticks)
        await self.restore_through_proxy()
        self.assertGreaterEqual(len(self.uploaded_arena_ids), 2 * len(arena_ids))
        upload_order = [arena_id for arena_id, _ in itertools.groupby(self.uploaded_arena_ids)]
        self.assertCountEqual(upload_order, arena_ids)
        # The first listing has neither an arena nor a generation.
        reader = Reader(self.listings[0])
        self.assertEqual(reader.read_varint(), DISK_AVAILABLE_BYTES << 3)
        self.assertLessEqual(reader.read_varint(), shutil.disk_usage(self.cluster.directory).total)
