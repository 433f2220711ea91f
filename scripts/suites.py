"""The runs behind docs/benchmarks.md, as options of bench-peers."""

PEAK = "--nodes 24 --link 1gbit --save-size 5MB --pack-size 200MB --seconds 24"
QUIET = "--nodes 12 --link 10gbit"
LONE = f"{QUIET} --calls --rounds 5 --read-size 1MB"

SAVES = {
    # The victim is an idle node, because a writer has mostly given its shards away by then.
    "silent": f"{PEAK} --victim 23",
    "crowds": f"{PEAK} --victim 23 --crowds",
    "silent-writer": PEAK,
    "killed-writer": f"{PEAK} --death kill",
    "calm": f"{PEAK} --death none",
    "large": f"{PEAK} --death none --nodes 12 --save-size 50MB",
    "lone": LONE,
    "lone-busy": f"{LONE} --busy",
}
SUITES = SAVES | {
    "stream": "--nodes 12 --stream",
    "scene": f"{QUIET} --scene --scene-options '--layers 1500 --layers-per-dir 8 --frames 5000'",
    "programs": f"{QUIET} --programs --only small_files",
}
