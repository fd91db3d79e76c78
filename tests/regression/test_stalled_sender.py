"""A stall does not turn commands below the rate limit into refusals."""

import asyncio

from access_fixture import AccessTest
from client import messages, payloads
from client.wire import Reader
from fixture import EPOCH_ENDED, EPOCH_OPENED, TIMEOUT_S

STALL_DURATION_S = 5
COMMAND_COUNT = 29 * STALL_DURATION_S


class StalledSenderTest(AccessTest):
    async def test_backlog_of_a_sender_that_starts_during_a_stall_is_saved(self):
        arena = await self.create_arena(self.admin)
        token = await self.join(await self.create_link(self.admin, arena, "student"))
        await self.wait_for_redundancy()
        socket = await self.connect(self.cluster.gateways[0], "/v1/commands")
        payload = payloads.encode_claim_rover()
        epoch = sequence = saved_count = first_unresolved_sequence = 0
        async with asyncio.timeout(STALL_DURATION_S + TIMEOUT_S):
            while saved_count < COMMAND_COUNT:
                epoch += 1
                await socket.send(
                    messages.encode_open_epoch(1, epoch, first_unresolved_sequence, token)
                )
                if (message := await socket.recv())[0] != EPOCH_OPENED:
                    continue
                saved_count += Reader(message[1:]).read_varints(5)[4]
                if sequence == 0:
                    socket.transport.pause_reading()
                    await asyncio.sleep(STALL_DURATION_S)
                first_unresolved_sequence = sequence + 1
                for _ in range(COMMAND_COUNT - saved_count):
                    sequence += 1
                    await socket.send(messages.encode_submit_command(sequence, 0, payload))
                socket.transport.resume_reading()
                while saved_count < COMMAND_COUNT:
                    if (message := await socket.recv())[0] == EPOCH_ENDED:
                        break
                    self.assertEqual(message[0], messages.ACKNOWLEDGEMENT, message)
                    saved_count += 1
                    first_unresolved_sequence += 1
        description = await self.call(self.admin, "GET", arena)
        self.assertEqual(description["command_count"], COMMAND_COUNT)
