#!/usr/bin/env bash
# Validates the Kubernetes manifest, and runs its life cycle in Linux namespaces. Needs root, bubblewrap and iproute2.
# Usage: run.sh FOLKRING_BINARY [UNITTEST_ARGUMENT...]
set -euo pipefail
KUBERNETES_CHECK_BINARY="$(realpath "$1")"
export KUBERNETES_CHECK_BINARY
shift
cd "$(dirname "$0")"
[ -d .venv ] || python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
.venv/bin/mypy --strict .
.venv/bin/python -m unittest discover --top-level-directory .. "$@"
