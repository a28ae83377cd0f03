"""Additions to lab.py."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import lab
from lab import DIR, A, M, count, make, need, say, until


def shard(p):
    return max(n for n in range(12) if n * 65536 // 12 <= int.from_bytes(p.id[:2], "big"))


def make_in(wanted, *args, **more):
    """A payment whose ID is in the shard `wanted`, of twelve."""
    while shard(p := make(*args, follows=False, **more)) != wanted:
        pass
    return p


def own_mounts(c, *names):
    """Each of these machines mounts the stores at a path of its own, as deployment.md allows."""
    for it in names:
        path = f"{c.name}/{it}/node.toml"
        text = Path(path).read_text()
        for store in A, M:
            mount(c, it, store)
            text = text.replace(f'"{store}"', f'"{store}-at-{c.name}-{it}/s"')
        Path(path).write_text(text)


def private_mounts():
    """A mount namespace for this script and its children."""
    import ctypes

    assert ctypes.CDLL(None).unshare(0x20000) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


MOUNTED = set()


def mount(c, it, store):
    if not hasattr(mount, "ready"):
        private_mounts()
        mount.ready = True
        old = lab.shutil.rmtree

        def unmounting(path, *a, **k):
            if path == DIR:
                for at in MOUNTED:
                    subprocess.run(["umount", "-l", at], check=False)
            old(path, *a, **k)

        lab.shutil.rmtree = unmounting
    at = f"{store}-at-{c.name}-{it}/s"
    os.makedirs(at, exist_ok=True)
    subprocess.run(["mount", "--bind", store, at], check=True)
    MOUNTED.add(at)


def unmount(c, it, store):
    at = f"{store}-at-{c.name}-{it}/s"
    subprocess.run(["umount", "-l", at], check=True)
    MOUNTED.remove(at)


def back_up(c, names, to="backup"):
    """A snapshot of their disks at one moment."""
    live = [c.procs[it] for it in names if c.procs[it].poll() is None]
    for p in live:
        p.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for it in names:
        shutil.copytree(f"{c.name}/{it}/data", f"{to}/{it}")
    for p in live:
        p.send_signal(signal.SIGCONT)


def put_back(c, names, source="backup"):
    for it in names:
        shutil.rmtree(f"{c.name}/{it}/data")
        shutil.copytree(f"{source}/{it}", f"{c.name}/{it}/data")


def settled(c):
    need(lambda: c.call(0, "/v1/restartable")[0] == 200, 60, "the cluster to settle")


def insist(c, n, p, seconds):
    """Sends a payment until it is accepted. Returns whether it was."""
    seen = []
    got = until(lambda: seen.append(c.submit(n, p)) or seen[-1] == "accepted", seconds, 1)
    say(f"{c.name} answers {p.id.hex()[:12]}:", count(seen))
    return bool(got)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def start_apart(c, names, gid):
    """Starts processes under a group ID of their own, by which `nft` can tell their side of a cut."""
    os.setegid(gid)
    os.setgid(gid)
    try:
        c.start(*names, wait=False)
    finally:
        os.setgid(0)


def peer(c, it):
    return c.port + 50 + int(it[1:]) + 20 * (it[0] == "w")


def cut(c, far, gid):
    """Cuts the peer ports between the processes `far`, which have that group ID, and everything else."""
    ports = lambda names: "{" + ",".join(str(peer(c, it)) for it in names) + "}"
    near = [it for it in c.nodes + c.witnesses if it not in far]
    nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        meta skgid {gid} tcp dport {ports(near)} drop; meta skgid 0 tcp dport {ports(far)} drop; }}; }}""")
