"""Reads `deploy/Containerfile` and `deploy/kubernetes/folkring.yaml`."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import yaml

DEPLOY_DIRECTORY = Path(__file__).resolve().parents[2] / "deploy"
MANIFEST_FILE = DEPLOY_DIRECTORY / "kubernetes/folkring.yaml"

Resource = dict[str, Any]


@dataclass(frozen=True)
class Image:
    binary_path: str
    entrypoint: list[str]
    user_id: int


def read_image() -> Image:
    """Returns what the last stage of the container file states."""
    last_stage = (DEPLOY_DIRECTORY / "Containerfile").read_text().rpartition("\nFROM ")[2]
    lines = [line.split(" ", 1) for line in last_stage.splitlines() if " " in line]
    instructions = dict(lines)
    (binary_path,) = [
        text.split()[-1] for name, text in lines if name == "COPY" and "/target/dist/folkring " in text
    ]
    return Image(binary_path, json.loads(instructions["ENTRYPOINT"]), int(instructions["USER"].split(":")[0]))


def read_resources() -> list[Resource]:
    return list(yaml.safe_load_all(MANIFEST_FILE.read_text()))


def find_resource(kind: str, name: str) -> Resource:
    resources = {(resource["kind"], resource["metadata"]["name"]): resource for resource in read_resources()}
    return resources[kind, name]
