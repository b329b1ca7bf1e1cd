"""What the cluster reported during a run: the evidence that faults and slot moves took effect."""

from collections import Counter

from .record import Exchange, Record, Request

STATUS_REQUEST = Request("status", "/v1/cluster")


def describe_health(exchange: Exchange) -> str:
    if exchange.http_status != 200:
        return "no status"
    machines = exchange.response["machines"]
    leaders = [item["machine_id"] for item in machines if any(node["is_leader"] for node in item["nodes"])]
    unhealthy = [
        item["machine_id"] for item in machines if not all(node["healthy"] for node in item["nodes"])
    ]
    return f"map {exchange.response['map_version']}, leader on {leaders}, unhealthy machines {unhealthy}"


def describe_shards(exchange: Exchange) -> str:
    """A slot move raises its destination's count when it has copied, and lowers its source's when it ends."""
    offer_counts: Counter[int] = Counter()
    for machine in exchange.response["machines"]:
        for node in machine["nodes"]:
            if count := node["counters"].get("shard_open_offers"):
                offer_counts[node["shard_id"]] = max(offer_counts[node["shard_id"]], int(count))
    return f"open offers by shard {[count for _, count in sorted(offer_counts.items())]}"


def build_timeline(record: Record) -> list[str]:
    """Returns one line for each change of the leader, the cluster map or the set of unhealthy machines."""
    lines: list[str] = []
    previous_health = previous_map_version = None
    for exchange in record.statuses:
        health, is_last = describe_health(exchange), exchange is record.statuses[-1]
        if health != previous_health or is_last:
            lines.append(f"{exchange.received_at - record.statuses[0].sent_at:.0f} s: {health}")
            map_version = exchange.response.get("map_version")
            if map_version and (map_version != previous_map_version or is_last):
                lines[-1] += f", {describe_shards(exchange)}"
                previous_map_version = map_version
        previous_health = health
    return lines
