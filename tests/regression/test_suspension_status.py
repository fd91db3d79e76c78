"""`tickarena status ID` prints the reason for which the leader suspended an arena."""

import unittest

from gateway_stub import run_with_gateway_stub

REASON = "rebuilds on two simulators did not reproduce the logged hash of tick 60"
PARTITION = {"id": 1, "leader_node_id": 1, "member_node_ids": [1], "reachable_node_ids": [1]}
RESPONSES = {
    "/v1/cluster": {"nodes": [], "partitions": [PARTITION]},
    "/v1/arenas/10001": {
        "name": "a",
        "state": "suspended",
        "suspension_reason": REASON,
        "tick": 90,
        "verified_tick": 90,
        "fences": [],
        "lost_blobs": [],
        "replicas": [],
    },
}


class SuspensionStatusTest(unittest.TestCase):
    def test_problem_is_the_suspension_reason(self):
        result = run_with_gateway_stub(RESPONSES, "status", "10001")
        self.assertIn(f"Problem: ticks are stopped, because {REASON}\n", result.stdout)
        self.assertEqual(result.returncode, 1)
