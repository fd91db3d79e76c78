"""Damages the data directory of a node whose process has exited."""

import shutil
import signal


def copy_disks(cluster, node_ids):
    """Replaces the old copy of each running node's disk."""
    for node_id in node_ids:
        copy_directory = cluster.directory / f"copy-{node_id}"
        shutil.rmtree(copy_directory, ignore_errors=True)
        cluster.stop_nodes([node_id])
        shutil.copytree(cluster.get_data_directory(node_id), copy_directory)
        cluster.signal_nodes([node_id], signal.SIGCONT)


def wipe_disk(cluster, node_id, random):
    shutil.rmtree(cluster.get_data_directory(node_id))


def restore_old_disk(cluster, node_id, random):
    wipe_disk(cluster, node_id, random)
    shutil.copytree(cluster.directory / f"copy-{node_id}", cluster.get_data_directory(node_id))


def list_files(cluster, node_id):
    paths = sorted(cluster.get_data_directory(node_id).rglob("*"))
    return [path for path in paths if path.is_file()]


def flip_bits(cluster, node_id, random):
    """Flips one bit in the used part of every file."""
    for path in list_files(cluster, node_id):
        content = bytearray(path.read_bytes())
        used_size = len(content.rstrip(b"\0"))
        if used_size:
            content[random.randrange(used_size)] ^= 1 << random.randrange(8)
            path.write_bytes(content)


def truncate_files(cluster, node_id, random):
    for path in list_files(cluster, node_id):
        content = path.read_bytes().rstrip(b"\0")
        path.write_bytes(content[: random.randint(0, len(content))])


DAMAGE_FUNCTIONS = (wipe_disk, restore_old_disk, flip_bits, truncate_files)
