"""Programs that are killed amid their calls on a mount, and use none of its files."""

import os
import signal
import time

from kernel_cases import in_child
from mounts import IS_CONTROL

STRANGERS, LIFE_SECONDS = 4, 0.02


def keep_killing_strangers(mount: str, pause_seconds: float) -> None:
    """Returns at once. In a control they end in peace."""

    def stranger() -> None:
        end = time.time() + (LIFE_SECONDS if IS_CONTROL else 9)
        while time.time() < end:
            os.statvfs(mount)

    def killer() -> None:
        while True:
            strangers = [in_child(stranger) for _ in range(STRANGERS)]
            time.sleep(LIFE_SECONDS)
            for process in [] if IS_CONTROL else strangers:
                os.kill(process, signal.SIGKILL)
            for process in strangers:
                os.waitpid(process, 0)
            time.sleep(pause_seconds)

    in_child(killer)
