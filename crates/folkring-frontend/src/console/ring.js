// Draws a receipt as a ring: a circle per member, and an arrow per leg with its quantity and good. Long numbers
// are abbreviated; the receipt's table has them in full.

import { createElement, formatNumber } from "./elements.js";

const RING_RADIUS = 80;
const MEMBER_RADIUS = 23;
// The angle between a member's center and the end of an arrow.
const ARROW_MARGIN = (MEMBER_RADIUS + 2) / RING_RADIUS;
const MAX_LABEL_LENGTH = 7;

function abbreviateId(id) {
  return id.length > MAX_LABEL_LENGTH ? `…${id.slice(2 - MAX_LABEL_LENGTH)}` : id;
}

function abbreviateQuantity(quantity) {
  if (quantity.length < MAX_LABEL_LENGTH) return formatNumber(quantity);
  const notation = quantity.length > 15 ? "scientific" : "compact";
  return `≈${BigInt(quantity).toLocaleString("en-US", { notation, maximumSignificantDigits: 3 })}`;
}

function computePoint(angle, radius = RING_RADIUS) {
  return [radius * Math.sin(angle), -radius * Math.cos(angle)];
}

function createLegShapes(fill, angle, nextAngle) {
  const [x, y] = computePoint(angle);
  const endAngle = nextAngle - ARROW_MARGIN;
  const [start, end] = [computePoint(angle + ARROW_MARGIN), computePoint(endAngle)];
  const middleAngle = (angle + nextAngle) / 2;
  const [labelX, labelY] = computePoint(middleAngle, RING_RADIUS + 16);
  // A label extends away from the ring.
  const anchor = Math.abs(labelX) < 1 ? "middle" : labelX > 0 ? "start" : "end";
  const memberId = fill.member_id;
  return [
    createElement("path", { d: `M${start} A${RING_RADIUS},${RING_RADIUS} 0 0 1 ${end}` }),
    createElement("path", { d: "M-5,-4 0,0 -5,4", transform: `translate(${end}) rotate(${(endAngle * 180) / Math.PI})` }),
    createElement("circle", { cx: x, cy: y, r: MEMBER_RADIUS }),
    createElement("text", { x, y, "text-anchor": "middle" }, abbreviateId(memberId),
      createElement("title", {}, `member ${memberId}, offer ${fill.offer_id}`)),
    ...[`${abbreviateQuantity(fill.give_quantity)} ×`, `good ${abbreviateId(String(fill.give_good))}`].map((line, index) =>
      createElement("text", { x: labelX, y: labelY + 13 * (index - 0.5 - Math.cos(middleAngle)), "text-anchor": anchor }, line)),
  ];
}

export function createRing(receipt) {
  const step = (2 * Math.PI) / receipt.fills.length;
  const shapes = receipt.fills.flatMap((fill, index) => createLegShapes(fill, index * step, (index + 1) * step));
  return createElement("figure", {},
    createElement("svg", { viewBox: "-170 -118 340 244", role: "img" }, ...shapes),
    createElement("figcaption", {}, `revision ${formatNumber(receipt.revision)} by ${receipt.solver}`));
}
