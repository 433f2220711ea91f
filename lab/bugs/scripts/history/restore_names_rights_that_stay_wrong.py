"""An owner saves over two files, and closes one to strangers. A colleague, who cannot set modes, restores both.

Exits 1 unless both have their old contents, and just the closed one is named.
"""

from common import Cluster
from history_tools import judge_openly, lark, shell, take, verdict

OWNER, COLLEAGUE, TEAM = 1001, 1002, 2001


def case(cluster: Cluster) -> bool:
    here, there, _ = cluster.mounts
    shell(f"install -d -o{OWNER} -g{TEAM} -m2775 show", here)
    shell("umask 002; echo old | tee show/closed show/plain", here, OWNER, [TEAM])
    take(here, "draft")
    shell("echo new | tee show/closed show/plain; chmod 660 show/closed", here, OWNER, [TEAM])

    status, output = lark("restore", f"{there}/show", "--from", "draft", user=COLLEAGUE, groups=[TEAM])
    found = status, "closed" in output, "plain" in output, shell("cat show/*", here).split()
    return verdict(found != (2, True, False, ["old", "old"]), f"{found}", "the one with another mode is named")


judge_openly(case, 3, "--capacity", "100MiB")
