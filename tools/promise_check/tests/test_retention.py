"""What the manual promises at the end of each retention."""

import json
import time

from ..requests import generate_uuid_v7
from .cluster_case import ClusterCase, build_post, build_proposal


class RetentionTest(ClusterCase):
    settings = ("id_retention_ms=8000", "revision_retention_ms=2000", "shard_memtable_bytes=32768")

    def test_forgotten_id_is_not_executed_and_loops_and_text_ids_are_kept(self) -> None:
        writes = [
            ("/v1/proposals", build_proposal(self.post_ring(), proposal_id=generate_uuid_v7())),
            ("/v1/offers", build_post()),
            ("/v1/offers", build_post(request_id=generate_uuid_v7())),
        ]
        *permanent_results, expiring_result = [self.call_api(*write) for write in writes]
        unused_ids = [generate_uuid_v7() for _ in range(1000)]
        while self.send_request("/v1/offers", build_post(request_id=unused_ids.pop()), None)[0] != 410:
            time.sleep(0.1)
        self.assertEqual([self.call_api(*write) for write in writes[:2]], permanent_results)
        retry_result = json.loads(self.send_request(*writes[2], None)[1])
        if retry_result != expiring_result:
            self.assert_fields(retry_result, outcome="UNKNOWN", reason="ID_EXPIRED")
        offer = expiring_result["offer"]
        self.assertEqual(self.call_api(f"/v1/members/{offer['member_id']}/offers")["offers"], [offer])
        old_read = self.call_api(f"/v1/snapshot?revision={offer['version']}", None, 410)
        self.assert_fields(old_read, reason="REVISION_EXPIRED")
