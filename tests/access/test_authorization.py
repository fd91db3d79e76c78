"""Every endpoint and command against every kind of caller."""

import re
from pathlib import Path

from client import payloads
from fixture import ClusterTest, wait_until

ADMIN = {"admin"}
OWNER = ADMIN | {"owner"}
ACCOUNTS = OWNER | {"other owner"}
TEACHERS = OWNER | {"teacher"}
MEMBERS = TEACHERS | {"student", "spectator"}
ROLES = ("teacher", "student", "spectator")
LINKS = {*ROLES, *(f"other {role}" for role in ROLES)}
ARENA = "/v1/arenas/{id}"
EXPERIMENT = ARENA + "/experiments/{experiment_id}"
PROGRAM = ARENA + "/programs/{program_id}"
# The permitted callers get an error other than 401 or 403, because the request cannot succeed.
UNSATISFIABLE = object()

# Method, path, permitted callers, body. Deletions are last.
ENDPOINTS = [
    ("POST", "/v1/arenas", ACCOUNTS, {"name": "b", "scene": {}}),
    ("GET", "/v1/arenas", ACCOUNTS, None),
    ("GET", ARENA, TEACHERS, None),
    ("POST", ARENA + "/settings", OWNER, {"keeps_running": True}),
    ("POST", ARENA + "/links", TEACHERS, {"role": "student"}),
    ("GET", ARENA + "/links", TEACHERS, None),
    ("GET", ARENA + "/roster", TEACHERS, None),
    ("GET", ARENA + "/participants", TEACHERS, None),
    ("POST", ARENA + "/roster/clear", TEACHERS, None),
    ("POST", ARENA + "/actions", TEACHERS, {"action": "resume"}),
    ("GET", ARENA + "/controls", TEACHERS, None),
    ("GET", ARENA + "/objects", MEMBERS - {"spectator"}, None),
    ("GET", ARENA + "/results", TEACHERS, UNSATISFIABLE),
    ("GET", ARENA + "/names", MEMBERS, None),
    ("POST", ARENA + "/names", TEACHERS, UNSATISFIABLE),
    ("GET", ARENA + "/scene", MEMBERS - {"spectator"}, None),
    ("GET", ARENA + "/scene/document", TEACHERS, None),
    ("GET", ARENA + "/programs", MEMBERS - {"spectator"}, None),
    ("POST", ARENA + "/programs", MEMBERS - {"spectator"}, UNSATISFIABLE),
    ("GET", PROGRAM, MEMBERS - {"spectator"}, UNSATISFIABLE),
    ("POST", PROGRAM, MEMBERS - {"spectator"}, UNSATISFIABLE),
    ("DELETE", PROGRAM, MEMBERS - {"spectator"}, UNSATISFIABLE),
    ("POST", ARENA + "/inputs", MEMBERS - {"spectator"}, UNSATISFIABLE),
    ("GET", ARENA + "/history", TEACHERS, None),
    ("GET", ARENA + "/file", TEACHERS, None),
    ("POST", ARENA + "/fork", OWNER, {}),
    ("POST", ARENA + "/join", MEMBERS, None),
    ("POST", ARENA + "/experiments", TEACHERS, {"name": "e", "last_tick": 1}),
    ("GET", ARENA + "/experiments", MEMBERS, None),
    ("GET", EXPERIMENT, MEMBERS, None),
    ("GET", EXPERIMENT + "/history", MEMBERS, None),
    ("GET", EXPERIMENT + "/file", MEMBERS, None),
    ("POST", EXPERIMENT + "/fork", OWNER, {}),
    ("POST", "/v1/experiments", ACCOUNTS, UNSATISFIABLE),
    ("POST", "/v1/join", LINKS, None),
    ("POST", "/v1/tokens", ADMIN, {"role": "teacher", "subject": "eve"}),
    ("POST", "/v1/revocations", ADMIN, {"subject": "eve"}),
    ("GET", "/v1/revocations", ADMIN, None),
    ("GET", "/v1/cluster", ADMIN, None),
    ("GET", "/v1/cluster/redundancy", ADMIN, None),
    ("POST", "/v1/cluster/finalize-upgrade", ADMIN, None),
    ("GET", "/v1/nodes/{node_id}/drain", ADMIN, None),
    ("POST", "/v1/nodes/{node_id}/drain", ADMIN, None),
    ("DELETE", "/v1/nodes/{node_id}/drain", ADMIN, None),
    ("POST", "/v1/nodes/{node_id}/replace-controller", ADMIN, UNSATISFIABLE),
    ("DELETE", "/v1/nodes/{node_id}", ADMIN, UNSATISFIABLE),
    ("GET", "/v1/backup/arenas", ADMIN, UNSATISFIABLE),
    ("GET", "/v1/backup/data", ADMIN, UNSATISFIABLE),
    ("POST", "/v1/restore/reservation", ADMIN, UNSATISFIABLE),
    ("POST", "/v1/restore/record", ADMIN, UNSATISFIABLE),
    ("POST", "/v1/restore/blob", ADMIN, UNSATISFIABLE),
    ("DELETE", ARENA + "/participants/{participant_id}", TEACHERS, None),
    ("DELETE", ARENA + "/links/{link_id}", TEACHERS, None),
    ("DELETE", EXPERIMENT, OWNER, None),
    ("DELETE", ARENA, OWNER, None),
]

STUDENT_COMMANDS = [
    payloads.encode_claim_rover(),
    payloads.encode_force(0, 1, 1, 1),
    payloads.encode_drive(1, 1, 1),
    payloads.encode_spawn_circle(0.5, 0, 0),
    payloads.encode_spring(0, 1),
    payloads.encode_remove_body(1),
    bytes([7, 1, 0, 0, 0]),
    bytes([8, *payloads.encode_spring(0, 1)[1:], 1, 1]),
    bytes([9, 0, 0, 0, 0]),
    bytes([10, 1, 0, 0, 0]) + bytes(6),
    bytes([11, *bytes(12), 1]),
    bytes([12, 1]),
]
# No client may send these.
SEQUENCER_COMMANDS = [bytes([13, 1])]
TEACHER_COMMANDS = [
    bytes(payload)
    for payload in ([16, 0], [17], [18], [19, 0], [20, 99, 0, 0, 0, 0], [21, 1, 0, 0, 9, 0, 9, 0])
] + [bytes([22]) + bytes(6)]
TEACHER_COMMANDS += map(bytes, ([23], [24], [25, *bytes(8), 1, *bytes(5)], [26, *bytes(5)], [27]))


class AuthorizationTest(ClusterTest):
    async def create_callers(self):
        """Returns the path of the first owner's arena, and a token for each kind of caller."""
        tokens = {"admin": self.admin}
        for prefix in ("other ", ""):
            owner = tokens[f"{prefix}owner"] = await self.create_account(f"{prefix}ada")
            arena = await self.create_arena(owner)
            for role in ROLES:
                tokens[prefix + role] = await self.join(await self.create_link(owner, arena, role))
        return arena, tokens

    async def test_each_endpoint_has_a_row(self):
        described = {
            (method.upper(), path)
            for path, item in self.openapi["paths"].items()
            for method, operation in item.items()
            if operation.get("security") != []
        }
        self.assertEqual(described, {row[:2] for row in ENDPOINTS})

    async def test_each_endpoint_admits_exactly_the_listed_callers(self):
        arena, tokens = await self.create_callers()
        link = await self.create_link(self.admin, arena, "student")
        await self.open_session(await self.join(link))

        async def has_verified_tick():
            return (await self.call(self.admin, "GET", arena))["verified_tick"] > 0

        await wait_until(has_verified_tick)
        expired = self.cluster.sign_token(role="admin", sub="a", exp=1)
        for method, path, callers, body in ENDPOINTS:
            target = path.replace(ARENA, arena).replace("{link_id}", str(link["id"]))
            target = target.replace("{node_id}", str(self.cluster.routers[1]))
            target = re.sub(r"{\w+}", "1", target)
            request = method, target, None if body is UNSATISFIABLE else body
            with self.subTest(method=method, path=path):
                self.assertEqual(await self.get_error("", *request), "unauthenticated")
                self.assertEqual(await self.get_error(expired, *request), "token_expired")
                refusal = "invalid_argument" if path == "/v1/join" else "permission_denied"
                for caller in tokens.keys() - callers:
                    error = await self.get_error(tokens[caller], *request)
                    self.assertEqual(error, refusal, caller)
                for index, caller in enumerate(sorted(callers, reverse=True)):
                    status, value = await self.request(tokens[caller], *request)
                    if body is UNSATISFIABLE:
                        self.assertNotIn(status, (401, 403), caller)
                    elif not (method == "DELETE" and index > 0 and status == 404):
                        self.assertLess(status, 300, (caller, value))

    async def test_each_command_admits_exactly_the_listed_roles(self):
        header = (
            Path(__file__).resolve().parents[2] / "src/simulation/formats/command.hpp"
        ).read_text()
        commands = STUDENT_COMMANDS + TEACHER_COMMANDS
        self.assertEqual(
            sorted(payload[0] for payload in commands + SEQUENCER_COMMANDS),
            [int(text) for text in re.findall(r"kType = (\d+);", header)],
        )
        arena, tokens = await self.create_callers()
        for caller in ("admin", "owner", "other owner", "spectator", "other spectator"):
            self.assertEqual((await self.open_session(tokens[caller]))[1], "permission_denied")
        # A session belongs to its token's arena, so the other class's commands go elsewhere.
        for caller in ("other teacher", "other student", "teacher", "student"):
            if caller == "teacher":
                self.assertEqual((await self.call(self.admin, "GET", arena))["command_count"], 0)
            socket, _ = await self.open_session(tokens[caller])
            for sequence, payload in enumerate(commands, 1):
                is_permitted = "teacher" in caller or payload in STUDENT_COMMANDS
                refusal = await self.submit_command(socket, sequence, payload)
                self.assertEqual(refusal, None if is_permitted else "permission_denied", payload)
