"""W30. A program saves a header in place: `O_TRUNC`, `write`, `close`. Before the `close`, another machine opens it
and goes by its size, as gcc does. Exits 1 if it is shown the emptied file, from which it would build nothing."""

import os
from pathlib import Path

from common import judge, say


def case(cluster):
    sizes = []
    for attempt in range(20):
        here, there = (Path(mount, f"{attempt}.h") for mount in cluster.mounts[:2])
        here.write_text("old\n")
        with open(here, "wb", 0) as saved:
            saved.write(b"newer\n")
            with open(there, "rb", 0) as used:
                sizes.append(os.fstat(used.fileno()).st_size)
    say(f"the sizes were {sizes}")
    return set(sizes) != {len("newer\n")}


judge(case, 3, "--capacity", "256MiB")
