"""A machine removes or replaces the directory `out`, just as another moves `out` aside. The one that was moved aside
still has its files, and must show them on every machine.

    moved_victim.py cut_off|racing

cut_off  The first machine is cut off between the kernel's lookup and its request, in each way that the calls can meet.
racing   No fault. Other machines keep moving `out` aside and making it anew, so a repeated `rename` misses too.

Exits 1 if the first machine shows a moved directory as empty, or if a call gives an error that no local disk would.
"""
import errno, itertools, os, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from common import judge, run, say

RACE_SECONDS = 10


def attempt(action, *arguments, **more):
    try:
        action(*arguments, **more)
        return "success"
    except OSError as error:
        return errno.errorcode[error.errno]


def take(call, top):
    return attempt(os.rmdir, top / "out") if call == "rmdir" else attempt(os.rename, top / "new", top / "out")


def while_cut_off(cluster, calls, deeds):
    """Begins `calls` with the last node cut off, lets it return after `deeds`, and gives the calls' outcomes."""
    address = f"{cluster.net}.5"
    rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; ip saddr {address} drop; ip daddr {address} drop; }}\n}}\n"
    with ThreadPoolExecutor(len(calls) + len(deeds)) as pool:
        assert run("nft", "-f", "-", input=rules)[0] == 0
        try:
            begun = list(map(pool.submit, calls))
            time.sleep(0.3)
            for deed in list(map(pool.submit, deeds)):
                deed.result()
        finally:
            run("nft", "delete", "table", "ip", "cut")
    return [call.result() for call in begun]


def cut_off(cluster):
    """Each form is a call, what the other machine does meanwhile, and the call's outcomes with the two in either order.
    The call can come first if the node that is cut off manages the directory."""
    forms = [("rename", "move", {"success", "ENOTEMPTY"}), ("rename", "move and make", {"success", "ENOTEMPTY"}),
             ("rmdir", "move", {"ENOENT", "ENOTEMPTY"}), ("rmdir", "move and make", {"success", "ENOENT", "ENOTEMPTY"}),
             ("rename", "replace", {"success", "ENOTEMPTY"}), ("rmdir", "replace", {"success", "ENOTEMPTY"})]
    forms *= 2
    here, there = (Path(cluster.mounts[index]) for index in (4, 0))
    held = []
    for number in range(len(forms)):
        for name in "out", "new", "spare":
            (there / f"{number}/{name}").mkdir(parents=True)
        (there / f"{number}/out/frame").touch()
    for number in range(len(forms)):
        # The kernel would otherwise forget the directory, and its mark. The looks let the lookups be answered while cut off.
        held.append(os.open(here / f"{number}/out", os.O_RDONLY))
        os.stat(here / f"{number}/new"), os.stat(here / f"{number}/out")

    def interfere(deed, top):
        if deed == "replace":
            attempt(os.unlink, top / "out/frame")
            return os.rename(top / "spare", top / "out")
        os.rename(top / "out", top / "old")
        if deed == "move and make":
            attempt(os.mkdir, top / "out")

    outcomes = while_cut_off(cluster, [partial(take, call, here / str(number)) for number, (call, _, _) in enumerate(forms)],
                             [partial(interfere, deed, there / str(number)) for number, (_, deed, _) in enumerate(forms)])
    is_wrong = False
    for number, (call, deed, allowed) in enumerate(forms):
        outcome, names = outcomes[number], os.listdir(held[number])
        is_right = outcome in allowed and names == ([] if deed == "replace" else ["frame"])
        say(f"{call} beside {deed}: {outcome}, and the first `out` shows {names}", "" if is_right else "WRONG")
        is_wrong |= not is_right
        os.close(held[number])
    return is_wrong


def racing(cluster):
    here, end = Path(cluster.mounts[4]), time.time() + RACE_SECONDS
    outcomes, dead = {}, []

    def keep_moving(index):
        top = Path(cluster.mounts[index])
        for number in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            attempt(os.mkdir, top / "out")
            attempt(os.rename, top / "out", top / f"old-{index}-{number}")

    movers = [threading.Thread(target=keep_moving, args=[index]) for index in (0, 1)]
    for mover in movers:
        mover.start()
    for call in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(["rename", "rename", "rmdir"])):
        attempt(os.mkdir, here / "new")
        try:
            held = os.open(here / "out", os.O_RDONLY)
        except OSError:
            continue
        outcome = take(call, here)
        outcomes[call, outcome] = outcomes.get((call, outcome), 0) + 1
        # A directory that still has a link after this `mkdir` has failed was alive during it.
        if outcome == "success" and attempt(os.mkdir, "probe", dir_fd=held) == "ENOENT" and os.fstat(held).st_nlink:
            dead.append(call)
        attempt(os.rmdir, "probe", dir_fd=held)
        os.close(held)
    for mover in movers:
        mover.join()
    say(f"{outcomes}; live directories were taken for removed by {len(dead)} calls")
    return bool(dead) or any(outcome != "success" and (call, outcome) != ("rmdir", "ENOENT") for call, outcome in outcomes)


judge({"cut_off": cut_off, "racing": racing}[sys.argv[1]], 5, "--capacity", "256MiB")
