"""A complete solver. Set FOLKRING_ENDPOINT and FOLKRING_TOKEN_FILE; pass --until-idle to stop when idle."""

import sys
from collections import deque

from folkring import Book, BookOffer, Client, Leg, Outcome, Proposal, VersionCheck, build_legs

MAX_LEG_COUNT = 8
MAX_PATH_COUNT = 2000


def find_loop(book: Book, seed: BookOffer) -> list[Leg] | None:
    """Search breadth first, over at most MAX_PATH_COUNT paths, for a loop that starts with seed."""
    wanted_goods = {want.good for want in seed.wants}
    paths = deque([[seed]])
    path_count = 0
    while paths:
        path = paths.popleft()
        good = path[-1].give_good
        if len(path) >= 2:
            for wanted_good in wanted_goods:
                for last in book.list_offers(want_good=good, give_good=wanted_good):
                    if legs := build_legs([*path, last]):
                        return legs
        if len(path) < MAX_LEG_COUNT - 1 and path_count < MAX_PATH_COUNT:
            members = {offer.member_id for offer in path}
            offers = book.list_offers(want_good=good)[: MAX_PATH_COUNT - path_count]
            paths.extend([*path, offer] for offer in offers if offer.member_id not in members)
            path_count += len(offers)
    return None


def main() -> None:
    client = Client.connect()
    book = client.open_book()
    while True:
        revision = book.revision
        seeds = book.take_changed_offers(max_count=1)
        if not seeds:
            if not book.wait_for_revision(revision + 1, timeout_s=1) and "--until-idle" in sys.argv:
                return
        elif legs := find_loop(book, seeds[0]):
            result = client.write(Proposal(legs, VersionCheck.SAME_TERMS))
            if result.outcome is Outcome.REJECTED:
                print(f"rejected: {result.message}")
            else:
                book.wait_for_revision(result.raise_for_outcome().revision)
                print(f"cleared {len(legs)} legs at revision {result.revision}")


if __name__ == "__main__":
    main()
