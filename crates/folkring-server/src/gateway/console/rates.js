// Derives rates and latency quantiles from successive scrapes of the gateway's metrics.

import { createElement, createTable, formatNumber, replaceContent } from "./elements.js";

const HISTORY_LENGTH = 60;
const WINDOW_SCRAPE_COUNT = 4;

const scrapes = [];
const tiles = [
  { title: "Loops cleared / s", scope: "cluster", compute: () => computeRate("loops_total") },
  { title: "Transactions / s", scope: "cluster", compute: () => computeRate("transactions_total") },
  { title: "Proposals / s", scope: "this gateway", compute: () => computeRate("writes_total", { operation: "propose" }) },
  { title: "Clearing p50, ms", scope: "this gateway", compute: () => computeLatencyMs(0.5) },
  { title: "Clearing p99, ms", scope: "this gateway", compute: () => computeLatencyMs(0.99) },
  { title: "Feed streams", scope: "this gateway", compute: () => sumSamples(scrapes.at(-1), "feed_streams") },
].map((tile) => ({ ...tile, history: [] }));

function parseSamples(text) {
  return [...text.matchAll(/^folkring_(\w+)(?:\{(.*)\})? (\S+)$/gm)].map(([, name, labels = "", value]) => ({
    name,
    labels: Object.fromEntries([...labels.matchAll(/(\w+)="((?:[^"\\]|\\.)*)"/g)].map((match) => match.slice(1))),
    value: Number(value),
  }));
}

function selectSamples(scrape, name, labels = {}) {
  const hasLabels = (sample) => Object.entries(labels).every(([key, value]) => sample.labels[key] === value);
  return scrape.samples.filter((sample) => sample.name === name && hasLabels(sample));
}

function sumSamples(scrape, name, labels) {
  return selectSamples(scrape, name, labels).reduce((sum, sample) => sum + sample.value, 0);
}

function computeRate(name, labels) {
  const [oldest, newest] = [scrapes[0], scrapes.at(-1)];
  const increase = sumSamples(newest, name, labels) - sumSamples(oldest, name, labels);
  return Math.max(increase, 0) / (newest.timeS - oldest.timeS);
}

// Interpolates within a histogram bucket, as Prometheus does.
function computeLatencyMs(quantile) {
  const name = "write_duration_seconds_bucket";
  const buckets = selectSamples(scrapes.at(-1), name, { operation: "propose", outcome: "COMMITTED" })
    .map(({ labels }) => ({ bound: Number(labels.le), rate: computeRate(name, labels) }));
  const rank = quantile * buckets.at(-1)?.rate;
  if (!(rank > 0)) return NaN;
  const index = buckets.findIndex((bucket) => bucket.rate >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, rate: 0 }, buckets[index]];
  const width = Number.isFinite(upper.bound) ? upper.bound - lower.bound : 0;
  return 1000 * (lower.bound + (width * (rank - lower.rate)) / (upper.rate - lower.rate));
}

function createTile({ title, scope, compute, history }) {
  const value = compute();
  if (scrapes.length > 1) history.push(value || 0);
  history.splice(0, history.length - HISTORY_LENGTH);
  const maximum = Math.max(...history) || 1;
  const points = history.map((sample, index) => `${index},${19 - (18 * sample) / maximum}`).join(" ");
  const chart = createElement("svg", { viewBox: `0 0 ${HISTORY_LENGTH - 1} 20`, preserveAspectRatio: "none" },
    createElement("polyline", { points }));
  return createElement("section", {}, createElement("h2", {}, title),
    createElement("strong", {}, formatNumber(value)), createElement("small", {}, scope), chart);
}

export function renderMetrics(text) {
  const scrape = { timeS: performance.now() / 1000, samples: parseSamples(text) };
  scrapes.push(scrape);
  scrapes.splice(0, scrapes.length - WINDOW_SCRAPE_COUNT);
  replaceContent("revision", `revision ${formatNumber(sumSamples(scrape, "revision"))}`);
  replaceContent("rates", ...tiles.map(createTile));
  const reasons = new Set(selectSamples(scrape, "writes_total").map((sample) => sample.labels.reason));
  const rows = [...reasons]
    .filter((reason) => reason !== "")
    .map((reason) => [reason, computeRate("writes_total", { reason }), sumSamples(scrape, "writes_total", { reason })])
    .sort((left, right) => right[2] - left[2])
    .map(([reason, ...numbers]) => [reason, ...numbers.map(formatNumber)]);
  replaceContent("reasons", createTable(["Reason", "Per second", "Total"], rows));
}
