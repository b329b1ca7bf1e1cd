"""Decodes the compact encoding of `docs/compact-encoding.md` without the `folkring` package.

It needs `pip install xxhash zstandard`, and assumes a valid block.
"""

import io
from collections.abc import Iterator
from itertools import count
from typing import Any

import xxhash
import zstandard

STATUSES = ["OPEN", "FILLED", "CANCELLED", "EXPIRED"]
# The columns between the tags and the wants, each with the tag bit that selects it.
ENTRY_COLUMNS = {
    **{"step": 3, "age": 4, "slot": 5, "filled_quantity": 6, "member_id": 7, "give_good": 7, "quantity": 7},
    **{"lot_size": 8, "minimum_fill": 9, "expires_at_ms": 10, "want_count": 11},
}


class BlockReader(io.BytesIO):
    def read_varint(self) -> int:
        value = 0
        for shift in count(0, 7):
            byte = self.read(1)[0]
            value |= (byte & 127) << shift
            if byte < 128:
                break
        return value

    def read_compressed(self) -> "BlockReader":
        return BlockReader(zstandard.decompress(self.read(self.read_varint())))

    def read_bits(self, widths: list[int]) -> list[int]:
        data, position, fields = self.read((sum(widths) + 7) // 8), 0, []
        for width in widths:
            word = int.from_bytes(data[position // 8 : position // 8 + 9], "little")
            fields.append((word >> position % 8) % 2**width)
            position += width
        return fields

    def read_column(self, length: int) -> Iterator[int]:
        if length == 0:
            return iter([])
        (dictionary_length, method), base = divmod(self.read_varint(), 4), self.read_varint()
        dictionary = [self.read_varint() for _ in range(dictionary_length)]
        if method == 3:
            byte_width = self.read_varint()
            codes = self.read_compressed().read_bits([8 * byte_width] * length)
        else:
            widths = self.read(2**method)
            codes = self.read_bits([widths[selector] for selector in self.read_bits([method] * length)])
        return (base + (dictionary[c] if c < dictionary_length else c - dictionary_length) for c in codes)


def decode_block(block: bytes) -> list[dict[str, Any]]:
    if not block:
        return []
    reader = BlockReader(block)
    if (format_number := reader.read_varint()) != 1:
        raise ValueError(f"format is {format_number}, expected 1")
    tags = list(reader.read_column(reader.read_varint()))
    entries: list[dict[str, Any]] = [{"status": STATUSES[tag % 4], "filled_quantity": 0} for tag in tags]

    def select_entries(bit: int) -> list[dict[str, Any]]:
        return [entry for entry, tag in zip(entries, tags, strict=True) if tag >> bit & 1]

    def assign_column(name: str, rows: list[dict[str, Any]]) -> None:
        for row, value in zip(rows, reader.read_column(len(rows)), strict=True):
            row[name] = value

    for name, bit in ENTRY_COLUMNS.items():
        assign_column(name, select_entries(bit))
    offers = select_entries(7)
    for offer in offers:
        offer["wants"] = [{"limit_give": offer["quantity"]} for _ in range(offer.pop("want_count", 1))]
    for name, bit in [("good", 7), ("limit_give", 12), ("limit_receive", 7)]:
        assign_column(name, [want for offer in select_entries(bit) for want in offer["wants"]])
    if reader.tell() < len(block):
        lengths = {name: reader.read_column(len(offers)) for name in ["client_reference", "offer_key"]}
        text = reader.read_compressed()
        for offer in offers:
            offer |= {name: text.read(next(column)).decode() for name, column in lengths.items()}

    version = post_revision = 0
    for entry, tag in zip(entries, tags, strict=True):
        step, age = entry.pop("step", 0), entry.pop("age", 0)
        step = step >> 1 ^ -(step & 1)
        version = [version, version + 1, version + step, post_revision + step + age][tag >> 2 & 3] % 2**64
        post_revision = (version - age) % 2**64
        if "slot" not in entry:
            entry["slot"] = xxhash.xxh3_64_intdigest(entry["member_id"].to_bytes(8, "little")) % 4096
        entry |= {"version": version, "offer_id": post_revision * 4096 + entry.pop("slot")}
    return entries
