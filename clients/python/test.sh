#!/usr/bin/env bash
# Builds the Python package in a virtual environment, checks its types and tests it against a real cluster.
# Usage: test.sh FOLKRING_BINARY [PYTEST_ARGUMENT...]
set -euo pipefail
PATH="$(cd "$(dirname "$1")" && pwd):$PATH"
shift
unset "${!FOLKRING_@}"
cd "$(dirname "$0")"
[ -d .venv ] || python3 -m venv .venv
source .venv/bin/activate
pip install --quiet --disable-pip-version-check maturin
maturin develop --quiet --extras test
mypy python tests examples ../../tools/recount.py ../../tools/promise_check ../../benchmarks/*.py
pytest --quiet "$@"
