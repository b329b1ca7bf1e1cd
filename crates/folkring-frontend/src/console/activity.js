// The latest loops and the hot offers.

import { createElement, createNote, createTable, formatNumber, getElement, replaceContent } from "./elements.js";
import { createOfferLink, createReceiptDetails } from "./lookup.js";
import { createRing } from "./ring.js";

const SHOWN_LOOP_COUNT = 4;

let shownReceipts = [];
let isPaused = false;

function openReceipt(receipt) {
  replaceContent("receipt", ...createReceiptDetails(receipt));
  getElement("receipt").parentElement.showModal();
}

export function renderActivity({ recent_loops: receipts, hot_offers: offers }) {
  if (!isPaused) shownReceipts = receipts.slice(0, SHOWN_LOOP_COUNT);
  const rings = shownReceipts.map((receipt) =>
    createElement("button", { title: "Open the receipt", onclick: () => openReceipt(receipt) }, createRing(receipt)));
  replaceContent("loops", ...(rings.length > 0 ? rings : [createNote("No recent loop is known.")]));
  const rows = offers.map((offer) => [createOfferLink(offer.offer_id), formatNumber(offer.change_count)]);
  replaceContent("hot-offers", createTable(["Offer", "Changes"], rows, "No offer has changed since this gateway started."));
}

getElement("pause").addEventListener("click", () => {
  isPaused = !isPaused;
  replaceContent("pause", isPaused ? "Resume" : "Pause");
});
