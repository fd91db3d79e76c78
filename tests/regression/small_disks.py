"""Data directories on file systems that a test can fill."""

import subprocess


def mount_small_disks(test, directories):
    for directory in directories:
        directory.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory])
        test.addCleanup(subprocess.check_call, ["umount", "--lazy", directory])


def fill_disks(directories):
    for directory in directories:
        command = ["dd", "if=/dev/zero", f"of={directory}/filler", "bs=1M"]
        subprocess.run(command, capture_output=True)


def free_disks(directories):
    for directory in directories:
        (directory / "filler").unlink()
