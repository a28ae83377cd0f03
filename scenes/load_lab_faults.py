"""Wrong clocks, slow syncs and cuts for lab.py's cluster."""

import os
import struct
import subprocess as sp

import load_lab as lab
from load_lab import DIR

sp.run(
    [
        "cc",
        "-shared",
        "-fPIC",
        "-O2",
        "-o",
        DIR + "/clock.so",
        os.path.dirname(os.path.realpath(lab.__file__)) + "/clock.c",
        "-ldl",
    ],
    check=True,
)


def knob(name, at, value):
    fd = os.open(f"{DIR}/{name}.knobs", os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, 16)
    os.pwrite(fd, struct.pack("q", value), 8 * at)
    os.close(fd)


def set_clock(name, seconds):
    knob(name, 0, seconds)


def slow_disk(name, ms):
    knob(name, 1, ms * 1000)


def preload(name):
    if not os.path.exists(f"{DIR}/{name}.knobs"):
        set_clock(name, 0)
    return {"LD_PRELOAD": DIR + "/clock.so", "KNOBS": f"{DIR}/{name}.knobs"}


def cut(pairs):
    """Drops the packets from the first of each pair to the second, in place of any earlier cut. Clients reach every node."""
    no = lambda it: int(it[1:]) + 20 * (it[0] == "w")
    marks = "".join(f"meta skgid {5000 + n} tcp dport 8400-8430 ct mark set {n + 1}\n" for n in range(30))
    drops = "".join(
        f"ct mark {no(a) + 1} tcp dport {8400 + no(b)} drop\nct mark {no(b) + 1} tcp sport {8400 + no(a)} drop\n"
        for a, b in pairs
    )
    sp.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip t\ndelete table ip t\ntable ip t {{\nchain o {{ type filter hook output priority 0;\n{marks}}}\nchain i {{ type filter hook input priority 0;\n{drops}}}\n}}\n",
    )


cut([])
