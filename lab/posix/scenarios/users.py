"""A lost lock stops its user and root, so a holder and a stranger must be two other users."""

import ctypes
import os

HOLDER, STRANGER = 60_001, 60_002
_PR_SET_SECUREBITS, _NO_SETUID_FIXUP = 28, 4


def become(user):
    """The process keeps root's capabilities until it runs another program."""
    assert ctypes.CDLL(None).prctl(_PR_SET_SECUREBITS, _NO_SETUID_FIXUP, 0, 0, 0) == 0
    os.setresuid(user, user, user)


def run_as(user):
    """Words to put before a command. It keeps root's access to files."""
    rights = "+dac_override,+fowner"
    return ["setpriv", f"--reuid={user}", f"--inh-caps={rights}", f"--ambient-caps={rights}"]
