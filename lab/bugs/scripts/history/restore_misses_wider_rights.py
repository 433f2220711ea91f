"""A contract had a secret, and only a directory far above it kept strangers out. The secret is taken out, and that
directory is opened. Root then restores the contract's own directory.

Exits 1 if a stranger can read the secret. With `descriptor`, the contract's own mode kept him out instead. It was
opened after the secret had gone, and closed again once he had it open.
"""

import sys
from pathlib import Path

from common import Cluster, run
from history_tools import as_user, judge_openly, lark, shell, take, verdict

STRANGER = 1666


def case(cluster: Cluster) -> bool:
    here, there, yonder = cluster.mounts
    has_descriptor, contract = "descriptor" in sys.argv, Path(yonder, "show/legal/contract")
    guard = "show/legal/contract" if has_descriptor else "show"
    shell(f"umask 022; mkdir -p show/legal; echo secret > show/legal/contract; chmod go= {guard}", here)
    take(here, "draft")
    shell(f"echo nothing > show/legal/contract; chmod go+rX {guard}", here)
    with open(contract) as strangers:
        if has_descriptor:
            shell(f"chmod go= {guard}", here)
        lark("restore", f"{there}/show/legal", "--from", "draft")
        seen = strangers.read() if has_descriptor else run("cat", contract, **as_user(STRANGER))[1]
    return verdict("secret" in seen, "the stranger reads the secret", "the stranger sees no secret")


judge_openly(case, 3, "--capacity", "100MiB")
