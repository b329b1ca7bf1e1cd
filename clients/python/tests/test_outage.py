"""A large batch while no gateway answers."""

from test_client import pause_processes

from folkring import Client, Outcome, Post, Want

# The client's limit of pending writes
MAX_PENDING_COUNT = 8_192


def test_batch_refuses_its_unsent_writes_after_one_timeout_and_its_retry_posts_each_once(
    client: Client, gateway_pids: list[int]
) -> None:
    posts = [
        Post(member_id=index, give_good=1, quantity=1, wants=[Want(2, 1, 1)])
        for index in range(MAX_PENDING_COUNT + 1_000)
    ]
    short_timeout_client = Client.connect(request_timeout_s=1)
    short_timeout_client.write(posts[0])
    with pause_processes(gateway_pids):
        results = short_timeout_client.write_batch(posts)
    assert len(results) == len(posts)
    assert {result.outcome for result in results[:MAX_PENDING_COUNT]} <= {Outcome.UNKNOWN, Outcome.REFUSED}
    assert {(result.outcome, "not sent" in result.message) for result in results[-900:]} == {
        (Outcome.REFUSED, True)
    }

    offers = [result.get_offer() for result in client.write_batch(posts)]
    assert [offer.member_id for offer in offers] == [post.member_id for post in posts]
    assert len(client.open_book().list_offers()) == len(posts)
