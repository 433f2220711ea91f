"""The parent of a guard is in a process group and a session that were begun outside its process namespace.

The guard must get as far as to look for its node's socket. Exits 1 if it does not.
"""
import subprocess, sys

guard = subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", "larkfs guard; true"], capture_output=True, text=True)
print(*guard.stderr.strip().splitlines()[:2])
sys.exit("a node starts its guard by itself" not in guard.stderr)
