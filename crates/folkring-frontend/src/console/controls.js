// The halt, the suspended members and the quotas, and the traders that have written most.

import { createTable, formatNumber, replaceContent } from "./elements.js";

const MAX_LISTED_TRADER_COUNT = 20;

function formatList(entries, count) {
  const omittedCount = count - entries.length;
  return entries.join(", ") + (omittedCount > 0 ? ` and ${formatNumber(omittedCount)} more` : "") || "none";
}

// `controls` is absent while no leader confirms the token.
export function renderControls(controls) {
  const formatRate = ([subject, rate]) => `${subject}: ${rate === 0 ? "paused" : formatNumber(rate)}`;
  const rows = controls && [
    ["Market", controls.market_halted ? "halted" : "open"],
    ["Suspended members", formatList(controls.suspended_member_ids, controls.suspended_member_count)],
    ["Writes / s", formatList(Object.entries(controls.writes_per_s).map(formatRate), controls.limited_subject_count)],
    ["Open offers per member", controls.open_offers_per_member?.toLocaleString("en-US") ?? "unlimited"],
  ];
  replaceContent("controls", createTable(["Control", "State"], rows ?? [], "Unknown without a leader."));
}

export function renderTraders(traders) {
  const rows = traders
    .sort((left, right) => right.write_count - left.write_count)
    .slice(0, MAX_LISTED_TRADER_COUNT)
    .map((trader) => [
      trader.subject, ...[trader.write_count, trader.committed_count, trader.reason_counts.QUOTA_EXCEEDED ?? "0"].map(formatNumber),
    ]);
  replaceContent("traders", createTable(["Trader", "Writes", "Committed", "Over quota"], rows, "No trader has written."));
}
