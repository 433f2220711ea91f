"""A contract had a secret, and only a directory far above it kept strangers out. The secret is taken out, and that
directory is opened. Root then restores the contract's own directory. Exits 1 if a stranger can read the secret.

`moved`: the contract's directory is moved out of the closed one instead. `deleted`: it is deleted after the opening.
`descriptor`: the contract's own mode kept him out. It was opened after the secret had gone, and closed again once he
had it open. `reclosed`: so was the directory. `control`: rights are only set to what they are, and the secret must
return to the same file.
"""

import sys
from pathlib import Path

from common import Cluster, run
from history_tools import IS_CONTROL, as_user, judge_openly, lark, shell, take, verdict

STRANGER = 1666


def case(cluster: Cluster) -> bool:
    here, there, yonder = cluster.mounts
    legal = "legal" if "moved" in sys.argv else "show/legal"
    contract, is_closed_again = Path(yonder, legal, "contract"), bool({"descriptor", "reclosed"} & set(sys.argv))
    guard = "show/legal/contract" if "descriptor" in sys.argv else "show"
    shell(f"umask 022; mkdir -p show/legal; echo secret > show/legal/contract; chmod go= {guard}", here)
    take(here, "draft")
    if IS_CONTROL:
        opening = f"chmod go= {guard}; chown 0:0 {guard}"
    else:
        opening = "mv show/legal legal" if "moved" in sys.argv else f"chmod go+rX {guard}"
    shell(f"echo nothing > show/legal/contract; {opening}", here)
    with open(contract) as strangers:
        if is_closed_again:
            shell(f"chmod go= {guard}", here)
        if "deleted" in sys.argv:
            shell("rm -r show/legal", here)
        lark("restore", f"{there}/{legal}" + "/contract" * ("deleted" in sys.argv), "--from", "draft")
        if IS_CONTROL:
            return verdict("secret" not in strangers.read(), "it is not restored in place", "it is restored in place")
        seen = strangers.read() if is_closed_again else run("cat", contract, **as_user(STRANGER))[1]
    return verdict("secret" in seen, "the stranger reads the secret", "the stranger sees no secret")


judge_openly(case, 3, "--capacity", "100MiB")
