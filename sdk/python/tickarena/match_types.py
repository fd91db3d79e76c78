"""The JSON of src/simulation/match/report.hpp. docs/matches.md describes the fields."""

from typing import Any

JsonObject = dict[str, Any]
