"""For bench-peak: which shards a victim manages, and how long changes to them and to others wait when it is struck."""
import itertools
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs import LARKFS, ask

INODE_COUNT_BITS, LOOK_UPS_AT_ONCE = 38, 8
OTHER_SHARDS_PROBED, PROBE_GAP_S, PROBE_S = 8, 0.1, 5


def use_every_shard(mount):
    """Returns the names of new directories, one in each shard."""
    shards, names = ask(LARKFS, "status", "--json", mount)["shards"], {}
    parent = tempfile.mkdtemp(dir=mount)
    while len(names) < shards:
        path = Path(tempfile.mkdtemp(dir=parent))
        names[path.stat().st_ino >> INODE_COUNT_BITS] = path.relative_to(mount)
    return list(names.values())


def managed_by(victim, paths):
    """Those of `paths` whose manager is the node of the mount `victim`."""
    suffix = "(n{})".format(ask(LARKFS, "status", "--json", victim)["node"])
    with ThreadPoolExecutor(LOOK_UPS_AT_ONCE) as pool:
        managers = pool.map(lambda path: (path, ask(LARKFS, "where", "--json", path)["manager"]), paths)
        return [path for path, manager in managers if manager.endswith(suffix)]


def time_all_at_once(struck, directories):
    struck.wait()
    began = time.monotonic()
    with ThreadPoolExecutor(len(directories)) as pool:
        list(pool.map(lambda directory: (directory / "made").touch(), directories))
    return {"all_shards_s": time.monotonic() - began}


def time_steadily(running, nearly_due, struck, victim, directories, its):
    """Makes files in each of the victim's shards, and in some others, until a while after it is struck."""
    def longest_wait(directory):
        handle, longest, end = os.open(directory, os.O_PATH), 0, None
        for number in itertools.count():
            time.sleep(PROBE_GAP_S)
            began = time.monotonic()
            os.mknod(str(number), dir_fd=handle)
            if struck.is_set():
                longest, end = max(longest, time.monotonic() - began), end or began + PROBE_S
                if began > end:
                    os.close(handle)
                    return longest

    running.wait()
    probed = its + [directory for directory in directories if directory not in its][:OTHER_SHARDS_PROBED]
    with ThreadPoolExecutor(len(probed)) as pool:
        waits = pool.map(longest_wait, probed)
        nearly_due.wait()
        its = managed_by(victim, probed)
        waits = dict(zip(probed, waits))
    its = sorted(waits.pop(directory) for directory in its)
    return {
        "its_shards_s": max(its, default=0),
        "each_of_its_shards_s": [round(wait, 2) for wait in its],
        "other_shards_s": max(waits.values()),
    }
