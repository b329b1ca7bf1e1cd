// Turns successive readings of counters into rates, and draws each rate's recent history.

import { createElement, formatNumber, replaceContent } from "./elements.js";

const HISTORY_LENGTH = 60;

const histories = new Map();

export class CounterWindow {
  #samples = [];
  #durationS;

  constructor(durationS) {
    this.#durationS = durationS;
  }

  // Returns each counter's increase per second, which is NaN until there are two samples.
  addSample(counters) {
    const timeS = performance.now() / 1000;
    // A counter that has decreased was reset.
    const isUsable = (sample) =>
      timeS - sample.timeS <= this.#durationS && sample.counters.every((value, index) => value <= counters[index]);
    this.#samples = [...this.#samples.filter(isUsable), { timeS, counters }];
    const [oldest] = this.#samples;
    return counters.map((value, index) => (value - oldest.counters[index]) / (timeS - oldest.timeS));
  }
}

export function renderTile(id, value) {
  const history = [...(histories.get(id) ?? []), value].slice(-HISTORY_LENGTH);
  histories.set(id, history);
  const maximum = Math.max(0, ...history.filter(Number.isFinite)) || 1;
  const commands = history.map((sample, index) => {
    const command = Number.isFinite(history[index - 1]) ? "L" : "M";
    return Number.isFinite(sample) ? `${command}${index},${19 - (18 * sample) / maximum}` : "";
  });
  const chart = createElement("svg", { viewBox: `0 0 ${HISTORY_LENGTH - 1} 20`, preserveAspectRatio: "none" },
    createElement("path", { d: commands.join("") }));
  replaceContent(id, createElement("strong", {}, formatNumber(value)), chart);
}

const logWindow = new CounterWindow(5);

export function renderMetrics(text) {
  const readMetric = (name) => text.match(new RegExp(`^folkring_${name} (\\d+)$`, "m"))?.[1];
  if (readMetric("revision") === undefined) throw new Error("The gateway reaches no leader.");
  replaceContent("revision", `revision ${formatNumber(readMetric("revision"))}`);
  const [loopRate, transactionRate] = logWindow.addSample(["loops_total", "transactions_total"].map(readMetric).map(Number));
  renderTile("loop-rate", loopRate);
  renderTile("transaction-rate", transactionRate);
}
