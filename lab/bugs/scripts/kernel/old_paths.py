"""Node 0 is away while another node moves a directory in which a program of node 0 works.

That program must wait, or be given the new path. The cases that cut the node off need a network namespace of their own.
"""
from programs import *




def worker(a, look):
    os.makedirs(f"{a}/wip/shot")
    return Program(lambda: os.chdir(f"{a}/wip/shot"), lambda _: look())


def cut(cluster):
    drops = "".join(f"ip {end} {cluster.net}.1 drop; " for end in ("saddr", "daddr"))
    rules = f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops}}}; }}\n"
    assert common.run("nft", "-f", "-", input=rules)[0] == 0


def mend():
    common.run("nft", "delete", "table", "ip", "cut")


def status_from_inside(cluster, a, b, c):
    """An operator whose shell is in the mount must still be told what is wrong."""
    program = worker(a, lambda: common.run("larkfs", "status", ".", limit=30))
    cut(cluster), time.sleep(6), program.go()
    found = program.answer(60)
    mend()
    return "health" not in str(found), f"status gave {str(found)[:60]}"


main([status_from_inside])
