"""Runs the scripts beside this file, each of which must show its open bug. README.md has the rules."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import Queue

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[1]
CORES_EACH = 3
TRIES = 3
# In a run of all scripts, those that may not show are cut off after this long, or left out on a machine with fewer cores.
BUDGET_S = 450
CORES_FOR_ALL = 16

# The kernel ends every process of the namespace with its first one, and the files go with their mount.
ISOLATED = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--fork", "--kill-child", "sh", "-ec"]
ISOLATED += ['ip link set lo up; mount -t tmpfs tmpfs "$TMPDIR"; exec "$@"', "-"]


@dataclass(frozen=True)
class Script:
    path: Path
    takes_s: int
    doubt: str | None

    @staticmethod
    def read(path: Path) -> "Script":
        head = re.match(r"# Takes about (\d+) s\.\n(?:# May not show: (.*)\.\n)?", path.read_text())
        if not head:
            sys.exit(f"{path.name} must begin with `# Takes about N s.`")
        return Script(path, int(head[1]), head[2])


def run_isolated(command: list[str], binary: Path, limit_s: float) -> tuple[int | None, str]:
    """Returns the exit status, which is None at the limit, and the output."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+", errors="replace") as log:
        environment = {
            "PATH": os.environ["PATH"] + ":/usr/sbin",
            "HOME": scratch,
            "TMPDIR": scratch,
            "LANG": "C.UTF-8",
            "PYTHONPATH": str(PROJECT / "sdk/python/src"),
            "GRPC_ENABLE_FORK_SUPPORT": "0",
            "TOLLGATE_BINARY_IN_LAB": str(binary),
        }
        try:
            status: int | None = subprocess.call(
                ISOLATED + command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=limit_s,
            )
        except subprocess.TimeoutExpired:
            status = None
        log.seek(0)
        return status, log.read()


def can_isolate(binary: Path) -> bool:
    return os.geteuid() == 0 and bool(shutil.which("unshare")) and run_isolated(["true"], binary, 60)[0] == 0


def judge(script: Script, cores: list[int], options: argparse.Namespace, deadline: float) -> str:
    """Prints what became of the script, and returns `passed`, `failed` or `skipped`."""
    began, report = time.monotonic(), ""
    limit_s: float = 2 * script.takes_s + 60
    if script.doubt:
        if began + script.takes_s > deadline:
            print(f"not run   {script.path.stem}: too little time or too few cores", flush=True)
            return "skipped"
        limit_s = min(limit_s, deadline - began)
    command = [
        "taskset",
        "--cpu-list",
        ",".join(map(str, cores)),
        sys.executable,
        "-B",
        "-u",
        str(script.path),
    ]
    for _ in range(1 if script.doubt or options.control else TRIES):
        status, output = run_isolated(command + ["control"] * options.control, options.binary, limit_s)
        # Python also exits with 1 when the script itself fails.
        shows = status == 1 and "BUG:" in output and "Traceback" not in output
        if status == 0 if options.control else shows:
            word = "control" if options.control else "shows"
            took_s = time.monotonic() - began
            print(f"{word:9} {script.path.stem} ({took_s:.0f} s)\n{report}", end="", flush=True)
            return "passed"
        ending = f"It was ended after {limit_s:.0f} s" if status is None else f"It exited with {status}"
        report += "".join(f"    {line[:300]}\n" for line in [*output.splitlines()[-12:], ending])
    if script.doubt and not options.control:
        print(f"not shown {script.path.stem}, which is allowed: {script.doubt}\n{report}", end="", flush=True)
        return "skipped"
    advice = (
        "its control did not pass" if options.control else "if it is fixed, delete its script and its lines"
    )
    print(f"FAILED    {script.path.stem}: {advice}\n{report}", end="", flush=True)
    return "failed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to show; all of them by default")
    parser.add_argument("--control", action="store_true", help="leave out each trigger, and expect no bug")
    parser.add_argument("--binary", type=lambda it: Path(it).resolve(strict=True), required=True)
    options = parser.parse_args()
    paths = [HERE / f"{name}.py" for name in options.names] or sorted(
        set(HERE.glob("*.py")) - {HERE / "run.py"}
    )
    scripts = sorted(map(Script.read, paths), key=lambda it: -it.takes_s)
    if not can_isolate(options.binary):
        print(f"The {len(scripts)} scripts of open bugs were NOT RUN, since they need root and namespaces.")
        return 0

    cores = sorted(os.sched_getaffinity(0))
    slots = max(1, len(cores) // CORES_EACH)
    free: Queue[list[int]] = Queue()
    for slot in range(slots):
        free.put(cores[slot * len(cores) // slots : (slot + 1) * len(cores) // slots])
    budget_s = float("inf") if options.names else BUDGET_S * (len(cores) >= CORES_FOR_ALL)
    deadline = time.monotonic() + budget_s

    def play(script: Script) -> str:
        mine = free.get()
        try:
            return judge(script, mine, options, deadline)
        finally:
            free.put(mine)

    with ThreadPoolExecutor(slots) as pool:
        outcomes = list(pool.map(play, scripts))
    print("open-bugs:", ", ".join(f"{outcomes.count(it)} {it}" for it in ("passed", "failed", "skipped")))
    return int("failed" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
