"""A user restores a deleted tree of published assets, which are read-only, as are their directories. Her own must come
back with their modes. A colleague's must not, nor one that root has taken from her since."""

from history_tools import judge_openly, lark, shell, take, verdict

ALICE, BOB = 1001, 1002
LISTING = "find show -printf '%p %m %U %s\\n' | grep -v ' 755 ' | grep -v ' 777 ' | sort"


def case(cluster):
    here, there = cluster.mounts[:2]
    shell("mkdir -m777 show; mkdir -p show/v1/maps; echo a | tee show/own show/taken show/v1/maps/skin", here, ALICE)
    shell("chmod 444 show/own show/taken; chmod -R a-w show/v1; cp show/own show/shut; chmod 0 show/shut", here, ALICE)
    shell("echo b > show/bobs; chmod 444 show/bobs", here, BOB)
    take(here, "earlier")
    expected = [it for it in shell(LISTING, there).splitlines() if it.split()[0] not in ("show/bobs", "show/taken")]
    shell(f"chown {BOB} show/taken; rm -rf show", here)
    lark("restore", f"{here}/show", "--from", "earlier", user=ALICE)
    found = shell(LISTING, there).splitlines()
    return verdict(found != expected, f"{found} instead of {expected}", "just her own files are back")


judge_openly(case, 3, "--capacity", "256MiB")
