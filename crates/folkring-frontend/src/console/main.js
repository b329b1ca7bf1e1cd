// Signs in, shows the panels that the token's role may read, and refreshes each of them independently.

import { renderActivity } from "./activity.js";
import { renderCluster, renderHealth } from "./cluster.js";
import { createElement, getElement, replaceContent } from "./elements.js";
import { renderFleets } from "./fleets.js";
import { enableLookup } from "./lookup.js";
import { renderMetrics } from "./rates.js";
import { endSession, fetchRoute, getSavedToken, startSession, takeNotice } from "./session.js";

// A panel whose request has had no answer for this long discards its values.
const STALE_TIMEOUT_MS = 5000;

// Repeats `refreshPanels`, which fills the elements whose `data-source` is `source`. They never keep an old value.
async function pollSource(source, intervalMs, refreshPanels) {
  const showFailure = (message) => {
    for (const { id, tagName } of document.querySelectorAll(`[data-source=${source}]`)) {
      replaceContent(id, tagName === "DIV" ? createElement("p", { class: "failure" }, message) : "");
    }
    if (source === "health") renderHealth("unknown", "Health unknown", [message]);
  };
  if (!document.hidden) {
    const timer = setTimeout(showFailure, STALE_TIMEOUT_MS, `The gateway at ${location.host} has not answered yet.`);
    await refreshPanels().catch((error) => showFailure(error.message));
    clearTimeout(timer);
  }
  setTimeout(pollSource, intervalMs, source, intervalMs, refreshPanels);
}

async function refreshGatewayHealth() {
  await fetchRoute("/v1/identity");
  await fetchRoute("/healthz");
  renderHealth("healthy", "Gateway serving", []);
}

function showPanels({ subject, role, member_id: memberId }) {
  const isOperator = role === "admin" || role === "monitor";
  const scopes = {
    admin: role === "admin",
    cluster: isOperator,
    totals: role !== "solver" && memberId === undefined,
    fleets: isOperator || role === "solver",
    own: role === "solver",
    book: role !== "monitor" && memberId === undefined,
    lookup: role !== "monitor",
    fills: role !== "solver",
    proposals: role !== "trader",
  };
  for (const element of document.querySelectorAll("[data-scope]")) element.hidden = !scopes[element.dataset.scope];
  for (const element of document.querySelectorAll(".fleet-scope")) {
    element.textContent = scopes.own ? "your fleet" : "all fleets";
  }
  replaceContent("identity", `${subject} (${role}${memberId === undefined ? "" : ` of member ${memberId}`})`);
  getElement("sign-in").remove();
  getElement("sign-out").hidden = document.querySelector("main").hidden = false;
  enableLookup({ subject, scopes });
  pollSource("health", 2000, scopes.cluster ? () => fetchRoute("/v1/cluster").then(renderCluster) : refreshGatewayHealth);
  if (memberId === undefined) pollSource("metrics", 1000, () => fetchRoute("/metrics").then(renderMetrics));
  if (scopes.fleets) pollSource("fleets", 1000, () => fetchRoute("/v1/fleets?whole_cluster=true").then(renderFleets));
  if (scopes.book) pollSource("activity", 3000, () => fetchRoute("/v1/activity").then(renderActivity));
}

async function signIn(token) {
  // A disabled button also keeps the form from being submitted again.
  const button = document.querySelector("#sign-in button");
  button.disabled = true;
  try {
    showPanels(await startSession(token));
  } catch (error) {
    replaceContent("error", error.message);
    button.disabled = false;
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
});
getElement("sign-out").addEventListener("click", () => endSession(""));
replaceContent("error", takeNotice());
if (getSavedToken()) signIn(getSavedToken());
