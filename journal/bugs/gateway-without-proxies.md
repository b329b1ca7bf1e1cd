# A gateway that reached no proxy counted as healthy

**Symptom.** A write gateway could not reach any proxy's host, but still received the log. Its posts gave 504 after the timeout, `/healthz` gave 200, the state was
`healthy`, and it kept its job.

**Cause.** Readiness meant only that the log was current. The log and the requests take different paths.

**Fix.** If a request has waited for `health_interval_ms` without a response that needed the leader, the gateway probes all of its proxies. If none that hears the leader
replies within `health_timeout_ms`, the gateway is not ready. Its health report says so, the controller gives its job to a spare, and it refuses requests at once.
`/healthz` starts the same probes unless a proxy has just replied, and waits for their result, so it is right on an idle gateway too.

**Failed attempts.** The first version probed from idle gateways: write gateways twice a second, and feed gateways every 10 s. That names the fault in the status before any request
meets it, but on 1,000 machines it is steady traffic to a few standby proxies. Its messages also shifted the simulator's random draws, and two or three scenarios with tight
limits then failed, different ones on each commit. Without the feed gateways' probes the same three failed. The chosen rule sends nothing while requests succeed or none arrives.

**Limit.** The status and the gRPC health service report what the gateway knows, so they name an idle gateway only after a request or a call of `/healthz`.

**Tests:** `gateway_that_reaches_no_proxy_is_not_ready_and_gives_up_its_writes`, `idle_gateway_that_reaches_no_proxy_is_not_ready`.
