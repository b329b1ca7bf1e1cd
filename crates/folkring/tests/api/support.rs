//! A cluster that most tests share, and an HTTP client for it. Tests stay independent by using members of their own.

use std::io::{BufRead, BufReader};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use folkring_client::{Connector, Stub};
use folkring_deployment::local::{LocalCluster, LocalClusterOptions};
use folkring_host::token::Role;
use serde_json::{Value, json};

pub const TIMEOUT: Duration = Duration::from_secs(90);

pub static CLUSTER: LazyLock<LocalCluster> =
    LazyLock::new(|| start_cluster(&["revision_retention_ms=3600000"]));

pub fn start_cluster(settings: &[&str]) -> LocalCluster {
    // Long timeouts keep a loaded machine from turning an expected result into a refusal.
    let timeouts =
        ["request_timeout_ms=60000", "validation_timeout_ms=30000", "proposal_queue_timeout_ms=30000"];
    let options = LocalClusterOptions {
        executable: env!("CARGO_BIN_EXE_folkring").into(),
        shard_count: 2,
        settings: timeouts.iter().chain(settings).map(ToString::to_string).collect(),
        ..Default::default()
    };
    LocalCluster::start_temporary(&options).unwrap()
}

/// A number that no other test uses, as a member id or in a request id.
pub fn allocate_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(1000);
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition was not met within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn read_project_file(path: &str) -> String {
    std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// Also asserts that the 64-bit integer is written as a string.
#[track_caller]
pub fn parse_u64(value: &Value) -> u64 {
    value.as_str().unwrap().parse().unwrap()
}

pub fn merge_fields(mut object: Value, overrides: Value) -> Value {
    object.as_object_mut().unwrap().extend(overrides.as_object().unwrap().clone());
    object
}

pub fn create_post(overrides: Value) -> Value {
    let id = allocate_id();
    let wants = json!([{ "good": 2, "limit_give": 1, "limit_receive": 1 }]);
    merge_fields(
        json!({ "request_id": id.to_string(), "member_id": id, "give_good": 1, "quantity": 100, "wants": wants }),
        overrides,
    )
}

pub fn create_proposal(offers: &[Value], quantity: u64) -> Value {
    let create_leg = |offer: &Value| json!({ "offer_id": offer["offer_id"], "version": offer["version"], "quantity": quantity });
    json!({ "proposal_id": allocate_id().to_string(), "legs": offers.iter().map(create_leg).collect::<Value>() })
}

#[derive(Debug, PartialEq)]
pub struct Reply {
    pub status: u16,
    /// A string if the content type is not JSON.
    pub body: Value,
}

impl Reply {
    #[track_caller]
    pub fn expect_success(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    #[track_caller]
    pub fn expect_error(self, status: u16, reason: &str, message_part: &str) -> Value {
        assert_eq!((self.status, self.body["reason"].as_str()), (status, Some(reason)), "{}", self.body);
        assert!(self.body["message"].as_str().unwrap().contains(message_part), "{}", self.body);
        self.body
    }
}

impl From<ureq::http::Response<ureq::Body>> for Reply {
    fn from(mut response: ureq::http::Response<ureq::Body>) -> Self {
        let text = response.body_mut().read_to_string().unwrap();
        let is_json = response.body().mime_type() == Some("application/json");
        Self {
            status: response.status().as_u16(),
            body: if is_json { serde_json::from_str(&text).unwrap() } else { text.into() },
        }
    }
}

#[derive(Clone)]
pub struct Api {
    agent: ureq::Agent,
    pub endpoint: String,
    pub token: String,
}

impl Api {
    pub fn new(endpoint: &str, token: &str) -> Self {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(TIMEOUT));
        Self { agent: config.build().into(), endpoint: endpoint.to_owned(), token: token.to_owned() }
    }

    pub fn for_gateway(cluster: &LocalCluster, gateway_index: usize) -> Self {
        let access = cluster.get_access().unwrap();
        Self::new(&access.endpoints[gateway_index % access.endpoints.len()], &access.token)
    }

    pub fn for_admin() -> Self {
        Self::for_gateway(&CLUSTER, 0)
    }

    /// The token has a new subject.
    pub fn for_role(role: Role, member_id: Option<u64>) -> Self {
        Self::for_admin()
            .with_token(&CLUSTER.create_token(role, &format!("{role}-{}", allocate_id()), member_id).unwrap())
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self::new(&self.endpoint, token)
    }

    pub fn create_stub(&self) -> Stub {
        Connector::new(&self.token, None).unwrap().create_stub(&self.endpoint).unwrap()
    }

    pub fn build_get(&self, path: &str) -> ureq::RequestBuilder<ureq::typestate::WithoutBody> {
        self.agent
            .get(format!("{}{path}", self.endpoint))
            .header("Authorization", format!("Bearer {}", self.token))
    }

    pub fn build_post(&self, path: &str) -> ureq::RequestBuilder<ureq::typestate::WithBody> {
        self.agent
            .post(format!("{}{path}", self.endpoint))
            .header("Authorization", format!("Bearer {}", self.token))
    }

    pub fn get(&self, path: &str) -> Reply {
        self.build_get(path).call().unwrap().into()
    }

    pub fn post(&self, path: &str, body: impl ToString) -> Reply {
        self.build_post(path).send(body.to_string()).unwrap().into()
    }

    pub fn put(&self, path: &str, body: impl ToString) -> Reply {
        let request = self.agent.put(format!("{}{path}", self.endpoint));
        request
            .header("Authorization", format!("Bearer {}", self.token))
            .send(body.to_string())
            .unwrap()
            .into()
    }

    /// `path` names the member and the key. The terms are those of [`create_post`].
    pub fn put_offer(&self, path: &str, overrides: Value) -> Reply {
        self.put(path, create_post(merge_fields(json!({ "member_id": null }), overrides)))
    }

    pub fn post_offer(&self, overrides: Value) -> Value {
        self.post("/v1/offers", create_post(overrides)).expect_success()["offer"].take()
    }

    /// Posts offers that form a loop in the returned order.
    pub fn post_ring(&self, leg_count: u32, overrides: Value) -> Vec<Value> {
        let post_leg = |index| {
            let wants =
                json!([{ "good": (index + leg_count - 1) % leg_count, "limit_give": 1, "limit_receive": 1 }]);
            self.post_offer(merge_fields(json!({ "give_good": index, "wants": wants }), overrides.clone()))
        };
        (0..leg_count).map(post_leg).collect()
    }

    /// `action` is `edit`, `fill` or `cancel`.
    pub fn change_offer(&self, offer: &Value, action: &str, fields: Value) -> Reply {
        let body = json!({ "request_id": allocate_id().to_string(), "member_id": offer["member_id"] });
        self.post(
            &format!("/v1/offers/{}/{action}", parse_u64(&offer["offer_id"])),
            merge_fields(body, fields),
        )
    }

    pub fn clear_loop(&self, offers: &[Value], quantity: u64) -> Value {
        self.post("/v1/proposals", create_proposal(offers, quantity)).expect_success()["receipt"].take()
    }

    pub fn get_offer(&self, offer: &Value) -> Value {
        self.get(&format!("/v1/offers?offer_ids={}", parse_u64(&offer["offer_id"]))).expect_success()["offers"][0].take()
    }

    pub fn get_revision(&self) -> u64 {
        parse_u64(&self.get("/v1/offers").expect_success()["revision"])
    }

    pub fn follow_changes(&self, after_revision: u64) -> impl Iterator<Item = Value> + use<> {
        read_events(self.build_get(&format!("/v1/changes?after_revision={after_revision}")))
    }
}

/// Yields the data of each server-sent event.
pub fn read_events(
    request: ureq::RequestBuilder<ureq::typestate::WithoutBody>,
) -> impl Iterator<Item = Value> {
    let response = request.call().unwrap();
    assert!(response.body().mime_type() == Some("text/event-stream"), "{:?}", Reply::from(response));
    let lines = BufReader::new(response.into_body().into_reader()).lines();
    lines.filter_map(|line| Some(serde_json::from_str(line.unwrap().strip_prefix("data: ")?).unwrap()))
}
