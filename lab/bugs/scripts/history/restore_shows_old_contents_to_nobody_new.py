"""A contract has a secret that a stranger may not read. Its rights then change, and it is restored.

`colleague`: its owner takes the secret out and opens it to all, and a colleague restores it.
`linked`: the same with two names, and root restores it while the stranger has it open.
`directory`: its owner deletes it and opens the directory that kept the stranger out. A colleague restores.
`regrouped`: it goes from the stranger's group to the team, with mode 660. The restore is killed at its first `chmod`.

Exits 1 if the stranger can then read the secret, or if the status hides that something is not back.
"""

import sys
from pathlib import Path

from common import Cluster, run
from history_tools import as_user, judge_openly, lark, shell, take, verdict

OWNER, COLLEAGUE, STRANGER, TEAM = 1001, 1002, 1666, 2001
KILLING = ["strace", "-o/dev/null", "-etrace=/chmod", "-einject=/chmod:error=EINTR:signal=KILL"]
REDACT = "echo nothing > show/contract; chmod 664 show/contract"
STEPS = {
    "colleague": ("chmod 660 show/contract", REDACT),
    "linked": ("chmod 600 show/contract; ln show/contract show/link", REDACT),
    "directory": ("chmod 664 show/contract; chmod 770 show", "rm show/contract; chmod 775 show"),
    "regrouped": (f"chgrp {STRANGER} show/contract; chmod 600 show/contract", f"chgrp {TEAM} show/*; chmod 660 show/*"),
}


def case(cluster: Cluster) -> bool:
    how, (here, there, yonder) = sys.argv[1], cluster.mounts
    before, after = STEPS[how]
    shell(f"mkdir -m775 show; echo secret > show/contract; chown -R {OWNER}:{TEAM} show; {before}", here)
    take(here, "draft")
    shell(after, here)

    contract, restore = Path(yonder, "show/contract"), ["restore", f"{there}/show", "--from", "draft"]
    seen = ""
    if how == "linked":
        with open(contract) as strangers:
            is_true = lark(*restore)[0] == 0 and contract.samefile(contract.with_name("link"))
            seen = strangers.read()
        is_true = is_true and contract.read_text() == "secret\n"
    elif how == "regrouped":
        is_true = run(*KILLING, "larkfs", *restore)[0] != 0
    else:
        status, output = lark(*restore, user=COLLEAGUE, groups=[TEAM])
        is_true = status == 2 and "open to more users" in output
    seen += run("cat", contract, **as_user(STRANGER))[1]
    return verdict("secret" in seen or not is_true, f"the stranger reads {seen!r}", "the stranger sees no secret")


judge_openly(case, 3, "--capacity", "100MiB")
