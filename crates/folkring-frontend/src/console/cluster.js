// The health in the header, and the cluster map. A large cluster is one cell per machine, grouped by failure domain;
// only unhealthy machines and the selected one list their nodes.

import { renderControls } from "./controls.js";
import { createElement, formatNumber, replaceContent } from "./elements.js";

const MAX_LISTED_MACHINE_COUNT = 8;

let selectedMachineId = null;

function selectClass(machine, nodes = machine.nodes) {
  if (nodes.some((node) => node.is_health_unknown)) return "unknown";
  if (nodes.some((node) => !node.healthy)) return machine.version === undefined ? "failure" : "waiting";
  return nodes.some((node) => node.is_leader) ? "leader" : "";
}

function describeMachine(machine) {
  return `machine ${machine.machine_id} (${machine.host})`;
}

function describeCondition(machine) {
  const { version, cpu_load_percent: cpuLoadPercent, disk_free_bytes: freeBytes } = machine;
  if (version === undefined) return selectClass(machine) === "unknown" ? "unknown without a leader" : "down or unreachable";
  return `running ${version}, CPU ${formatNumber(cpuLoadPercent)}%, ${formatNumber(freeBytes / 2 ** 30)} GiB free`;
}

function createMachineRow(machine) {
  const nodes = machine.nodes.map((node) => {
    const detail = machine.version === undefined || !node.detail ? "" : `– ${node.detail}`;
    const words = [node.role.replace("_", " "), node.shard_id ?? node.stripe_id ?? node.partition_id ?? "", node.is_leader ? "(leader)" : "", detail];
    // Problems name sequencers by their node ids.
    if (node.role === "sequencer") words[1] = `node ${node.node_id}`;
    return createElement("span", { class: `node ${selectClass(machine, [node])}`, title: `node ${node.node_id}` }, words.join(" "));
  });
  const name = createElement("span", {}, describeMachine(machine), createElement("small", {}, describeCondition(machine)));
  return createElement("div", { class: "machine" }, name, createElement("div", {}, ...nodes));
}

function createGrids(status) {
  const createCell = (machine) => createElement("button", {
    class: selectClass(machine),
    title: describeMachine(machine),
    onclick: () => {
      selectedMachineId = machine.machine_id;
      renderCluster(status);
    },
  });
  return [...Map.groupBy(status.machines, (machine) => machine.failure_domain)].flatMap(([domain, machines]) => [
    createElement("small", {}, domain),
    createElement("div", { class: "machines" }, ...machines.map(createCell)),
  ]);
}

function describeLayout(layout) {
  const describeCounts = (stripes, partitions) => stripes || partitions ? `stripes ${stripes}, cache partitions ${partitions}` : "inline";
  const planned = describeCounts(layout.planned_stripe_count, layout.planned_cache_partition_count);
  return `Layout: ${describeCounts(layout.stripe_count, layout.cache_partition_count)}${layout.is_changing ? ` (changing to ${planned})` : ""}`;
}

function describeClusterVersion({ cluster_version: version, finalizing_cluster_version: nextVersion, machines }) {
  const upgradedCount = machines.filter((machine) => machine.max_cluster_version > version).length;
  if (nextVersion) return `Cluster version ${version}, finalizing version ${nextVersion}`;
  return `Cluster version ${version}${upgradedCount ? `, ${upgradedCount} of ${machines.length} machines upgraded, not finalized` : ""}`;
}

export function renderHealth(state, text, problems) {
  replaceContent("health", createElement("span", { class: state }, text));
  replaceContent("problems", ...problems.map((problem) => createElement("li", {}, problem)));
}

export function renderCluster(status) {
  const { state, summary, machines, problems } = status;
  const nodes = machines.flatMap((machine) => machine.nodes);
  const healthyCount = nodes.filter((node) => node.healthy).length;
  const halt = status.controls?.market_halted ? ", market halted" : "";
  renderHealth(state, `${summary}, ${healthyCount} of ${nodes.length} nodes healthy${halt}`, problems);
  renderControls(status.controls);
  const isLarge = machines.length > MAX_LISTED_MACHINE_COUNT;
  const selected = machines.filter((machine) => machine.machine_id === selectedMachineId);
  const unhealthy = ["failure", "waiting"].flatMap((name) => machines.filter((machine) => selectClass(machine) === name));
  const listed = isLarge ? [...new Set([...selected, ...unhealthy])].slice(0, MAX_LISTED_MACHINE_COUNT) : machines;
  const facts = [describeClusterVersion(status), ...(status.layout ? [describeLayout(status.layout)] : [])];
  replaceContent("cluster", createElement("small", {}, facts.join(". ")), ...(isLarge ? createGrids(status) : []), ...listed.map(createMachineRow));
}
