"""Judges a history recorded by squall.py: gale_check.py's rules, and these."""
import gale_check, storm_check
from storm_check import NEVER, good


class Judge(gale_check.Judge):
    def jobs(self):
        """A job that ended with status 0 has saved its frame."""
        jobs, removed = {job["tag"]: job for job in good(self.ops["job"])}, {it["tag"]: it["t0"] for it in self.ops["job removed"]}
        for look in good(self.ops["frame"]):
            job = jobs.get(look["tag"])
            if job and not self.was_down(look["node"], look["t0"], look["t1"]):
                self.counts[f"frames of jobs: {job['style']}"] += 1
                if not look["right"] and not (look["got"] == "ENOENT" and removed.get(look["tag"], NEVER) < look["t1"]):
                    self.fail(f"a job's frame is not whole: {job['style']} [{self.state(job)}]", "", look)
        for last in good(self.ops["last kept"]):
            for tag in jobs.keys() - removed.keys() - set(map(int, last["jobs"])):
                self.fail("a job's frame is missing", "", jobs[tag])

    def killed_jobs(self):
        """What was saved three seconds after a job's SIGKILL is still there at the end."""
        for kept in good(self.ops["kept"]):
            self.counts["files saved after a killed job"] += 1
            found = [last["files"].get(str(kept["tag"]), "ENOENT") for last in good(self.ops["last kept"])]
            state = self.state({"node": kept["victim"], "t0": kept["killed"], "t1": kept["killed"]})
            self.counts["of those, with its node away"] += state != "healthy node"
            if wrong := [it for it in found if it is not True]:
                self.fail(f"a killed job's {kept['how']} landed later{', before it had ended' * (not kept['ended'])} [{state}]", str(wrong[0]), kept)

    def refused_appends(self):
        there = {tag for tail in good(self.ops["tail"]) if tail["last"] for tag in tail["tags"]}
        for append in self.ops["append"]:
            if append.get("err") == "ENOSPC":
                self.counts["refused appends"] += 1
                if append["tag"] in there:
                    self.fail("a refused append landed", "", append)

    def errors(self):
        # The holder of a lost lock may get SIGBUS from a mapping, as it gets EIO from a write.
        for error in self.ops["error"]:
            if error["role"] == "count" and error["err"] == "SIGBUS":
                error["err"] = "EIO"
        # A job that has outlived its node still has descriptors of the old mount.
        outlived = lambda it: it["err"] == "ENOTCONN" and it["role"] in ("count", "painter") and self.was_down(it["node"], it["t0"] - 30, it["t0"])
        self.ops["error"] = [error for error in self.ops["error"] if not outlived(error)]
        super().errors()
        self.jobs()
        self.killed_jobs()
        self.refused_appends()
        for look in self.ops["exact"]:
            self.counts[look["rule"]] += 1
            if "malformed" in str(look.get("got")) and self.state(look) != "healthy node":
                self.counts["databases called malformed by a node that was away"] += 1  # SQLite's word for EIO from a read
            elif not look["right"] and not (look["got"] == "'ENOENT'" and self.was_down(look["node"], look["t0"], look["t1"])):
                self.fail(f"{look['rule']} [{self.state(look)}]", "", look)
        for step in good(self.ops["count"]):
            if "style" in step:
                self.counts[f"increments under another file's lock: {step['style']}"] += 1


def report(history, max_stall, out):
    storm_check.Judge = Judge
    return storm_check.report(history, max_stall, out)
