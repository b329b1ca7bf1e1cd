"""Sends one request, given as the JSON form of its protobuf message, through each interface."""

import http.client
import json
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from string import Formatter
from typing import Any
from urllib.parse import urlencode, urlsplit

import grpc  # type: ignore
from google.protobuf import json_format, message_factory  # type: ignore

import folkring

Json = dict[str, Any]
Call = Callable[[], object]

SCHEMA_DIRECTORY = Path(__file__).resolve().parents[1] / "crates/folkring-api/proto/folkring/v1"
HTTP_ROUTES = {
    "PostOffer": "POST /v1/offers",
    "EditOffer": "POST /v1/offers/{offer_id}/edit",
    "FillOffer": "POST /v1/offers/{offer_id}/fill",
    "CancelOffer": "POST /v1/offers/{offer_id}/cancel",
    "CancelAllOffers": "POST /v1/members/{member_id}/cancel-all",
    "SubmitProposal": "POST /v1/proposals",
    "GetProposal": "GET /v1/proposals/{proposal_id}",
    "GetOffers": "POST /v1/offers/lookup",
    "GetSnapshot": "GET /v1/snapshot",
    "ListMemberOffers": "GET /v1/members/{member_id}/offers",
    "ListMemberFills": "GET /v1/members/{member_id}/fills",
    "ListFills": "GET /v1/fills",
    "ReadFillStream": "GET /v1/fills/stream",
    "ListReceipts": "GET /v1/receipts",
    "GetFleetStatistics": "GET /v1/fleets",
    "GetActivity": "GET /v1/activity",
    "GetClusterStatus": "GET /v1/cluster",
}
COMMANDS = {
    "PostOffer": "offer post",
    "EditOffer": "offer edit",
    "FillOffer": "offer fill",
    "CancelOffer": "offer cancel",
    "CancelAllOffers": "offer cancel-all",
    "SubmitProposal": "propose",
    "GetOffers": "offer get",
    "ListMemberOffers": "offer list",
    "ListMemberFills": "offer fills",
    "GetFleetStatistics": "fleets",
    "GetClusterStatus": "cluster status",
}
PYTHON_OPERATIONS: dict[str, Any] = {
    "PostOffer": folkring.Post,
    "EditOffer": folkring.Edit,
    "FillOffer": folkring.OwnerFill,
    "CancelOffer": folkring.Cancel,
    "CancelAllOffers": folkring.CancelAll,
    "SubmitProposal": folkring.Proposal,
}
PYTHON_READS = {
    "GetProposal": "get_proposal",
    "GetOffers": "get_offers",
    "GetSnapshot": "get_snapshot",
    "ListMemberOffers": "list_member_offers",
    "ListMemberFills": "list_member_fills",
    "ListFills": "list_fills",
    "GetFleetStatistics": "get_fleet_statistics",
}


def format_arguments(name: str, value: Any) -> list[str]:
    match name:
        case "wants":
            return ["--want={good}:{limit_give}:{limit_receive}".format(**want) for want in value]
        case "legs":
            return ["{offer_id}:{version}:{quantity}".format(**leg) for leg in value]
        case "offer_ids":
            return list(map(str, value))
        case "offer_id":
            return [str(value)]
        case "page_size":
            return [f"--limit={value}"]
    return [f"--{name.replace('_', '-')}={value}"]


class Interfaces:
    """Each `prepare_` method returns a call that fails unless the request succeeds, or None if the interface
    lacks `method`. A call includes the decoding of the response."""

    def __init__(self, endpoint: str, token: str) -> None:
        self.address, self.authorization = urlsplit(endpoint).netloc, f"Bearer {token}"
        self.connection = http.client.HTTPConnection(self.address)
        self.channel = grpc.insecure_channel(self.address, [("grpc.max_receive_message_length", -1)])
        sys.path.append(str(SCHEMA_DIRECTORY))
        self.service = grpc.protos("clearing_house.proto").DESCRIPTOR.services_by_name["ClearingHouse"]
        self.client = folkring.Client.connect(endpoint, token=token)

    def prepare_http_call(self, method: str, fields: Json) -> Callable[[], Json]:
        verb, template = HTTP_ROUTES[method].split()
        path_names = {name for _, name, _, _ in Formatter().parse(template)}
        path, body = template.format(**fields), None
        fields = {name: value for name, value in fields.items() if name not in path_names}
        if verb == "POST":
            body = json.dumps(fields).encode()
        else:
            path += "?" + urlencode(fields)

        def send_request() -> Json:
            self.connection.request(verb, path, body, {"Authorization": self.authorization})
            response = self.connection.getresponse()
            result: Json = json.loads(response.read())
            assert response.status == 200, result
            return result

        return send_request

    def prepare_grpc_call(self, method: str, fields: Json) -> Call:
        descriptor = self.service.methods_by_name[method]
        request = json_format.ParseDict(fields, message_factory.GetMessageClass(descriptor.input_type)())
        decode_response = message_factory.GetMessageClass(descriptor.output_type).FromString
        stub = self.channel.unary_unary(f"/{self.service.full_name}/{method}", None, decode_response)

        def send_request() -> None:
            result = stub(request.SerializeToString(), metadata=[("authorization", self.authorization)])
            assert not getattr(result, "reason", 0), result

        return send_request

    def prepare_command(self, method: str, fields: Json) -> Call | None:
        if method not in COMMANDS:
            return None
        command = ["folkring", "--json", *COMMANDS[method].split()]
        command += [argument for item in fields.items() for argument in format_arguments(*item)]
        return lambda: subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def prepare_python_call(self, method: str, fields: Json) -> Call | None:
        if method in PYTHON_READS:
            return lambda: getattr(self.client, PYTHON_READS[method])(**fields)
        if method not in PYTHON_OPERATIONS:
            return None
        for name, item_type in (("wants", folkring.Want), ("legs", folkring.Leg)):
            if name in fields:
                fields = fields | {name: [item_type(**item) for item in fields[name]]}
        return lambda: self.client.write(PYTHON_OPERATIONS[method](**fields)).raise_for_outcome()

    def read_feed_events(self, after_revision: int, event_count: int) -> None:
        connection = http.client.HTTPConnection(self.address)
        path = f"/v1/changes?after_revision={after_revision}"
        connection.request("GET", path, headers={"Authorization": self.authorization})
        lines = (line for line in connection.getresponse() if line.startswith(b"data:"))
        for _ in range(event_count):
            next(lines)
        connection.close()
