"""Clusters for the scripts. They change the network and mount file systems, so they run only in the namespaces that run.py makes."""

import os
import sys
from pathlib import Path

if "TOLLGATE_BINARY_IN_LAB" not in os.environ:
    sys.exit("Run this script through tests/open-bugs/check.")

BIN = os.environ["TOLLGATE_BINARY_IN_LAB"]
SRC = str(Path(__file__).resolve().parents[3])
