"""Routers must not move the viewers that `tickarena-bench generate --router-url` assigns."""

import asyncio
import json
import subprocess
import time
from pathlib import Path

from fixture import BINARY, ClusterTest

BENCHMARK = Path(BINARY).with_name("tickarena-bench")
TIMEOUT_S = 30


class BenchmarkRouterUrlTest(ClusterTest):
    async def test_viewers_connect_as_pinned(self) -> None:
        directory, api = self.cluster.directory, self.cluster.api
        scene = {"kind": "empty", "bodies": 0}
        group = {"name": "g", "count": 1, "scene": scene, "students": 1, "commands_per_s": 1}
        workload = {"name": "a", "seed": 1, "duration_s": 60, "warmup_s": 1}
        (directory / "workload.json").write_text(json.dumps({**workload, "arena_groups": [group]}))
        command = [BENCHMARK, "prepare", directory / "workload.json", "--plan", directory / "plan"]
        command += ["--url", api.gateway_urls[0], "--token", api.admin_token, "--hosts", "1"]
        await asyncio.to_thread(subprocess.run, command, check=True, capture_output=True)

        request_lines: asyncio.Queue[bytes] = asyncio.Queue()

        async def read_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            request_lines.put_nowait(await reader.readline())
            writer.close()

        async with await asyncio.start_server(read_request, "127.0.0.1", 0) as router:
            router_url = f"ws://127.0.0.1:{router.sockets[0].getsockname()[1]}/v1/view"
            command = [BENCHMARK, "generate", directory / "plan", "--host-index", "0"]
            command += ["--start-at", str(int(time.time()) + 3), "--records", directory / "records"]
            with subprocess.Popen([*command, "--router-url", router_url]) as generator:
                try:
                    request_line = await asyncio.wait_for(request_lines.get(), TIMEOUT_S)
                finally:
                    generator.kill()
        self.assertIn(b"pinned=true", request_line)
