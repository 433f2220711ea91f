"""A loopback cluster in which every packet between nodes bears its sender's address, so that a cut by address is complete.

A node does not bind the connections that it opens, and on loopback Linux gives them all the source 127.0.0.1. So each node
runs in a group of its own, by which the firewall rewrites that source. It needs root and `nft`.
"""
from common import Cluster, run


class Addressed(Cluster):
    def group(self, index):
        return 5000 + index

    def __enter__(self):
        rules = "".join(f"meta skgid {self.group(i)} ip saddr 127.0.0.1 ip daddr {self.net}.0/24 snat to {self.net}.{i + 1}; " for i in range(self.count))
        said = run("nft", f"table ip sources{self.net} {{ chain rewrite {{ type nat hook postrouting priority 100; {rules} }}; }}")
        assert said[0] == 0, said
        return super().__enter__()

    def __exit__(self, *error):
        super().__exit__(*error)
        run("nft", f"delete table ip sources{self.net}")
