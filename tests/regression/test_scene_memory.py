"""The memory that a gateway takes for refused scenes does not grow with their number."""

import asyncio
import re
from pathlib import Path

from access_fixture import AccessTest

PEAK_MEMORY_MAX_MIB = 640


class SceneMemoryTest(AccessTest):
    async def test_scenes_with_the_most_values_reuse_memory(self):
        owner = await self.create_account("ada")
        nested_object = {"": {"": {"": {"": {"": {"": {}}}}}}}
        body = {"name": "a", "scene": {"bodies": [nested_object] * 62_000}}
        for _ in range(4):
            responses = await asyncio.gather(
                *(self.send_to_gateway(0, owner, "POST", "/v1/arenas", body) for _ in range(4))
            )
            self.assertEqual([status for status, _ in responses], [400] * 4)
        process_id = self.cluster.processes[self.cluster.gateways[0]].pid
        status_text = Path(f"/proc/{process_id}/status").read_text()
        (peak_kib,) = re.findall(r"VmHWM:\s*(\d+)", status_text)
        self.assertLess(int(peak_kib) >> 10, PEAK_MEMORY_MAX_MIB)
