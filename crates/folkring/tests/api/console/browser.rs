//! Headless Chromium, driven through `chromedriver`. Set `SCREENSHOT_DIRECTORY` to keep screenshots.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::*;
use serde_json::{Value, json};

use super::{Api, TIMEOUT};

pub struct Browser {
    process: Child,
    driver: Api,
    session_path: String,
}

impl Browser {
    pub fn open(url: &str) -> Self {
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
        ];
        // Chromium does not start as root with its sandbox.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let screen =
            json!({ "deviceMetrics": { "width": 1280, "height": 800, "mobile": false, "touch": false } });
        let options = json!({
            "acceptInsecureCerts": true,
            "goog:chromeOptions": { "args": arguments, "mobileEmulation": screen },
        });
        let capabilities = json!({ "capabilities": { "alwaysMatch": options } });
        let session = browser.driver.post("/session", capabilities).expect_success();
        browser.session_path = format!("/session/{}", session["value"]["sessionId"].as_str().unwrap());
        browser.send_command("/url", json!({ "url": url }));
        browser
    }

    pub fn open_console(api: &Api) -> Self {
        let browser = Self::open(&api.endpoint);
        browser.sign_in(&api.token);
        browser
    }

    pub fn send_command(&self, path: &str, body: Value) -> Value {
        self.driver.post(&format!("{}{path}", self.session_path), body).expect_success()["value"].take()
    }

    pub fn run_script(&self, script: &str, arguments: Value) -> Value {
        self.send_command("/execute/sync", json!({ "script": script, "args": arguments }))
    }

    pub fn act_on_element(&self, selector: &str, action: &str, body: Value) {
        let element = self.send_command("/element", json!({ "using": "css selector", "value": selector }));
        let element_id = element.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.send_command(&format!("/element/{element_id}/{action}"), body);
    }

    pub fn submit_text(&self, selector: &str, text: &str) {
        self.act_on_element(selector, "clear", json!({}));
        self.act_on_element(selector, "value", json!({ "text": format!("{text}\n") }));
    }

    pub fn look_up(&self, kind: &str, id: &Value) {
        self.click_element(&format!("option[value={kind}]"));
        self.submit_text("#lookup-id", id.as_str().unwrap());
    }

    pub fn click_element(&self, selector: &str) {
        self.act_on_element(selector, "click", json!({}));
    }

    /// The visible text of the first element that matches, if any.
    pub fn get_text(&self, selector: &str) -> String {
        let text =
            self.run_script("return document.querySelector(arguments[0])?.innerText", json!([selector]));
        text.as_str().unwrap_or_default().to_owned()
    }

    #[track_caller]
    pub fn wait_for_text(&self, selector: &str, expected: &str) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let text = self.get_text(selector);
            if text.contains(expected) {
                return text;
            }
            assert!(
                Instant::now() < deadline,
                "{selector} lacks {expected:?} in:\n{}",
                self.get_text("body")
            );
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    pub fn sign_in(&self, token: &str) {
        self.submit_text("#token", token);
        self.wait_for_text("header", "Sign out");
    }

    pub fn switch_user(&self, api: &Api) {
        self.click_element("#sign-out");
        self.wait_for_text("#sign-in", "Sign in");
        self.sign_in(&api.token);
    }

    pub fn save_screenshot(&self, name: &str) {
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
