// Looks up an offer, a member or a proposal. The result always belongs to the values in the form.

import { createElement, createNote, createTable, formatNumber, getElement, replaceContent } from "./elements.js";
import { createRing } from "./ring.js";
import { fetchRoute } from "./session.js";

const PAGE_SIZE = 50;
const CONCURRENT_REQUEST_COUNT = 4;

const formatGood = (quantity, good) => `${formatNumber(quantity)} × good ${good}`;

function createOfferTable(offers, emptyText) {
  const describeWant = (want) => `${formatGood(want.limit_receive, want.good)} per ${formatNumber(want.limit_give)}`;
  const formatConstraint = (value) => (value === "0" ? "any" : formatNumber(value));
  const rows = offers.map((offer) => [
    offer.offer_id, offer.version, offer.member_id, offer.give_good, formatNumber(offer.quantity),
    formatNumber(offer.filled_quantity), formatConstraint(offer.lot_size), formatConstraint(offer.minimum_fill),
    offer.wants.map(describeWant).join(" or "), offer.expires_at ?? "", offer.client_reference, offer.status,
  ]);
  const headings = [
    "Offer", "Version", "Member", "Good", "Quantity", "Filled", "Lot size", "Minimum fill", "Wants", "Expires",
    "Reference", "Status",
  ];
  return createTable(headings, rows, emptyText);
}

function createFillTable(fills, emptyText) {
  const rows = fills.map((fill) => [
    fill.revision, fill.committed_at, fill.offer_id, formatGood(fill.give_quantity, fill.give_good),
    fill.proposal_id ? formatGood(fill.receive_quantity, fill.receive_good) : "owner's fill", fill.proposal_id,
    fill.give_to_member_id ?? "", fill.receive_from_member_id ?? "",
  ]);
  return createTable(["Revision", "Time", "Offer", "Gave", "Received", "Proposal", "To", "From"], rows, emptyText);
}

export function createReceiptDetails(receipt) {
  const rows = receipt.fills.map((fill) => [
    fill.member_id, fill.offer_id, fill.version, formatGood(fill.give_quantity, fill.give_good),
    formatGood(fill.receive_quantity, fill.receive_good),
  ]);
  return [
    createElement("h3", {}, `Proposal ${receipt.proposal_id} of ${receipt.solver} cleared at ${receipt.committed_at}`),
    createRing(receipt),
    createTable(["Member", "Offer", "Version", "Gave", "Received"], rows),
  ];
}

// A member's `offers` or `fills`, one page at a time.
async function createListing(memberId, table, title, createPageTable) {
  const element = createElement("div", { id: `member-${table}` });
  const failure = createElement("span", { class: "failure" });
  const pages = [];
  const showPage = async (index) => {
    const pageToken = pages[index - 1]?.next_page_token ?? "";
    const query = new URLSearchParams({ order: "newest", page_size: PAGE_SIZE, page_token: pageToken });
    const page = (pages[index] ??= await fetchRoute(`/v1/members/${memberId}/${table}?${query}`));
    const createButton = (text, targetIndex, isEnabled) => createElement("button", {
      class: text.toLowerCase(),
      onclick: () => showPage(targetIndex).catch((error) => failure.replaceChildren(error.message)),
      ...(isEnabled ? {} : { disabled: "" }),
    }, text);
    const buttons = [createButton("Newer", index - 1, index > 0), createButton("Older", index + 1, page.next_page_token)];
    const controls = pages[0].next_page_token ? [createElement("small", {}, `page ${index + 1}`), ...buttons] : [];
    failure.replaceChildren();
    element.replaceChildren(
      createElement("h3", {}, `${title} of member ${memberId}, newest first`, ...controls, failure),
      createPageTable(page[table], `There are no ${index > 0 ? "older " : ""}${title.toLowerCase()}.`));
  };
  await showPage(0);
  return element;
}

function parseId(kind, text) {
  const id = text.trim();
  if (!/^\d{1,20}$/.test(id) || BigInt(id) >= 2n ** 64n) throw new Error(`“${id}” is no ${kind} id. Enter a whole number.`);
  return id;
}

async function lookUpOffer(_, text) {
  const id = parseId("offer", text);
  const { offers } = await fetchRoute(`/v1/offers?offer_ids=${id}`);
  return [createOfferTable(offers, `Offer ${id} does not exist.`)];
}

async function lookUpMember({ scopes }, text) {
  const id = parseId("member", text);
  const listings = [createListing(id, "offers", "Open offers", createOfferTable)];
  if (scopes.fills) listings.push(createListing(id, "fills", "Fills", createFillTable));
  return Promise.all(listings);
}

// Proposal ids are scoped to their solver, so an admin who names none searches every fleet that has proposed a loop.
async function lookUpProposal({ subject, scopes }, id, namedSolver) {
  const isSearch = scopes.admin && !namedSolver;
  const { fleets } = isSearch ? await fetchRoute("/v1/fleets?whole_cluster=true") : { fleets: [] };
  const fleetSubjects = fleets.filter((fleet) => fleet.proposal_count !== "0").map((fleet) => fleet.subject);
  const solvers = [...new Set([namedSolver || subject, ...fleetSubjects])];
  const fetchDetails = (solver) =>
    fetchRoute(`/v1/proposals/${encodeURIComponent(id)}?${new URLSearchParams({ solver })}`).then(
      (result) => (result.receipt ? createReceiptDetails(result.receipt) : []),
      (error) => (error.reason === "NOT_FOUND" ? [] : Promise.reject(error)));
  const nodes = [];
  for (let index = 0; index < solvers.length; index += CONCURRENT_REQUEST_COUNT) {
    nodes.push(...(await Promise.all(solvers.slice(index, index + CONCURRENT_REQUEST_COUNT).map(fetchDetails))).flat());
  }
  if (nodes.length > 0) return nodes;
  const finding = isSearch ? "No fleet in the statistics has cleared" : `Solver ${solvers[0]} has not cleared`;
  const advice = scopes.admin ? "enter the name of the one that submitted it" : "only an admin can look up another's";
  return [createNote(`${finding} a proposal with this id. Each solver has its own ids: ${advice}.`)];
}

export function enableLookup(user) {
  const lookups = { offer: lookUpOffer, member: lookUpMember, proposal: lookUpProposal };
  getElement("lookup").addEventListener("input", () => replaceContent("lookup-result"));
  getElement("lookup").addEventListener("submit", async (event) => {
    event.preventDefault();
    const [kind, id, solver] = ["kind", "id", "solver"].map((name) => getElement(`lookup-${name}`).value);
    // Any later input or look-up detaches the placeholder, and replacing a detached element has no effect.
    const placeholder = createNote("Looking up…");
    getElement("lookup-result").replaceChildren(placeholder);
    const nodes = await lookups[kind](user, id, solver)
      .catch((error) => [createElement("p", { class: "failure" }, error.message)]);
    placeholder.replaceWith(...nodes);
    getElement("lookup").scrollIntoView();
  });
}

export function createOfferLink(offerId) {
  const onclick = () => {
    getElement("lookup-kind").value = "offer";
    getElement("lookup-id").value = offerId;
    getElement("lookup").requestSubmit();
  };
  return createElement("button", { onclick }, offerId);
}
