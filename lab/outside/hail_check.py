"""Judges a history recorded by hail.py: squall_check.py's rules, and these."""
import squall_check, storm_check


class Judge(squall_check.Judge):
    def handoffs(self):
        """A file that was given a name, or synced, is whole. One with no unsaved write is never refused."""
        drafted = {it["turn"]: it["t0"] for it in self.ops["drafted"]}
        for it in self.ops["handoff"]:
            writer = self.state({"node": it["writer"], "t0": drafted[it["turn"]], "t1": it["t1"]})
            self.counts[f"handoffs{' from a node under a fault' * (writer != 'healthy node')}"] += 1
            if it.get("err") == "EIO" and not it["saved"] and writer != "healthy node":
                self.counts["refusals of a file with unsaved writes (allowed)"] += 1
            elif it.get("err") == "EIO" and not self.was_down(it["node"], it["t0"], it["t1"]):
                self.fail(f"a file with nothing lost was refused: {it['style']}{' [healthy writer]' * (writer == 'healthy node')}", writer, it)
            elif it.get("whole") is False:
                self.fail(f"a file was not whole after {it['how']}: {it['style']} [writer: {writer}]", "", it)

    def errors(self):
        super().errors()
        self.handoffs()
        there = {tag for tail in storm_check.good(self.ops["tail"]) if tail["last"] for tag in tail["tags"]}
        for append in self.ops["append"]:
            if append.get("err") in ("EAGAIN", "EINTR") and append["tag"] in there:
                self.fail("a refused append landed", "", append)
        for it in self.ops["left held"]:
            self.counts["programs looked at after a fault"] += it["count"]
            if it["workers"]:
                self.fail("a program was left stopped or traced", "", it)


def report(history, max_stall, out):
    storm_check.Judge = Judge
    return storm_check.report(history, max_stall, out)
