//! The console in headless Chromium, driven through `chromedriver`. Set `SCREENSHOT_DIRECTORY` to keep screenshots.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use base64::prelude::*;
use folkring_server::token::Role;
use serde_json::{Value, json};

use crate::support::*;

struct Browser {
    process: Child,
    driver: Api,
    session_path: String,
}

impl Browser {
    fn start() -> Self {
        let mut process =
            Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).spawn().unwrap();
        let port = BufReader::new(process.stdout.as_mut().unwrap()).lines().find_map(|line| {
            Some(line.unwrap().split_once("successfully on port ")?.1.trim_end_matches('.').to_owned())
        });
        let driver = Api::new(&format!("http://127.0.0.1:{}", port.unwrap()), "");
        let mut browser = Self { process, driver, session_path: String::new() };
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--disable-dev-shm-usage",
            "--window-size=1360,1250",
        ];
        // Chromium does not start as root with its sandbox.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let capabilities =
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": arguments } } } });
        let session = browser.driver.post("/session", capabilities).expect_success();
        browser.session_path = format!("/session/{}", session["value"]["sessionId"].as_str().unwrap());
        browser
    }

    fn send_command(&self, path: &str, body: Value) -> Value {
        self.driver.post(&format!("{}{path}", self.session_path), body).expect_success()["value"].take()
    }

    fn run_script(&self, script: &str, arguments: Value) -> Value {
        self.send_command("/execute/sync", json!({ "script": script, "args": arguments }))
    }

    fn act_on_element(&self, selector: &str, action: &str, body: Value) {
        let element = self.send_command("/element", json!({ "using": "css selector", "value": selector }));
        let element_id = element.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.send_command(&format!("/element/{element_id}/{action}"), body);
    }

    fn submit_text(&self, selector: &str, text: &str) {
        self.act_on_element(selector, "clear", json!({}));
        self.act_on_element(selector, "value", json!({ "text": format!("{text}\n") }));
    }

    fn look_up(&self, kind: &str, id: &Value) {
        self.act_on_element(&format!("option[value={kind}]"), "click", json!({}));
        self.submit_text("#lookup-id", id.as_str().unwrap());
    }

    fn has_text(&self, text: &str) -> bool {
        self.run_script("return document.body.innerText.includes(arguments[0])", json!([text])) == true
    }

    fn switch_user(&self, api: &Api) {
        self.act_on_element("#sign-out", "click", json!({}));
        wait_until(|| self.has_text("Sign in"));
        self.submit_text("#token", &api.token);
        wait_until(|| self.has_text("Sign out"));
    }

    fn save_screenshot(&self, name: &str) {
        let Ok(directory) = std::env::var("SCREENSHOT_DIRECTORY") else { return };
        let image = self.driver.get(&format!("{}/screenshot", self.session_path)).expect_success();
        std::fs::write(
            format!("{directory}/{name}.png"),
            BASE64_STANDARD.decode(image["value"].as_str().unwrap()).unwrap(),
        )
        .unwrap();
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if self.driver.build_get("/shutdown").call().is_err() {
            let _ = self.process.kill();
        }
        let _ = self.process.wait();
    }
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn shows_each_role_its_panels_and_keeps_user_text_as_text() {
    const MARKUP: &str = "<img src=x>";
    let admin = Api::for_admin();
    let solver = admin.with_token(&CLUSTER.create_token(Role::Solver, "<b>fleet</b>", None).unwrap());
    let rings =
        [3, 4, 5, 8].map(|leg_count| admin.post_ring(leg_count, json!({ "client_reference": MARKUP })));
    let receipts = rings.each_ref().map(|offers| solver.clear_loop(offers, 7));
    solver.post("/v1/proposals", create_proposal(&rings[0], 1)).expect_error(409, "STALE_VERSION", "version");

    let browser = Browser::start();
    browser.send_command("/url", json!({ "url": admin.endpoint }));
    browser.submit_text("#token", "invalid");
    wait_until(|| browser.has_text("UNAUTHENTICATED"));
    browser.submit_text("#token", &admin.token);
    for text in ["Loops cleared / s", "good 0", "<b>fleet</b>", "STALE_VERSION", "(leader)"] {
        wait_until(|| browser.has_text(text));
    }
    browser.look_up("member", &rings[0][0]["member_id"]);
    wait_until(|| browser.has_text(MARKUP) && browser.has_text("Received"));
    assert_eq!(browser.run_script("return document.querySelectorAll('img, b').length", json!([])), 0);
    let script = "return performance.getEntriesByType('resource').every(entry => entry.name.startsWith(location.origin))";
    assert_eq!(browser.run_script(script, json!([])), true);
    browser.save_screenshot("admin");

    browser.switch_user(&solver);
    browser.look_up("proposal", &receipts[3]["proposal_id"]);
    wait_until(|| browser.has_text("COMMITTED at"));
    assert!(
        browser.has_text("Hot offers")
            && !browser.has_text("Cluster")
            && !browser.has_text("PERMISSION_DENIED")
    );

    browser.switch_user(&Api::for_role(Role::Trader, Some(parse_u64(&rings[0][0]["member_id"]))));
    browser.look_up("offer", &rings[0][1]["offer_id"]);
    wait_until(|| browser.has_text("PERMISSION_DENIED"));
    assert!(!browser.has_text("Hot offers"));

    render_large_cluster(&browser);
}

fn render_large_cluster(browser: &Browser) {
    let create_machine = |index: u32| {
        json!({
            "machine_id": index, "host": format!("host{index}"), "failure_domain": format!("zone-{}", index % 3),
            "nodes": [{ "role": "relay", "healthy": index % 400 != 399, "is_leader": index == 1, "detail": "" }],
        })
    };
    let script = "return import('/console/cluster.js').then(module => {
        module.renderCluster(arguments[0]);
        const section = document.getElementById('cluster').parentElement;
        section.hidden = false;
        return section.offsetHeight;
    })";
    let height = browser.run_script(
        script,
        json!([{ "machines": (0..1000).map(create_machine).collect::<Value>(), "problems": [] }]),
    );
    browser.save_screenshot("large-cluster");
    assert!(height.as_u64().unwrap() < 600, "the map of 1,000 machines is {height} pixels high");
    assert!(browser.has_text("998 of 1000 nodes healthy") && browser.has_text("machine 799 (host799)"));
}
