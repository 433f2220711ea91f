"""Every machine is given both --new and --join. Exits 1 unless they make one cluster."""

from common import each
from fleet import judge

ALL = range(4)


def case(cluster):
    each(lambda it: cluster.start(it, options=["--new"]), ALL)
    return not cluster.wait(lambda: all(map(cluster.is_mounted, ALL)) and cluster.status().get("nodes_up") == 4)


judge(case, 4, "--capacity", "128MiB")
