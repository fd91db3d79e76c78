"""Upgrades a cluster of an earlier release by the steps of docs/upgrading.md, and compares it.

Each checkout holds a release after `scripts/build` and the CMake target tickarena_python. The first
creates the cluster with `init`. Each later one, and then this build, takes it over. The nodes use
the default ports on 127.0.0.1 to 127.0.0.3.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from client.history import export_history
from client.http_api import Api, send_request
from harness.cluster import EXIT_WITH_PARENT, ROLES

REPOSITORY = Path(__file__).resolve().parents[2]
HOSTS = "127.0.0.1", "127.0.0.2", "127.0.0.3"
ARCHIVAL_TIMEOUT_S = 300
# Both programs print the outcome and the tick of each command that has one.
PYTHON_STUDENT = """
import sys
from tickarena import join_arena
with join_arena(sys.argv[1], name=sys.argv[2]) as arena:
    for index in range(20):
        outcome = arena.drive(2, index % 3).result()
        print(outcome.status, outcome.tick)
        arena.wait_for_tick(3)
    outcome = arena.spawn_body("circle", 1, 2, radius=0.3).result()
    arena.measure_range()
"""
NODE_STUDENT = """
import { joinArena } from "tickarena";
const arena = await joinArena(process.argv[1], { name: process.argv[2] });
for (let index = 0; index < 20; ++index) {
  const outcome = await arena.drive({ left: index % 3, right: 2 });
  console.log(outcome.status, outcome.tick);
  await arena.waitForTick(3);
}
arena.measureRange();
arena.close();
"""
failures = []


def expect_equal(subject, expected, actual):
    print(f"{'ok' if expected == actual else 'FAIL':4} {subject}")
    if expected != actual:
        print(f"       expected={str(expected)[:1500]}\n       actual={str(actual)[:1500]}")
        failures.append(subject)


class Deployment:
    def __init__(self, directory, checkout):
        self.directory, self.checkout, self.processes = directory, checkout, []
        self.state_directory = directory / "state"
        self.runtime_directory = Path(tempfile.mkdtemp(prefix="tickarena-upgrade-", dir="/dev/shm"))
        options = "--output-directory", directory / "init", "--state-directory", directory / "state"
        self.run_command("init", *options, *HOSTS)
        certificates = [(self.get_host_path(host) / "tls.crt").read_text() for host in HOSTS]
        (directory / "trusted.crt").write_text("".join(certificates))
        for name in "SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS":
            os.environ[name] = str(directory / "trusted.crt")
        os.environ["XDG_STATE_HOME"] = str(directory / "identities")
        token = self.run_admin_command("token", "--role", "admin", "--subject", "operator")["token"]
        self.api = Api([f"https://{host}:8443" for host in HOSTS], token)

    def get_host_path(self, host):
        return self.directory / "init/hosts" / host

    def get_binary(self):
        return self.checkout / "build/release/bin/tickarena"

    def try_command(self, *arguments):
        command = [self.get_binary(), *map(str, arguments), "--json"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=200)
        return result.returncode, (result.stdout or result.stderr or "null").splitlines()[-1]

    def run_command(self, *arguments):
        exit_code, output = self.try_command(*arguments)
        if exit_code:
            raise RuntimeError(f"arguments={arguments} gave exit_code={exit_code}: {output}")
        return json.loads(output)

    def run_admin_command(self, *arguments):
        path = self.get_host_path(HOSTS[0]) / "gateway.toml"
        return self.run_command(*arguments, "--config", path)

    def start_nodes(self):
        environment = os.environ | {"RUNTIME_DIRECTORY": str(self.runtime_directory)}
        for host in HOSTS:
            for role in ROLES:
                path = self.get_host_path(host) / f"{role}.toml"
                command = [*EXIT_WITH_PARENT, self.get_binary(), "node", "--config", path]
                with open(self.directory / f"{host}-{role}.log", "ab") as log:
                    process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
                self.processes.append(process)
        self.run_admin_command("wait", "--timeout-s", 120)

    def stop_nodes(self):
        for process in self.processes:
            process.terminate()
        exit_codes = {process.wait() for process in self.processes}
        self.processes = []
        expect_equal("all nodes exit with code 0", {0}, exit_codes)

    def delete_restart_markers(self):
        shutil.rmtree(self.runtime_directory)
        self.runtime_directory.mkdir(mode=0o700)

    def migrate_directories(self):
        """The procedure for sequencers on separate hosts."""
        inventories = self.directory / "inventories"
        commands = [
            ("migrate", "--config", self.get_host_path(host) / "sequencer.toml") for host in HOSTS
        ]
        for command in commands:
            self.run_command(*command, "--write-inventory", inventories)
        commands = [(*command, "--inventory", *inventories.iterdir()) for command in commands]
        codes = {json.loads(self.try_command(*command)[1])["code"] for command in commands}
        expect_equal("all hosts print one migration code", 1, len(codes))
        for command in commands:
            self.run_command(*command, "--confirm", min(codes))
        shutil.rmtree(inventories)

    def undo_migration(self):
        for data_directory in list(self.state_directory.iterdir()):
            (preserved,) = data_directory.glob("pre-migration-*")
            preserved = preserved.rename(self.directory / "preserved")
            shutil.rmtree(data_directory)
            preserved.rename(data_directory)
        self.delete_restart_markers()

    def replace_with_empty_cluster(self):
        self.stop_nodes()
        shutil.rmtree(self.state_directory)
        self.delete_restart_markers()
        self.start_nodes()

    def run_students(self, checkout, url):
        """Returns the result of the Python and of the TypeScript SDK of `checkout`."""
        with contextlib.suppress(FileExistsError):
            library_path = checkout / "build/release/lib/libtickarena_python.so"
            (checkout / "sdk/python/tickarena/_library.abi3.so").symlink_to(library_path)
        programs = {
            checkout / "sdk/python": [sys.executable, "-B", "-c", PYTHON_STUDENT, url, "Py"],
            checkout: ["node", "--input-type=module", "-e", NODE_STUDENT, url, "Ts"],
        }
        options = {"capture_output": True, "text": True, "timeout": 120}
        return [subprocess.run(command, cwd=cwd, **options) for cwd, command in programs.items()]

    async def play_arena(self, checkout, arena_id):
        path = f"/v1/arenas/{arena_id}/links"
        link = await self.api.fetch_json("POST", path, {"role": "student"})
        results = self.run_students(checkout, link["url"])
        if checkout.name == "0.1.0" and self.checkout == REPOSITORY:
            is_refused = [result.returncode and "version" in result.stderr for result in results]
            expect_equal("the SDKs of 0.1.0 are refused for their version", [True] * 2, is_refused)
            return
        history = await export_history(self.api, arena_id)
        for result in results:
            ticks = [int(tick) for tick in re.findall(r"applied (\d+)", result.stdout)]
            logged_count = sum(bool(history.commands.get(tick)) for tick in ticks)
            subject = f"an SDK of {checkout.name} plays arena_id={arena_id}"
            expect_equal(subject, (0, "", 20), (result.returncode, result.stderr, logged_count))


class Coursework:
    """What teachers and students leave in the cluster."""

    def __init__(self, deployment):
        self.deployment, self.api = deployment, deployment.api
        self.played_ids, self.files, self.tokens = [], [], {}
        self.owner_token, self.ended_token_names = None, []

    async def create_revocations(self, arena_id, label):
        api, path = self.api, f"/v1/arenas/{arena_id}"
        run_admin_command = self.deployment.run_admin_command
        subject = f"eve-{label}"
        for name in subject, f"ada-{label}":
            token = run_admin_command("token", "--role", "teacher", "--subject", name)["token"]
            self.tokens[f"account {name}"] = "GET", "/v1/arenas", token
        link = await api.fetch_json("POST", f"{path}/links", {"role": "student"})
        self.tokens[f"earlier link {label}"] = "POST", "/v1/join", link["token"]
        # docs/upgrading.md: a subject's revocation ends the earlier links from before 0.3.0.
        pattern = re.compile(r"(link|identity) 0\.[12]\.0")
        self.ended_token_names = list(filter(pattern.search, self.tokens))
        run_admin_command("revoke", subject)
        await asyncio.sleep(1)
        # A link has the issue time of its creator's token.
        creator = run_admin_command("token", "--role", "admin", "--subject", "operator")["token"]
        for name in "valid", "revoked":
            link = await api.fetch_json("POST", f"{path}/links", {"role": "student"}, creator)
            identity = await api.fetch_json("POST", "/v1/join", token=link["token"])
            for kind, token in ("link", link["token"]), ("identity", identity["token"]):
                self.tokens[f"{name} {kind} {label}"] = "POST", "/v1/join", token
        run_admin_command("arena", "revoke-link", arena_id, link["id"])
        participant = (await api.fetch_json("GET", f"{path}/roster"))["participants"][0]
        run_admin_command("arena", "remove-student", arena_id, participant["id"])
        claims = {"role": "student", "arena_id": arena_id, "subject": participant["subject"]}
        token = (await api.fetch_json("POST", "/v1/tokens", claims))["token"]
        self.tokens[f"removed student {label}"] = "POST", "/v1/join", token

    async def create_arenas(self):
        deployment, api, label = self.deployment, self.api, self.deployment.checkout.name
        run_admin_command = deployment.run_admin_command
        owner = run_admin_command("token", "--role", "teacher", "--subject", "grace")["token"]
        self.owner_token = owner
        for kind in "field", "pile", "chains", "sumo", "pendulums":
            body = {"name": f"{kind} {label}", "scene": {"kind": kind}}
            arena_id = (await api.fetch_json("POST", "/v1/arenas", body, owner))["id"]
            self.played_ids.append(arena_id)
            await deployment.play_arena(deployment.checkout, arena_id)
            run_admin_command("experiment", "save", arena_id, "whole")
            run_admin_command("experiment", "save", arena_id, "part", "--first-tick", 50)
            self.files.append(deployment.directory / f"{arena_id}.experiment")
            run_admin_command("experiment", "export", f"{arena_id}:2", self.files[-1])
        run_admin_command("arena", "pause", arena_id)
        run_admin_command("experiment", "import", self.files[-1])
        fork = run_admin_command("arena", "fork", f"{self.played_ids[-5]}:1", f"fork {label}")
        self.played_ids.append(fork.get("arena", fork)["id"])
        await deployment.play_arena(deployment.checkout, self.played_ids[-1])
        deleted_id = await api.create_arena(f"deleted {label}", {})
        run_admin_command("backup", deployment.directory / "hourly")
        run_admin_command("arena", "delete", deleted_id)
        await self.create_revocations(self.played_ids[-6], label)

    async def wait_for_archival(self):
        async with asyncio.timeout(ARCHIVAL_TIMEOUT_S):
            while not any(self.deployment.state_directory.rglob("*.record*")):
                await asyncio.sleep(1)

    async def read_state(self):
        """Returns the values that an upgrade must keep, and the history of each arena."""
        api, deployment, values, histories = self.api, self.deployment, {}, {}
        arenas = await api.list_arenas()
        values["arenas"] = [(a["id"], a["name"], a["owner"], a["created_at"]) for a in arenas]
        page = await api.fetch_json("GET", "/v1/arenas", token=self.owner_token)
        values["a teacher's arenas"] = [arena["id"] for arena in page["arenas"]]
        for arena_id in [arena["id"] for arena in arenas]:
            path = f"/v1/arenas/{arena_id}"
            first_tick = (await api.get_arena(arena_id))["first_tick"]
            histories[arena_id] = await export_history(api, arena_id, first_tick)
            replay = deployment.run_admin_command("replay", arena_id)
            if replay["matched_hash_count"] < len(histories[arena_id].state_hashes):
                expect_equal(f"replay of arena_id={arena_id}", "all hashes", replay)
            for experiment in (await api.fetch_json("GET", f"{path}/experiments"))["experiments"]:
                source = f"{arena_id}:{experiment['id']}"
                fields = [experiment[name] for name in ("name", "first_tick", "last_tick")]
                values[f"experiment {source}"] = fields, self.replay_source(source)
        for path in self.files:
            values[path.name] = self.replay_source(path)
        for name, request in self.tokens.items():
            values[name] = [(await send_request(url, *request))[0] for url in api.gateway_urls]
        return values, histories

    def replay_source(self, source):
        result = self.deployment.run_admin_command("replay", source)
        return result["matched_hash_count"], result["state_hash"]

    async def compare_state(self, title, expected_state):
        print(f"== {title}")
        expected_values, expected_histories = expected_state
        if self.deployment.checkout == REPOSITORY:
            expected_values = expected_values | dict.fromkeys(self.ended_token_names, [401] * 3)
        values, histories = await self.read_state()
        for name, expected in expected_values.items():
            expect_equal(f"{name}: {str(expected)[:70]}", expected, values.get(name))
        for arena_id, history in expected_histories.items():
            for field in "commands", "state_hashes":
                expected, actual = getattr(history, field), getattr(histories[arena_id], field)
                changed = [tick for tick in expected if expected[tick] != actual.get(tick)]
                expect_equal(f"{len(expected)} {field} of arena_id={arena_id}", [], changed)


async def upgrade_cluster(deployment, checkouts):
    coursework, run_admin_command = Coursework(deployment), deployment.run_admin_command
    versions = [checkout.name for checkout in checkouts]
    needs_migration = versions[0] in ("0.1.0", "0.2.0")
    for checkout, version in zip(checkouts, versions):
        deployment.checkout = checkout
        deployment.start_nodes()
        await coursework.create_arenas()
        await coursework.wait_for_archival()
        # This arena is awake during the stop.
        await deployment.play_arena(checkout, coursework.played_ids[-1])
        state = await coursework.read_state()
        run_admin_command("wait")
        backup_directory = deployment.directory / f"backup-{version}"
        run_admin_command("backup", backup_directory)
        deployment.stop_nodes()

    async def install_this_build():
        deployment.checkout = REPOSITORY
        if needs_migration:
            deployment.migrate_directories()
        deployment.start_nodes()

    await install_this_build()
    await coursework.compare_state("after the upgrade", state)
    deployment.stop_nodes()
    deployment.checkout = checkouts[-1]
    if any(deployment.state_directory.glob("*/pre-migration-*")):
        deployment.undo_migration()
        deployment.start_nodes()
    else:
        shutil.rmtree(deployment.state_directory)
        deployment.delete_restart_markers()
        deployment.start_nodes()
        run_admin_command("restore", backup_directory)
        shutil.rmtree(deployment.directory / "hourly")
    await coursework.compare_state("after the return to the earlier release", state)
    deployment.stop_nodes()

    await install_this_build()
    for pattern in "*/pre-migration-*", "*/quarantine/*/unverified":
        for path in list(deployment.state_directory.glob(pattern)):
            shutil.rmtree(path)
    for index, arena_id in enumerate(coursework.played_ids):
        await deployment.play_arena(checkouts[index % len(checkouts)], arena_id)
        run_admin_command("experiment", "save", arena_id, "across the upgrade")
    await coursework.compare_state("after a second upgrade and further classes", state)
    new_state = await coursework.read_state()
    run_admin_command("backup", deployment.directory / "hourly")

    for directory, expected in (backup_directory, state), ("hourly", new_state):
        deployment.replace_with_empty_cluster()
        options = ["--origin", "this-cluster"] if needs_migration else []
        if directory == backup_directory and versions[-1] in ("0.1.0", "0.2.0"):
            options.append("--attest-complete")
        run_admin_command("restore", deployment.directory / directory, *options)
        await coursework.compare_state(f"after the restore of {directory}", expected)
    deployment.stop_nodes()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkouts", type=Path, nargs="+", help="directories named like 0.3.0")
    checkouts = [path.absolute() for path in parser.parse_args().checkouts]
    directory = Path(tempfile.mkdtemp(prefix="tickarena-upgrade-"))
    print(f"files in {directory}")
    deployment = Deployment(directory, checkouts[0])
    try:
        asyncio.run(upgrade_cluster(deployment, checkouts))
    finally:
        shutil.rmtree(deployment.runtime_directory)
    print(f"{len(failures)} failed")
    if not failures:
        shutil.rmtree(directory)
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
