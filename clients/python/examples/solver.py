"""A complete solver. Set FOLKRING_ENDPOINT and FOLKRING_TOKEN_FILE; pass --until-idle to stop when idle."""

import sys

from folkring import Client, Outcome, Proposal, VersionCheck


def main() -> None:
    client = Client.connect()
    finder = client.open_loop_finder(thread_count=1)
    cleared_count = 0
    while loops := finder.find_loops(until_idle="--until-idle" in sys.argv):
        # A strategy of your own selects among the loops, or changes their quantities, at this point.
        results = client.write_batch(Proposal(legs, VersionCheck.SAME_TERMS) for legs in loops)
        for legs, result in zip(loops, results, strict=True):
            if result.reason in ("UNAUTHENTICATED", "PERMISSION_DENIED"):
                result.raise_for_outcome()
            finder.release_loop(legs, result)
            cleared_count += result.outcome is Outcome.COMMITTED
        print(f"{cleared_count} loops cleared", flush=True)


if __name__ == "__main__":
    main()
