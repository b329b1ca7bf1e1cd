// Looks up an offer, a member or a proposal. Each function returns the nodes that show the result.

import { createElement, createNote, createTable, formatNumber } from "./elements.js";
import { createRing } from "./ring.js";

const PAGE_SIZE = 50;

function createOfferTable(offers) {
  const describeWant = (want) => `${want.limit_receive} × good ${want.good} per ${want.limit_give}`;
  const rows = offers.map((offer) => [
    offer.offer_id, offer.version, offer.member_id, offer.give_good, formatNumber(offer.quantity),
    formatNumber(offer.filled_quantity), offer.wants.map(describeWant).join(" or "), offer.expires_at ?? "",
    offer.client_reference, offer.status,
  ]);
  const headings = ["Offer", "Version", "Member", "Good", "Quantity", "Filled", "Wants", "Expires", "Reference", "Status"];
  return createTable(headings, rows);
}

function createFillTable(fills) {
  const rows = fills.map((fill) => [
    fill.revision, fill.committed_at, fill.offer_id, `${fill.give_quantity} × good ${fill.give_good}`,
    fill.proposal_id ? `${fill.receive_quantity} × good ${fill.receive_good}` : "owner's fill", fill.proposal_id,
  ]);
  return createTable(["Revision", "Time", "Offer", "Gave", "Received", "Proposal"], rows);
}

function createListing(title, table, page) {
  const note = page.next_page_token ? [createNote(`Only the first ${PAGE_SIZE} are shown.`)] : [];
  return [createElement("h3", {}, title), table, ...note];
}

async function lookUpOffer(session, id) {
  const { offers } = await session.fetchJson(`/v1/offers?offer_ids=${encodeURIComponent(id)}`);
  return [offers.length > 0 ? createOfferTable(offers) : createNote(`Offer ${id} does not exist.`)];
}

async function lookUpMember(session, id) {
  const fetchPage = (table) => session.fetchJson(`/v1/members/${encodeURIComponent(id)}/${table}?page_size=${PAGE_SIZE}`);
  const offerPage = await fetchPage("offers");
  const nodes = createListing("Open offers", createOfferTable(offerPage.offers), offerPage);
  if (!session.scopes.fills) return nodes;
  const fillPage = await fetchPage("fills");
  return [...nodes, ...createListing("Fills", createFillTable(fillPage.fills), fillPage)];
}

async function lookUpProposal(session, id, solver) {
  const result = await session.fetchJson(`/v1/proposals/${encodeURIComponent(id)}?solver=${encodeURIComponent(solver)}`);
  return [createNote(`${result.outcome} at ${result.receipt.committed_at}`), createRing(result.receipt)];
}

export const lookups = { offer: lookUpOffer, member: lookUpMember, proposal: lookUpProposal };
