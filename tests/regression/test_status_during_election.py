"""`tickarena status` does not take a change of leader for an outage."""

import asyncio
import json
from urllib.parse import urlsplit

from client.http_api import send_request
from fixture import ClusterTest

NO_LEADER = {"error": {"code": "no_quorum", "message": "partition_id=1 has no leader"}}


class StatusDuringElectionTest(ClusterTest):
    async def run_status(self, refusal_count):
        """Runs it through a proxy that answers that many /readyz as during an election."""
        refusals = [(503, json.dumps(NO_LEADER).encode())] * refusal_count

        async def answer_request(reader, writer):
            target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            if target == "/readyz" and refusals:
                status, body = refusals.pop()
            else:
                status, body = await send_request(self.url, "GET", target, self.admin)
            header = f"HTTP/1.1 {status} -\r\nContent-Length: {len(body)}\r\n"
            writer.write(f"{header}Connection: close\r\n\r\n".encode() + body)
            writer.close()

        host = urlsplit(self.url).hostname
        async with await asyncio.start_server(answer_request, host, 0) as proxy:
            url = f"http://{host}:{proxy.sockets[0].getsockname()[1]}"
            return await self.cluster.run_command("status", "--url", url, "--token", self.admin)

    async def test_short_election_is_ready_and_a_lasting_one_is_not(self):
        exit_code, status = await self.run_status(refusal_count=2)
        self.assertEqual((exit_code, status.get("is_ready")), (0, True))
        exit_code, status = await self.run_status(refusal_count=1000)
        self.assertEqual((exit_code, status.get("is_ready")), (1, False))
