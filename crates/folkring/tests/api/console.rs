//! The console in a real browser with a window of 1280 by 800 pixels.

mod browser;

use std::time::Duration;

use folkring_deployment::local::Fault;
use folkring_host::token::Role;
use serde_json::{Value, json};

use self::browser::Browser;
use crate::support::*;

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn shows_each_role_its_panels_and_keeps_user_text_as_text() {
    const MARKUP: &str = "<img src=x>";
    let admin = Api::for_admin();
    // The solver uses another gateway than the browser.
    let token = CLUSTER.create_token(Role::Solver, "<b>fleet</b>", None).unwrap();
    let solver = Api::for_gateway(&CLUSTER, 1).with_token(&token);
    let rings =
        [3, 4, 5, 8].map(|leg_count| admin.post_ring(leg_count, json!({ "client_reference": MARKUP })));
    let receipts = rings.each_ref().map(|offers| solver.clear_loop(offers, 7));
    solver.post("/v1/proposals", create_proposal(&rings[0], 1)).expect_error(409, "STALE_VERSION", "version");
    let excessive_proposal = create_proposal(&admin.post_ring(3, json!({})), 101);
    assert_eq!(admin.post("/v1/proposals", excessive_proposal).body["reason"], "QUANTITY_EXCEEDED");

    let browser = Browser::open_console(&admin);
    for text in ["Loops cleared / s", "good 0", "STALE_VERSION", "QUANTITY_EXCEEDED", "(leader)"] {
        browser.wait_for_text("main", text);
    }
    browser.wait_for_text("#fleets", "<b>fleet</b>\t4\t80%");
    browser.look_up("member", &rings[0][0]["member_id"]);
    assert!(browser.wait_for_text("#lookup-result", MARKUP).contains("Received"));
    assert_eq!(browser.run_script("return document.querySelectorAll('img, b').length", json!([])), 0);
    let script = "return performance.getEntriesByType('resource').every(entry => entry.name.startsWith(location.origin))";
    assert_eq!(browser.run_script(script, json!([])), true);

    browser.switch_user(&solver);
    assert!(!browser.wait_for_text("#reasons", "STALE_VERSION").contains("QUANTITY_EXCEEDED"));
    browser.save_screenshot("solver");
    browser.look_up("proposal", &receipts[3]["proposal_id"]);
    let text = browser.wait_for_text("body", "cleared at");
    assert!(
        text.contains("Hot offers") && !text.contains("Cluster") && !text.contains("Not allowed"),
        "{text}"
    );

    browser.switch_user(&Api::for_role(Role::Monitor, None));
    let text = browser.wait_for_text("body", "(leader)");
    assert!(
        !text.contains("Hot offers") && !text.contains("Look up") && !text.contains("Not allowed"),
        "{text}"
    );

    browser.switch_user(&Api::for_role(Role::Trader, Some(parse_u64(&rings[0][0]["member_id"]))));
    browser.look_up("offer", &rings[0][1]["offer_id"]);
    assert!(!browser.wait_for_text("body", "Not allowed").contains("Hot offers"));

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
        return [section.offsetHeight, document.body.innerText];
    })";
    let result = browser.run_script(
        script,
        json!([{ "machines": (0..1000).map(create_machine).collect::<Value>(), "problems": [], "summary": "" }]),
    );
    let (height, text) = (&result[0], &result[1]);
    browser.save_screenshot("large-cluster");
    assert!(height.as_u64().unwrap() < 600, "the map of 1,000 machines is {height} pixels high");
    let text = text.as_str().unwrap();
    assert!(text.contains("998 of 1000 nodes healthy") && text.contains("machine 799 (host799)"), "{text}");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn shows_failed_machines_at_the_top_and_no_health_without_its_gateway() {
    let cluster = start_cluster(&["disk_reserve_bytes=0"]);
    let browser = Browser::open_console(&Api::for_gateway(&cluster, 0));
    for fault in [Fault::Pause, Fault::Kill] {
        browser.wait_for_text("body", "18 of 18 nodes healthy");
        cluster.inject_fault(&[0], fault).unwrap();
        let text = browser.wait_for_text("body", "Health unknown");
        assert!(!text.contains("nodes healthy") && !text.contains("(leader)"), "{text}");
        wait_until(|| browser.get_text("#revision").is_empty());
        browser.save_screenshot("unknown");
        cluster.recover_machines(&[0]).unwrap();
    }
    browser.wait_for_text("header", "healthy, 18 of 18");

    cluster.inject_fault(&[2], Fault::Kill).unwrap();
    browser.wait_for_text("header", "degraded (machines down), 12 of 18");
    browser.wait_for_text("#problems", "no node reports from machine 2");
    cluster.inject_fault(&[1], Fault::Kill).unwrap();
    browser.wait_for_text("header", "unavailable (no leader");
    let problems = browser.wait_for_text("#problems", "on machine 1 is unreachable");
    assert!(problems.contains("no node reports from machines 1, 2"), "{problems}");
    let survivor = browser.get_text(".machine");
    assert!(
        survivor.contains("running") && browser.get_text(".machine:first-child .failure").is_empty(),
        "{survivor}"
    );
    browser.wait_for_text(".machine:last-child", "down or unreachable");
    let script = "return document.getElementById('problems').getBoundingClientRect().bottom < innerHeight";
    assert_eq!(browser.run_script(script, json!([])), true);
    browser.save_screenshot("unavailable");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn shows_no_result_of_an_earlier_look_up() {
    let admin = Api::for_admin();
    let [first, second] =
        ["first-offer", "second-offer"].map(|name| admin.post_offer(json!({ "client_reference": name })));
    let browser = Browser::open_console(&admin);
    browser.look_up("member", &second["member_id"]);
    browser.wait_for_text("#lookup-result", "second-offer");

    // The responses about the first member are read, and then held until `releaseResponses`.
    let script = "const [fetchResponse, gate, path] = [fetch, Promise.withResolvers(), `/members/${arguments[0]}/`];
        Object.assign(window, { releaseResponses: gate.resolve, heldCount: 0 });
        window.fetch = async (url, options) => {
            const response = await fetchResponse(url, options);
            if (url.includes(path)) await response.clone().text().then(() => heldCount++).then(() => gate.promise);
            return response;
        }";
    browser.run_script(script, json!([first["member_id"]]));
    browser.look_up("member", &first["member_id"]);
    assert!(!browser.get_text("#lookup-result").contains("second-offer"));
    wait_until(|| browser.run_script("return heldCount", json!([])) == 2);
    browser.look_up("member", &second["member_id"]);
    let expected = browser.wait_for_text("#lookup-result", "second-offer");
    browser
        .run_script("releaseResponses(); return new Promise(resolve => setTimeout(resolve, 300))", json!([]));
    assert_eq!(browser.get_text("#lookup-result"), expected);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn never_denies_that_another_solver_has_cleared_a_proposal() {
    let (admin, solver) = (Api::for_admin(), Api::for_role(Role::Solver, None));
    let receipt =
        Api::for_gateway(&CLUSTER, 2).with_token(&solver.token).clear_loop(&admin.post_ring(3, json!({})), 1);
    let browser = Browser::open_console(&admin);
    browser.look_up("proposal", &receipt["proposal_id"]);
    browser.wait_for_text("#lookup-result", &format!("by {}", receipt["solver"].as_str().unwrap()));
    browser.switch_user(&Api::for_role(Role::Solver, None));
    browser.look_up("proposal", &receipt["proposal_id"]);
    browser.wait_for_text("#lookup-result", "only an admin can look up another's");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn keeps_the_token_after_a_double_click_and_asks_for_another_when_it_expires() {
    let browser = Browser::open(&Api::for_admin().endpoint);
    for text in ["invalid", "v4.public.€"] {
        browser.submit_text("#token", text);
        browser.wait_for_text("#error", "This is not a Folkring token.");
    }
    let script = "document.getElementById('token').value = arguments[0];
        const button = document.querySelector('#sign-in button');
        button.click();
        button.click()";
    browser.run_script(script, json!([Api::for_admin().token]));
    browser.wait_for_text("body", "nodes healthy");
    browser.send_command("/refresh", json!({}));
    browser.wait_for_text("body", "nodes healthy");

    // A short-lived token could expire before the sign-in on a slow machine, so it replaces the saved one.
    let issued =
        CLUSTER.directory().create_token(Role::Admin, "admin", None, Duration::from_secs(1)).unwrap();
    browser.run_script("sessionStorage.setItem('folkring-token', arguments[0])", json!([issued.token]));
    browser.wait_for_text("#sign-in", "This token has expired.");
    assert!(!browser.get_text("body").contains("revision"));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn pauses_and_opens_rings_whose_labels_never_overlap() {
    const QUANTITY: u64 = 8_888_888_888_888_888_888;
    let (admin, solver) = (Api::for_admin(), Api::for_role(Role::Solver, None));
    let clear_loop = |leg_count: u32| {
        let post_leg = |index| {
            let want = json!({ "good": u32::MAX - (index + leg_count - 1) % leg_count, "limit_give": 1, "limit_receive": 1 });
            admin.post_offer(json!({
                "member_id": (u64::MAX - allocate_id()).to_string(), "give_good": u32::MAX - index,
                "quantity": QUANTITY.to_string(), "wants": [want],
            }))
        };
        solver.clear_loop(&Vec::from_iter((0..leg_count).map(post_leg)), QUANTITY)
    };
    let receipts = [3, 6, 7, 8].map(clear_loop);
    wait_until(|| solver.get("/v1/activity").body["recent_loops"][0] == receipts[3]);
    let browser = Browser::open_console(&solver);
    let paused_text = browser.wait_for_text("#loops", "good");
    // Two lines of one label may touch.
    let script = "return [...document.querySelectorAll('#loops svg')].map(ring => {
        const boxes = [...ring.querySelectorAll('text')].map(label => label.getBoundingClientRect());
        const { left, right } = ring.getBoundingClientRect();
        const overlaps = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top + 3 < b.bottom && b.top + 3 < a.bottom;
        return boxes.filter(box => box.left < left || box.right > right || boxes.some(other => overlaps(box, other))).length;
    })";
    browser.save_screenshot("rings");
    assert_eq!(browser.run_script(script, json!([])), json!([0, 0, 0, 0]));

    browser.click_element("#pause");
    clear_loop(4);
    browser.run_script("performance.clearResourceTimings()", json!([]));
    let script = "return performance.getEntriesByName(`${location.origin}/v1/activity`).length >= 2";
    wait_until(|| browser.run_script(script, json!([])) == true);
    assert_eq!(browser.get_text("#loops"), paused_text);
    browser.click_element("#loops button");
    browser.wait_for_text("dialog[open]", "8,888,888,888,888,888,888 × good 4294967295");
    browser.save_screenshot("receipt");
    browser.click_element("dialog form button");
    browser.click_element("#pause");
    wait_until(|| browser.get_text("#loops") != paused_text);
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn pages_the_offers_and_fills_of_a_member_newest_first() {
    let (admin, member_id) = (Api::for_admin(), allocate_id());
    let post_filled_offer = |_| {
        let offer = admin.post_offer(json!({ "member_id": member_id, "lot_size": 5, "minimum_fill": 10 }));
        admin.change_offer(&offer, "fill", json!({ "quantity": 20 })).expect_success();
        offer["offer_id"].clone()
    };
    let mut offer_ids = Vec::from_iter((0..60).map(post_filled_offer));
    offer_ids.reverse();
    let browser = Browser::open_console(&Api::for_role(Role::Trader, Some(member_id)));
    browser.look_up("member", &json!(member_id.to_string()));
    assert!(
        browser.wait_for_text("#member-offers", "Filled\tLot size\tMinimum fill").contains("\t20\t5\t10\t")
    );
    for (listing, column_number) in [("#member-offers", 1), ("#member-fills", 3)] {
        let script = "return [...document.querySelectorAll(arguments[0])].map(cell => cell.textContent)";
        let list_offer_ids =
            || browser.run_script(script, json!([format!("{listing} td:nth-child({column_number})")]));
        assert_eq!(list_offer_ids(), json!(offer_ids[..50]));
        browser.click_element(&format!("{listing} .older"));
        browser.wait_for_text(listing, "page 2");
        assert_eq!(list_offer_ids(), json!(offer_ids[50..]));
    }
    browser.save_screenshot("member");
    browser.click_element("#member-fills .newer");
    browser.wait_for_text("#member-fills", "page 1");
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn earlier_page_of_the_history_asks_for_a_token_after_a_sign_out() {
    let api = Api::for_admin();
    let browser = Browser::open_console(&api);
    for path in ["/healthz", "/"] {
        browser.send_command("/url", json!({ "url": format!("{}{path}", api.endpoint) }));
    }
    browser.wait_for_text("header", "Sign out");
    browser.click_element("#sign-out");
    browser.wait_for_text("body", "Sign in");
    (0..2).for_each(|_| drop(browser.send_command("/back", json!({}))));
    let text = browser.wait_for_text("body", "Sign in");
    assert!(!text.contains("Sign out"), "{text}");
}
