#!/usr/bin/env python3
"""Adds up the summaries under a folder of runs."""
import collections, json, pathlib, re, sys
total, faults, calls, broken = collections.Counter(), collections.Counter(), 0, collections.Counter()
for path in sorted(pathlib.Path(sys.argv[1]).glob("[sgqh]-*/summary.json")):
    s = json.loads(path.read_text())
    total.update(s["checked"])
    calls += s["run"]["calls"]
    faults.update(f["fault"] for f in s["faults"])
    broken.update({rule: len(cases) for rule, cases in s["violations"].items()})
print(calls, "calls;", sum(n for k, n in faults.items() if "last read" not in k), "faults:", dict(faults))
kinds = collections.Counter()
for key, n in total.items():
    kinds[re.sub("^(fresh|place|trunc) ", "stream ", key)] += n
print(dict(sorted(kinds.items())))
print(*(f"{n} {rule}" for rule, n in sorted(broken.items())), sep="\n")
