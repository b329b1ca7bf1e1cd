//! A client whose token file is replaced while it runs.

use std::sync::atomic::Ordering::Relaxed;

use folkring_client::v1::{Outcome, Reason};
use folkring_client::{Client, ClientOptions, CredentialSource, Operation};
use folkring_deployment::local::Fault;
use folkring_host::token::Role;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{from_value, json};

use crate::api::{Api, create_post, wait_until};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn unacknowledged_write_is_retried_with_a_new_token_only_of_the_same_subject() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    let api = Api::for_gateway(&cluster, 0);
    let write_token = |subject| {
        std::fs::write(&token_file, cluster.create_token(Role::Trader, subject, None).unwrap()).unwrap();
    };
    // While these nodes are stopped, writes commit and are not acknowledged.
    let machines = wait_until_healthy(cluster.directory()).machines;
    let send_signal = |signal| {
        let nodes = machines[1..].iter().flat_map(|machine| &machine.nodes);
        for node in nodes.filter(|node| ["shard", "relay"].contains(&&*node.role)) {
            kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), signal).unwrap();
        }
    };
    let build_post = |fields| Operation::Post(from_value(create_post(fields)).unwrap());
    for (member_id, new_subject, expected) in
        [(1, "shop", Outcome::Committed), (2, "other", Outcome::Unknown)]
    {
        write_token("shop");
        let token = CredentialSource::File(token_file.path().into());
        let options = ClientOptions::from_sources(vec![api.endpoint.clone()], token, None);
        let client = Client::connect(options).await.unwrap();
        let count_messages = || client.statistics().write_message_count.load(Relaxed);
        send_signal(Signal::STOP);
        let write = tokio::spawn(client.submit(build_post(json!({ "member_id": member_id }))).await);
        wait_until(|| count_messages() > 0);
        write_token(new_subject);
        let message_count = count_messages();
        wait_until(|| write.is_finished() || count_messages() > message_count + 1);
        send_signal(Signal::CONT);
        let result = write.await.unwrap();

        assert_eq!(client.write(build_post(json!({}))).await.outcome(), Outcome::Committed);
        let count_offers = || {
            api.get(&format!("/v1/members/{member_id}/offers")).expect_success()["offers"]
                .as_array()
                .unwrap()
                .len()
        };
        assert!(count_offers() <= 1, "the post committed twice");
        assert_eq!(result.outcome(), expected, "{}", result.message);
    }
}

#[test]
fn token_create_warns_unless_the_leader_confirms_the_latest_revocation() {
    let cluster = start_cluster();
    let has_warning = || {
        let mut command = build_command("token create --role solver --subject fleet --json --directory");
        let output = command.arg(cluster.directory().path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap().contains("if subject \"fleet\" has been revoked")
    };
    wait_until(|| !has_warning());
    cluster.inject_fault(&[1, 2], Fault::Kill).unwrap();
    wait_until(has_warning);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_in_flight_with_a_revoked_token_are_repeated_with_its_replacement() {
    let (cluster, token_file) = (start_cluster(), tempfile::NamedTempFile::new().unwrap());
    let create_token = || cluster.create_token(Role::Admin, "shop", None).unwrap();
    std::fs::write(&token_file, create_token()).unwrap();
    let options = ClientOptions::new(cluster.get_access().unwrap().endpoints, String::new(), None);
    let token = CredentialSource::File(token_file.path().into());
    let client = Client::connect(ClientOptions { token, ..options }).await.unwrap();
    let post_offer = || client.write(Operation::Post(from_value(create_post(json!({}))).unwrap()));
    run_command(cluster.directory(), "token revoke --subject shop").unwrap();
    assert_eq!(client.get_revision().await.unwrap_err().reason, Reason::Unauthenticated);
    assert_eq!(post_offer().await.reason(), Reason::Unauthenticated);

    let new_token = create_token();
    cluster.inject_fault(ALL_MACHINES, Fault::Pause).unwrap();
    // A process can still answer just after its signal, and would rightly refuse the old token.
    while tokio::time::timeout(std::time::Duration::from_millis(200), client.get_revision()).await.is_ok() {}
    let replace_token = async {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        std::fs::write(&token_file, new_token).unwrap();
        cluster.recover_machines(ALL_MACHINES).unwrap();
    };
    let (mut feed, download) = (client.follow_feed(None), client.download_replica(Default::default()));
    let (read, frame, book, write, ()) =
        tokio::join!(client.get_revision(), feed.next_frame(), download, post_offer(), replace_token);
    let reasons = [read.err(), frame.err(), book.err()].map(|error| error.map(|error| error.reason));
    assert_eq!((reasons, write.outcome()), ([None; 3], Outcome::Committed));
}
