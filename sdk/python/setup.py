"""Builds the C++ client core with the repository's CMake project and adds it to the package."""

import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


class BuildNativeLibrary(build_ext):
    def build_extension(self, extension: Extension) -> None:
        for arguments in (
            ["--preset", "release"],
            ["--build", "build/release", "--target", "tickarena_python"],
        ):
            subprocess.run(["cmake", *arguments], cwd=REPOSITORY_DIRECTORY, check=True)
        output_file = Path(self.get_ext_fullpath(extension.name))  # type: ignore[no-untyped-call]
        output_file.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY_DIRECTORY / "build/release/lib/libtickarena_python.so", output_file)


setup(
    ext_modules=[Extension("tickarena._library", sources=[], py_limited_api=True)],
    cmdclass={"build_ext": BuildNativeLibrary},
    # The library uses no Python API, so one wheel serves every later version.
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
