"""Runs clang-tidy on the source file of the first argument, unless the same input has passed.

The input is the source with its includes, the compiler options, .clang-tidy and the version.
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

BUILD_DIRECTORY = Path("build/lint")
CACHE_HOME = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
CACHE_DIRECTORY = CACHE_HOME / "tickarena/clang-tidy"


def compute_input_digest(source_path: Path) -> str:
    digest = hashlib.sha256(subprocess.check_output(["clang-tidy-22", "--version"]))
    digest.update(Path(".clang-tidy").read_bytes())
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        if entry["file"] == str(source_path):
            arguments = shlex.split(entry["command"])
            options = arguments[1 : arguments.index("-o")]
            # Unlike plain preprocessing, this keeps macros and comments, which checks also read.
            text = subprocess.check_output(
                ["clang++-19", *options, "-w", "-E", "-frewrite-includes", entry["file"]],
                cwd=entry["directory"],
            )
            digest.update((shlex.join(options).encode() + text).replace(os.getcwdb(), b""))
    digest.update(source_path.read_bytes())
    return digest.hexdigest()


def main() -> int:
    source_path = Path(sys.argv[1]).resolve()
    marker_path = CACHE_DIRECTORY / compute_input_digest(source_path)
    if marker_path.exists():
        return 0
    exit_code = subprocess.call(["clang-tidy-22", "--quiet", "-p", BUILD_DIRECTORY, source_path])
    if exit_code == 0:
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        marker_path.touch()
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
