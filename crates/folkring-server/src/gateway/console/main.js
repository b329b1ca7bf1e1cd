// Signs in, shows the panels that the token's role may read, and refreshes each of them independently.

import { renderCluster } from "./cluster.js";
import { createElement, createNote, createTable, formatNumber, replaceContent } from "./elements.js";
import { lookups } from "./lookup.js";
import { renderMetrics } from "./rates.js";
import { createRing } from "./ring.js";

const TOKEN_KEY = "folkring-token";
const SHOWN_LOOP_COUNT = 4;

const getElement = (id) => document.getElementById(id);
const errorsByPath = new Map();
const session = { scopes: {}, fetchJson: async (path) => JSON.parse(await fetchText(path)) };

async function fetchText(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(path, { headers, cache: "no-store" });
  const text = await response.text();
  if (response.ok) return text;
  const { reason, message } = JSON.parse(text);
  throw new Error(`${reason}: ${message}`);
}

async function pollRoute(path, intervalMs, renderText) {
  if (!document.hidden) {
    try {
      renderText(await fetchText(path));
      errorsByPath.delete(path);
    } catch (error) {
      errorsByPath.set(path, error.message);
    }
    replaceContent("error", ...[...errorsByPath.values()].slice(0, 1));
  }
  setTimeout(pollRoute, intervalMs, path, intervalMs, renderText);
}

function renderActivity({ recent_loops: receipts, hot_offers: offers }) {
  const rings = receipts.slice(0, SHOWN_LOOP_COUNT).map(createRing);
  replaceContent("loops", ...(rings.length > 0 ? rings : [createNote("None.")]));
  const createLink = (offerId) => createElement("button", {
    onclick: () => {
      getElement("lookup-kind").value = "offer";
      getElement("lookup-id").value = offerId;
      getElement("lookup").requestSubmit();
    },
  }, offerId);
  const rows = offers.map((offer) => [createLink(offer.offer_id), formatNumber(offer.change_count)]);
  replaceContent("hot-offers", createTable(["Offer", "Changes"], rows));
}

function renderFleets({ fleets }) {
  const rows = fleets
    .filter((fleet) => fleet.proposal_count !== "0" || fleet.feed_stream_count > 0)
    .sort((left, right) => right.cleared_count - left.cleared_count)
    .map((fleet) => [
      fleet.subject, formatNumber(fleet.cleared_count), `${formatNumber(100 * fleet.win_rate)}%`,
      formatNumber(fleet.feed_lag_revisions),
    ]);
  replaceContent("fleets", createTable(["Fleet", "Cleared", "Win rate", "Lag"], rows));
}

async function submitLookup(event) {
  event.preventDefault();
  const [kind, id, solver] = ["kind", "id", "solver"].map((name) => getElement(`lookup-${name}`).value);
  const nodes = await lookups[kind](session, kind === "proposal" ? id : id.trim(), solver)
    .catch((error) => [createElement("p", { class: "failure" }, error.message)]);
  replaceContent("lookup-result", ...nodes);
  getElement("lookup-result").scrollIntoView({ block: "nearest" });
}

async function signIn() {
  const { subject, role, member_id: memberId } = await session.fetchJson("/v1/identity");
  session.scopes = {
    admin: role === "admin", book: memberId === undefined, fills: role !== "solver", proposals: role !== "trader",
  };
  for (const element of document.querySelectorAll("[data-scope]")) element.hidden = !session.scopes[element.dataset.scope];
  replaceContent("identity", `${subject} (${role}${session.scopes.book ? "" : ` of member ${memberId}`})`);
  replaceContent("error");
  getElement("sign-in").remove();
  getElement("sign-out").hidden = document.querySelector("main").hidden = false;
  if (session.scopes.book) {
    pollRoute("/metrics", 1000, renderMetrics);
    pollRoute("/v1/activity", 3000, (text) => renderActivity(JSON.parse(text)));
    pollRoute("/v1/fleets", 3000, (text) => renderFleets(JSON.parse(text)));
  }
  if (session.scopes.admin) pollRoute("/v1/cluster", 5000, (text) => renderCluster(JSON.parse(text)));
}

function handleSignInError(error) {
  sessionStorage.removeItem(TOKEN_KEY);
  replaceContent("error", error.message);
}

getElement("lookup").addEventListener("submit", submitLookup);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  signIn().catch(handleSignInError);
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
if (sessionStorage.getItem(TOKEN_KEY)) signIn().catch(handleSignInError);
