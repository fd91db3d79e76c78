"""Exports an arena's history, with the schema proto/history.proto."""

import functools
import subprocess
from pathlib import Path

from google.protobuf import descriptor_pb2, message_factory

from client.payloads import split_absences
from record import History, LoggedCommand

PROTO_DIRECTORY = Path(__file__).resolve().parents[3] / "proto"


@functools.cache
def load_page_class():
    command = ["protoc", f"-I{PROTO_DIRECTORY}", "-o/dev/stdout", "history.proto"]
    descriptors = descriptor_pb2.FileDescriptorSet.FromString(subprocess.check_output(command))
    return message_factory.GetMessages(descriptors.file)["tickarena.pb.HistoryPage"]


async def fetch_page(api, arena_id, first_tick):
    path = f"/v1/arenas/{arena_id}/history?from_tick={first_tick}&limit=600&engine_version_max=5"
    return load_page_class().FromString(await api.fetch_bytes("GET", path))


def convert_command(command):
    payload, absent_ranges = split_absences(command.data)
    key = command.session_id, command.sequence, command.participant_id
    return LoggedCommand(*key, payload, command.is_teacher, absent_ranges)


async def export_history(api, arena_id, first_tick=1):
    history = History(arena_id, {}, {})
    while True:
        page = await fetch_page(api, arena_id, first_tick)
        history.commands.update({page.first_tick + index: [] for index in range(page.tick_count)})
        history.state_hashes.update(enumerate(page.state_hashes, page.first_tick))
        for tick in page.ticks:
            history.commands[tick.tick] += map(convert_command, tick.commands)
        if page.first_tick + page.tick_count > page.committed_tick:
            return history
        # Reads unverified ticks again, because the next page may have the hashes of later ones.
        first_tick = page.first_tick + len(page.state_hashes)
