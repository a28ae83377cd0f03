"""Three nodes with one shard, and a link between them that can be narrowed."""

import random

from labs.load import *

MBIT = 8


def cluster(top=""):
    sp.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    return Cluster(3, top=top, cluster="replicas_per_node=1\nbalancing=false\ngrace_s=3000")


def narrow(on):
    """Limits what the nodes send each other. Witnesses and clients are left alone."""
    rules = ["qdisc del dev lo root"]
    if on:
        rules = [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 1500",
            "qdisc add dev lo parent 1:1 pfifo limit 60",
            "filter add dev lo parent 1: protocol ip u32 match ip sport 8400 0xfffc flowid 1:1",
            "filter add dev lo parent 1: protocol ip u32 match ip dport 8400 0xfffc flowid 1:1",
        ]
    for it in rules:
        sp.run(["tc", *it.split()], check=True)


def pay(c, seconds):
    """How long a new mint takes, and its answers."""
    p, began, answers = make([], [(ME, 1)]), now(), []
    until(
        lambda: answers.append(c.submit(c.live()[0], p, timeout=5)) or answers[-1] == "accepted", seconds, 0.1
    )
    return round(now() - began, 1), count(answers)


OWNERS = [new_key() for _ in range(8192)]  # the log is compressed, so one owner would hardly fill it


def mint(c, coins):
    """Wide mints, as an import sends them."""
    for _ in range(coins // 2048 // 48):
        c.accept([make([], [(it, 1) for it in random.sample(OWNERS, 2048)]) for _ in range(48)], 0)


def annexes():
    return Path("m2.log").read_text().count("ahead of the log")
