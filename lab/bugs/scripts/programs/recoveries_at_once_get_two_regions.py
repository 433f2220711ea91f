"""P12: two machines open a new environment of Berkeley DB at once, with `DB_RECOVER`. These are its calls, in an order
that they can have. Exits 1 if each ends up with a region. That is a limit only because a local disk does the same."""

from common import Cluster, say
from mounts import Program, judge

CREATE = "file = os.open('{}', os.O_RDWR | os.O_CREAT | os.O_EXCL)"


def get_two_regions(one: str, other: str) -> bool:
    here, there = f"{one}/__db.001", f"{other}/__db.001"
    first, second = Program(), Program()
    assert second(f"os.open('{there}', os.O_RDWR)") == "ENOENT"
    assert first(CREATE.format(here)) is None
    seen = [second(f"os.unlink('{there}')"), second(CREATE.format(there))]
    say(seen)
    return seen[1] is None


def case(cluster: Cluster) -> bool:
    assert get_two_regions(cluster.home, cluster.home), "a local disk does better"
    return get_two_regions(*cluster.mounts[:2])


judge(case, 3)
