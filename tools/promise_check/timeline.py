"""What the cluster reported during a run: the evidence that faults and slot moves took effect."""

from collections import Counter

from .cluster import list_nodes
from .record import Exchange, Record, Request

STATUS_REQUEST = Request("status", "/v1/cluster")
MECHANISM_COUNTERS = (
    "proxy_cache_hits",
    "proxy_cache_id_misses",
    "proxy_cache_resets",
    "gateway_joined_retries",
    "log_server_refilled_bodies",
    "log_server_released_bodies",
    "machine_log_suffixes_dropped",
    "proxy_retained_bodies_served",
    "sequencer_logs_sealed",
    "sequencer_ordered_bodies",
    "sequencer_elections_won",
    "sequencer_leader_depositions",
    "sequencer_single_chain_renewals",
    "sequencer_chain_repair_appends",
    "shard_archive_uploaded_bytes",
    "shard_history_evictions",
    "shard_runs_imported",
)


def describe_health(exchange: Exchange) -> str:
    if exchange.http_status != 200:
        return "no status"
    machines = exchange.response["machines"]
    leaders = [item["machine_id"] for item in machines if any(node["is_leader"] for node in item["nodes"])]
    unhealthy = [
        item["machine_id"] for item in machines if not all(node["healthy"] for node in item["nodes"])
    ]
    return f"leader on {leaders}, unhealthy machines {unhealthy}"


def describe_shards(exchange: Exchange) -> str:
    """A slot move raises its destination's count when it has copied, and lowers its source's when it ends."""
    offer_counts: Counter[int] = Counter()
    for machine in exchange.response["machines"]:
        for node in machine["nodes"]:
            if count := node["counters"].get("shard_open_offers"):
                offer_counts[node["shard_id"]] = max(offer_counts[node["shard_id"]], int(count))
    return f"open offers by shard {[count for _, count in sorted(offer_counts.items())]}"


def build_timeline(record: Record) -> list[str]:
    """Returns one line for each change of the leader or of the set of unhealthy machines."""
    lines: list[str] = []
    previous_health = None
    for exchange in record.statuses:
        health = describe_health(exchange)
        if health != previous_health or exchange is record.statuses[-1]:
            shards = f", {describe_shards(exchange)}" if exchange.http_status == 200 else ""
            lines.append(f"{exchange.received_at - record.statuses[0].sent_at:.0f} s: {health}{shards}")
        previous_health = health
    return lines


def sum_counters(record: Record) -> Counter[str]:
    """Returns a lower bound of the increase of each of `MECHANISM_COUNTERS`, across restarts."""
    totals = Counter(dict.fromkeys(MECHANISM_COUNTERS, 0))
    previous_values: dict[tuple[int, str], int] = {}
    for exchange in record.statuses:
        for node in list_nodes(exchange.response.get("machines", [])):
            for name in totals.keys() & node["counters"].keys():
                value, previous = int(node["counters"][name]), previous_values.get((node["node_id"], name), 0)
                totals[name] += value - previous if value >= previous else value
                previous_values[node["node_id"], name] = value
    return totals
