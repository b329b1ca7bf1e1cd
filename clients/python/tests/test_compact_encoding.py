"""Reads the compact encoding as a third party would: with grpcio, reflection and the example decoder."""

import os
import random
import runpy
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]
import msgspec
from google.protobuf.descriptor_pool import DescriptorPool  # type: ignore[import-untyped]
from google.protobuf.message_factory import GetMessageClass  # type: ignore[import-untyped]
from grpc_reflection.v1alpha import reflection_pb2, reflection_pb2_grpc  # type: ignore[import-untyped]

from folkring import Cancel, Client, Edit, OwnerFill, Post, Put, Want

EXAMPLE = runpy.run_path(str(Path(__file__).parents[1] / "examples/compact_decoder.py"))
SERVICE_NAME = "folkring.v1.ClearingHouse"


def open_stream(method_name: str, **fields: Any) -> Iterator[Any]:
    token = Path(os.environ["FOLKRING_TOKEN_FILE"]).read_text().strip()
    options: dict[str, Any] = {"metadata": [("authorization", f"Bearer {token}")], "timeout": 90}
    with grpc.insecure_channel(os.environ["FOLKRING_ENDPOINT"].removeprefix("http://")) as channel:
        reflection, pool = reflection_pb2_grpc.ServerReflectionStub(channel), DescriptorPool()
        queries = [
            reflection_pb2.ServerReflectionRequest(file_containing_symbol=symbol)
            for symbol in ["google.protobuf.Timestamp", SERVICE_NAME]
        ]
        for reply in reflection.ServerReflectionInfo(iter(queries), **options):
            pool.AddSerializedFile(reply.file_descriptor_response.file_descriptor_proto[0])
        method = pool.FindMethodByName(f"{SERVICE_NAME}.{method_name}")
        request = GetMessageClass(method.input_type)(
            encoding="COMPACT", include_client_references=True, **fields
        )
        call: Any = channel.unary_stream(f"/{SERVICE_NAME}/{method_name}")
        yield from map(
            GetMessageClass(method.output_type).FromString, call(request.SerializeToString(), **options)
        )


def decode_entries(block: bytes) -> list[dict[str, Any]]:
    return [remove_defaults(entry) for entry in EXAMPLE["decode_block"](block)]


def remove_defaults(entry: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in entry.items() if value}


def convert_to_entry(offer: msgspec.Struct) -> dict[str, Any]:
    entry = msgspec.json.decode(msgspec.json.encode(offer))
    if expires_at := entry.pop("expires_at"):
        entry["expires_at_ms"] = round(datetime.fromisoformat(expires_at).timestamp() * 1000)
    return remove_defaults(entry)


def create_offers() -> Iterator[Post | Put]:
    generator, expires_at = random.Random(1), datetime.now(UTC) + timedelta(days=1)

    def draw_number() -> int:
        return max(100, generator.getrandbits(generator.choice([1, 12, 30, 63])))

    shared_wants = [Want(good, draw_number(), 1) for good in generator.sample(range(10, 900), 40)]
    for index in range(600):
        quantity = draw_number()
        single_want = Want(1, generator.choice([quantity, draw_number()]), draw_number())
        create_write: Any = generator.choice([Post, partial(Put, offer_key=f"prêt-{index}")])
        yield create_write(
            member_id=generator.choice([7, draw_number()]),
            give_good=generator.choice([2, 2**32 - 1]),
            quantity=quantity,
            wants=generator.choice([[single_want], shared_wants[index % 5 :]]),
            lot_size=generator.choice([0, 1]),
            minimum_fill=generator.choice([0, 2]),
            expires_at=generator.choice([None, expires_at]),
            client_reference=generator.choice(["", f"prêt-{index}"]),
        )


def test_example_decoder_reads_what_the_client_reads(client: Client) -> None:
    first_revision = client.get_snapshot().revision
    offers = [result.get_offer() for result in client.write_batch(create_offers())]
    results = client.write_batch(
        [
            *(Cancel(member_id=offer.member_id, offer_id=offer.offer_id) for offer in offers[0::5]),
            *(Edit(member_id=offer.member_id, offer_id=offer.offer_id, lot_size=2) for offer in offers[1::5]),
            *(
                OwnerFill(member_id=offer.member_id, offer_id=offer.offer_id, quantity=4)
                for offer in offers[2::5]
            ),
        ]
    )
    last_revision = max(result.raise_for_outcome().revision for result in results)

    open_offers = client.get_offers(offer.offer_id for offer in offers if offer not in offers[0::5]).offers
    entries = [entry for chunk in open_stream("StreamSnapshot") for entry in decode_entries(chunk.columns)]
    assert len(entries) == len(open_offers) == 480
    assert {entry["offer_id"]: entry for entry in entries} == {
        offer.offer_id: convert_to_entry(offer) for offer in open_offers
    }

    expected_changes, changes = [], []
    for event in client.follow_changes(first_revision):
        expected_changes += [convert_to_entry(change) for change in event.offers]
        if event.revision >= last_revision:
            break
    for frame in open_stream("StreamFeed", after_revision=first_revision):
        changes += decode_entries(frame.columns)
        if frame.last_revision >= last_revision:
            break
    assert len(changes) == 960
    assert changes == expected_changes


def test_column_of_the_manual() -> None:
    assert list(EXAMPLE["BlockReader"](bytes.fromhex("00 64 02 1c")).read_column(4)) == [100, 103, 101, 100]
