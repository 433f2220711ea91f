"""The runner of these cases aborts a case's FUSE connections by their numbers, which the whole host shares.

It must count a mount that is detached and still in use, but not one that has gone, whose number may be another test's by now.
Exits 1 if it does not.
"""
import ctypes, os, re, sys, tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
import isolate

MNT_DETACH = 2
libc, device, place = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR), tempfile.mkdtemp().encode()
assert libc.mount(b"case", place, b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) == 0
named = set(re.findall(r"fuse_connection:\s*(\d+)", Path(f"/proc/self/fdinfo/{device}").read_text()))
user = os.open(place, os.O_PATH)
assert libc.umount2(place, MNT_DETACH) == 0
detached = isolate.connections(os.getcwd())
os.close(user)
gone = isolate.connections(os.getcwd())
print(f"the descriptor names {named}; the runner counts {detached} while the mount is in use, and {gone} after it has gone")
sys.exit(int(detached != named or bool(gone)))
