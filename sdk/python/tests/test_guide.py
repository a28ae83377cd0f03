"""Runs the examples of the guide, and of the pages that go on from it, as they are written."""

import os
import re
import subprocess
import sys

import pytest
from conftest import BINARY, ROOT, up


def examples(language: str) -> str:
    pages = "guide.md", "coins.md", "wallet.md", "assets.md", "freezes.md", "policies.md"
    text = "".join((ROOT / "docs" / page).read_text() for page in pages)
    blocks = re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    assert blocks
    return "\n".join(blocks)


@pytest.mark.parametrize("heading", ["A custodial back end", "A shop"])
def test_an_example_is_short(heading: str) -> None:
    section = (ROOT / "docs/guide.md").read_text().split(f"## {heading}\n")[1]
    assert len(section.split("```")[1].splitlines()[1:]) < 40


def test_the_guide() -> None:
    with up() as cluster:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("TOLLGATE_")}
        environment["TOLLGATE_ENDPOINTS"] = ",".join(cluster.endpoints)
        environment["TOLLGATE_INDEX"] = cluster.index_url
        environment["PATH"] = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"
        for command in (
            ["bash", "-euo", "pipefail", "-c", examples("sh first")],
            [sys.executable, "-c", examples("python")],
            ["bash", "-euo", "pipefail", "-c", examples("sh")],
        ):
            subprocess.run(command, cwd=cluster.folder, env=environment, check=True)
