"""Linux evicts programs' code when memory runs out. A keeper must still sweep, so its code must be locked in."""

import re
from pathlib import Path

from common import Cluster, say
from mounts import judge


def evictable_kib(keeper: int) -> int:
    """Of its code and constants."""
    total = 0
    for mapping in re.split(r"\n(?=[0-9a-f]+-)", Path(f"/proc/{keeper}/smaps").read_text()):
        if re.match(r"\S+ r-.p .* /", mapping):
            size, resident = (int(it) for it in re.findall(r"^(?:Size|Rss): +(\d+)", mapping, re.MULTILINE))
            total += size - resident if " lo " in mapping.partition("VmFlags")[2] else size
    return total


def case(cluster: Cluster) -> bool:
    keeper = int((cluster.disk(0) / "data/keeper").read_text().split()[0])
    is_locked_in = cluster.wait(lambda: evictable_kib(keeper) == 0, 30)
    say(evictable_kib(keeper), "KiB of the keeper's code can be evicted")
    return not is_locked_in


judge(case, 3)
