"""Releases 0.1.0 and 0.2.0 left restored arenas hibernated with unverified ticks."""

import tempfile
import unittest
from pathlib import Path

from gateway_stub import run_with_gateway_stub

ARENA = {"name": "a", "state": "hibernated", "engine_version": 2, "first_tick": 1, "tick": 9}
# A HistoryPage with first_tick=1, tick_count=9 and committed_tick=9.
HISTORY_PAGE = bytes.fromhex("1801 2009 3809")


class HibernatedExportTest(unittest.TestCase):
    def export_arena(self, verified_tick):
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "whole.experiment")
        responses = {
            "/v1/arenas/10001": ARENA | {"verified_tick": verified_tick},
            "/v1/arenas/10001/history": HISTORY_PAGE,
        }
        result = run_with_gateway_stub(responses, "arena", "export", "10001", path)
        self.assertTrue(path.exists(), result.stderr)
        return result

    def test_export_fails_only_with_unverified_ticks(self):
        self.export_arena(9).check_returncode()
        result = self.export_arena(5)
        self.assertEqual(result.returncode, 1)
        self.assertIn("may lack acknowledged commands", result.stderr)
