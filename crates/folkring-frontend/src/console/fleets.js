// Proposals, latencies and rejections over all gateways. A solver receives only its own fleet.

import { renderTraders } from "./controls.js";
import { createTable, formatNumber, replaceContent } from "./elements.js";
import { CounterWindow, renderTile } from "./rates.js";

// A large cluster collects its gateways' counters only every few seconds.
const WINDOW_S = 20;

const [countWindow, latencyWindow] = [new CounterWindow(WINDOW_S), new CounterWindow(WINDOW_S)];
const reasonWindows = new Map();

// Interpolates within a histogram bucket, as Prometheus does.
function computeLatencyMs(boundsS, bucketRates, quantile) {
  let rank = quantile * bucketRates.reduce((sum, rate) => sum + rate, 0);
  for (const [index, rate] of bucketRates.entries()) {
    if (rate > 0 && rank <= rate) {
      const lowerS = boundsS[index - 1] ?? 0;
      return 1000 * (lowerS + (((boundsS[index] ?? lowerS) - lowerS) * rank) / rate);
    }
    rank -= rate;
  }
  return NaN;
}

export function renderFleets({ fleets, traders, latency_bounds_s: boundsS }) {
  renderTraders(traders);
  const sumFleets = (getValue) => fleets.reduce((sum, fleet) => sum + Number(getValue(fleet) ?? 0), 0);
  const [proposalRate, clearedRate] =
    countWindow.addSample([sumFleets((fleet) => fleet.proposal_count), sumFleets((fleet) => fleet.cleared_count)]);
  const bucketRates = latencyWindow.addSample(
    [...boundsS, Infinity].map((_, index) => sumFleets((fleet) => fleet.latency_counts[index])));
  renderTile("own-loop-rate", clearedRate);
  renderTile("proposal-rate", proposalRate);
  renderTile("p50", computeLatencyMs(boundsS, bucketRates, 0.5));
  renderTile("p99", computeLatencyMs(boundsS, bucketRates, 0.99));
  renderTile("feed-streams", sumFleets((fleet) => fleet.feed_stream_count));

  const reasonRows = [...new Set(fleets.flatMap((fleet) => Object.keys(fleet.reason_counts)))]
    .map((reason) => ({ reason, count: sumFleets((fleet) => fleet.reason_counts[reason]) }))
    .sort((left, right) => right.count - left.count)
    .map(({ reason, count }) => {
      if (!reasonWindows.has(reason)) reasonWindows.set(reason, new CounterWindow(WINDOW_S));
      return [reason, formatNumber(reasonWindows.get(reason).addSample([count])[0]), formatNumber(count)];
    });
  replaceContent("reasons", createTable(["Reason", "Per second", "Total"], reasonRows, "No proposal has failed."));

  const fleetRows = fleets
    .sort((left, right) => right.cleared_count - left.cleared_count)
    .map((fleet) => [
      fleet.subject, formatNumber(fleet.cleared_count), `${formatNumber(100 * fleet.win_rate)}%`,
      formatNumber(fleet.feed_lag_revisions),
    ]);
  replaceContent("fleets", createTable(["Fleet", "Cleared", "Win rate", "Lag"], fleetRows, "No fleet has proposed a loop."));
}
