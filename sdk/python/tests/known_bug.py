"""Marks a test as expected to fail, as the crate `tollgate-known-bug` does for Rust."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def known_bug(bug: str, symptom: str) -> Iterator[None]:
    """Requires an assertion in the block to fail, with `symptom` in its message. `bug` names `journal/open-bugs/NAME.md`."""
    assert symptom.strip(), f"the known bug {bug} needs a symptom, or any failure would pass for it"
    try:
        yield
    except AssertionError as failure:
        if symptom not in str(failure):
            raise
        pytest.xfail(f"the known bug {bug}")
    pytest.fail(f"the known bug {bug} did not show. If it is fixed, unmark this test, and update the manual")
