"""Shows where the time of a cleared loop goes: its limit, its stages, the machines' load, and its tail."""

import statistics
from dataclasses import dataclass
from typing import Any

from host_load import LEGEND, Load, format_load_table, summarize_roles

LISTED_MACHINE_COUNT = 5


@dataclass
class Probes:
    """Measurements of idle servers."""

    round_trips_ms: list[float]
    syncs_ms: list[float]


def format_row(name: str, *values: float) -> str:
    return f"{name:72}" + "".join(f"{value:12.1f}" for value in values)


def format_header(name: str, *columns: str) -> str:
    return f"\n{name:72}" + "".join(f"{column:>12}" for column in columns)


def list_limit_rows(report: Any, probes: Probes) -> list[str]:
    round_trip, sync = (
        (statistics.median(times_ms), statistics.quantiles(times_ms, n=100, method="inclusive")[-1])
        for times_ms in (probes.round_trips_ms, probes.syncs_ms)
    )
    tick_ms = (report["servers"] or {}).get("median_tick_ms") or 0
    rows = [format_header("cleared loop beside its limit (ms)", "p50", "p99")]
    if cleared := report["latency_ms"].get("cleared"):
        rows.append(format_row("all requests", cleared["p50"], cleared["p99"]))
    if cleared := report["stall_free"]["latency_ms"].get("cleared"):
        omitted = f"{cleared['omitted_share']:.1%} omitted" + ("" if cleared["is_valid"] else ", invalid")
        rows.append(format_row(f"stall-free ({omitted})", cleared["p50"], cleared["p99"]))
    return [
        *rows,
        format_row("one round trip between the first generator and an idle server", *round_trip),
        format_row("one sync", *sync),
        format_row("limit without packet costs: two round trips and a sync", 2 * round_trip[0] + sync[0]),
        format_row(
            f"limit with them: four round trips, half a tick of {tick_ms:.1f} and a sync",
            4 * round_trip[0] + tick_ms / 2 + sync[0],
        ),
    ]


def list_stage_rows(report: Any) -> list[str]:
    rows = [format_header("stage (ms): all requests, then stall-free", *["p50", "p99", "slowest 2%"] * 2)]
    for stages in zip(report["stages_ms"], report["stall_free"]["stages_ms"], strict=False):
        times_ms = [stage[name] for stage in stages for name in ("p50", "p99", "tail_mean")]
        rows.append(format_row(stages[0]["stage"], *times_ms))
    return rows


def list_tail_rows(report: Any, loads: list[Load]) -> list[str]:
    stages = sorted(report["stall_free"]["stages_ms"], key=lambda stage: stage["mean"] - stage["tail_mean"])
    excesses = ", ".join(f"{stage['stage']} {stage['tail_mean'] - stage['mean']:.1f}" for stage in stages[:3])
    servers = [
        load for load in loads if load[0] not in ("generator", "feed gateway", "feed relay", "frame relay")
    ]
    servers.sort(key=lambda load: -load[2]["stolen %"] - load[2]["run queue %"])
    return [
        f"\nThe slowest 2% of the stall-free loops spent this many ms more than the mean: {excesses}",
        "These servers of the write path waited longest for a core:",
        format_load_table(servers[:LISTED_MACHINE_COUNT] or loads),
    ]


def format_time_report(report: Any, probes: Probes, loads: list[Load]) -> str:
    rows = [
        *list_limit_rows(report, probes),
        *list_stage_rows(report),
        "\n" + format_load_table(summarize_roles(loads)) + LEGEND.rstrip(),
        *list_tail_rows(report, loads),
    ]
    return "\n".join(rows)
