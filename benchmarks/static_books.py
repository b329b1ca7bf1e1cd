"""Writes a synthetic book for `solve --maximize`: static_books.py KIND OFFER_COUNT SEED > FILE.csv."""

import itertools
import math
import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass

HEADER = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,lot_size,minimum_fill"


@dataclass
class PricedMarket:
    """Goods with hidden values, and offers whose limits have personal noise around `margin`."""

    good_count: int = 10_000
    zipf_exponent: float = 1.0
    max_want_count: int = 1
    margin: float = -0.05
    noise: float = 0.05
    size_sigma: float = 1.0
    lot_probability: float = 0.0

    def generate_rows(self, offer_count: int) -> Iterator[tuple[int, ...]]:
        goods = range(1, self.good_count + 1)
        weights = list(itertools.accumulate(good**-self.zipf_exponent for good in goods))
        values = {good: random.lognormvariate(0, 1) for good in goods}
        for offer_index in range(offer_count):
            member_id = random.randint(1, max(offer_count // 2, 8))
            good_count = 1 + random.randint(1, self.max_want_count)
            selected: dict[int, None] = {}
            while len(selected) < good_count:
                selected[random.choices(goods, cum_weights=weights)[0]] = None
            give_good, *want_goods = selected
            quantity = math.ceil(10_000 * random.lognormvariate(0, self.size_sigma) / values[give_good])
            lot_size = minimum_fill = 0
            if random.random() < self.lot_probability:
                lot_size = math.ceil(quantity / random.randint(5, 200))
                quantity -= quantity % lot_size
            if random.random() < self.lot_probability:
                minimum_fill = math.ceil(quantity * random.choice((0.1, 0.25, 0.5, 1)))
            for want_good in want_goods:
                limit_give = round(1e6 * values[want_good] * math.exp(random.gauss(self.margin, self.noise)))
                terms = (want_good, limit_give, round(1e6 * values[give_good]), lot_size, minimum_fill)
                yield offer_index, member_id, give_good, quantity, *terms


@dataclass
class ItemMarket:
    """Unique items at 1:1, as in a barter event. A member accepts only items of about equal quality."""

    mean_want_count: int = 20
    items_per_member: int = 5
    quality_sigma: float = 0.1

    def generate_rows(self, offer_count: int) -> Iterator[tuple[int, ...]]:
        for item in range(offer_count):
            member_id = random.randint(1, max(offer_count // self.items_per_member, 8))
            want_count = min(math.ceil(random.expovariate(1 / self.mean_want_count)), 1000)
            offsets = (random.gauss(self.quality_sigma, self.quality_sigma) for _ in range(want_count))
            for other in {item + round(offset * offer_count) for offset in offsets}:
                if other != item and 0 <= other < offer_count:
                    yield item, member_id, item + 1, 1, other + 1, 1, 1, 0, 0


MARKETS: dict[str, PricedMarket | ItemMarket] = {
    "zipf": PricedMarket(),
    "wants": PricedMarket(max_want_count=5),
    "flat": PricedMarket(good_count=1000, zipf_exponent=0, max_want_count=2),
    "skewed": PricedMarket(good_count=50, size_sigma=3, noise=0.2, margin=-0.2),
    "lots": PricedMarket(good_count=1000, max_want_count=3, lot_probability=0.3),
    "items": ItemMarket(),
    "sparse-items": ItemMarket(mean_want_count=4, quality_sigma=0.3, items_per_member=1),
}


def main() -> None:
    kind, offer_count, seed = sys.argv[1:]
    random.seed(int(seed))
    print(HEADER)
    for *row, lot_size, minimum_fill in MARKETS[kind].generate_rows(int(offer_count)):
        print(*row, lot_size or "", minimum_fill or "", sep=",")


if __name__ == "__main__":
    main()
