"""A teacher who saves, deletes, imports and forks experiments, with one attempt per request."""

import asyncio
import itertools

from client.history import export_history, fetch_page
from record import Experiment


async def save_experiment(workload, arena_id, name):
    """Returns the Experiment of a recent range, and its path if it was confirmed."""
    record = workload.record
    last_tick = max(1, (await workload.api.get_arena(arena_id))["verified_tick"])
    first_tick = max(1, last_tick - workload.random.randrange(1, 600))
    experiment = Experiment(name, arena_id, first_tick, last_tick)
    record.expected_experiments[experiment] = None
    path = f"/v1/arenas/{arena_id}/experiments"
    body = {"name": name, "first_tick": first_tick, "last_tick": last_tick}
    status, response = await workload.send_once("POST", path, body)
    if status in (201, 429, 503):
        record.expected_experiments[experiment] = status == 201
    record.event_counts["experiment saved"] += status == 201
    return experiment, f"{path}/{response['id']}" if status == 201 else None


async def import_and_fork(workload, experiment, file_content):
    """Forks the source and the import at the same tick."""
    imported = await workload.request_arena(experiment.name, "/v1/experiments", file_content)
    workload.record.event_counts["failed import"] += not imported
    tick = workload.random.randint(experiment.first_tick, experiment.last_tick)
    forks = []
    for source_id in [experiment.arena_id] + ([imported["arena_id"]] if imported else []):
        name, path = f"{experiment.name} fork of {source_id}", f"/v1/arenas/{source_id}/fork"
        forks.append(await workload.request_arena(name, path, {"name": name, "tick": tick}))
    workload.record.event_counts["forked import"] += bool(imported) and all(forks)


async def run_experiments(workload, arena_ids):
    expected_experiments = workload.record.expected_experiments
    for index, arena_id in enumerate(itertools.cycle(arena_ids)):
        await asyncio.sleep(1)
        name = f"{workload.name_prefix} experiment {index}"
        experiment, path = await save_experiment(workload, arena_id, name)
        if not path:
            continue
        file_content = await workload.api.fetch_bytes("GET", f"{path}/file")
        await import_and_fork(workload, experiment, file_content)
        if index % 2:
            expected_experiments[experiment] = None
            status, _ = await workload.send_once("DELETE", path)
            if status in (204, 503):
                expected_experiments[experiment] = status == 503


async def list_experiments(api, arena_ids):
    responses = [await api.fetch_json("GET", f"/v1/arenas/{id}/experiments") for id in arena_ids]
    return [
        Experiment(*(experiment[field] for field in Experiment._fields))
        for response in responses
        for experiment in response["experiments"]
    ]


async def export_arenas(workload):
    """Records the imports and forks, and returns the names of this run's temporary arenas."""
    api, record = workload.api, workload.record
    arenas = [a for a in await api.list_arenas() if a["name"].startswith(workload.name_prefix)]
    experiments = {experiment.name: experiment for experiment in record.expected_experiments}
    for arena in arenas:
        if experiment := experiments.get(arena["name"]):
            history = await export_history(api, arena["id"], experiment.first_tick)
            record.imported_histories.append((experiment, history))
            record.event_counts["experiment imported"] += 1
        elif " fork " in arena["name"]:
            page = await fetch_page(api, arena["id"], 1)
            states = record.fork_states.setdefault(arena["name"].split(" fork ")[0], [])
            record.event_counts["fork compared"] += bool(states)
            states.append(page.scene + page.checkpoint)
    return [arena["name"] for arena in arenas]
