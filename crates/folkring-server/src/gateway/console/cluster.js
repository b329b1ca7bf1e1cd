// The cluster map. A large cluster is one cell per machine, grouped by failure domain; only unhealthy machines
// and the selected one list their nodes.

import { createElement, replaceContent } from "./elements.js";

const MAX_LISTED_MACHINE_COUNT = 8;

let selectedMachineId = null;

function selectClass(nodes) {
  if (nodes.some((node) => !node.healthy)) return "failure";
  return nodes.some((node) => node.is_leader) ? "leader" : "";
}

function describeMachine(machine) {
  return `machine ${machine.machine_id} (${machine.host})`;
}

function createMachineRow(machine) {
  const nodes = machine.nodes.map((node) => {
    const words = [node.role, node.shard_id ?? "", node.is_leader ? "(leader)" : "", node.detail];
    return createElement("span", { class: `node ${selectClass([node])}` }, words.join(" "));
  });
  return createElement("div", { class: "machine" }, createElement("span", {}, describeMachine(machine)), ...nodes);
}

function createGrids(status) {
  const createCell = (machine) => createElement("button", {
    class: selectClass(machine.nodes),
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

export function renderCluster(status) {
  const { machines, problems } = status;
  const nodes = machines.flatMap((machine) => machine.nodes);
  const healthyCount = nodes.filter((node) => node.healthy).length;
  replaceContent("cluster-summary", `${machines.length} machines, ${healthyCount} of ${nodes.length} nodes healthy`);
  const isLarge = machines.length > MAX_LISTED_MACHINE_COUNT;
  const selected = machines.filter((machine) => machine.machine_id === selectedMachineId);
  const unhealthy = machines.filter((machine) => selectClass(machine.nodes) === "failure");
  const listed = isLarge ? [...new Set([...selected, ...unhealthy])].slice(0, MAX_LISTED_MACHINE_COUNT) : machines;
  replaceContent("cluster", ...problems.map((problem) => createElement("p", { class: "failure" }, problem)),
    ...(isLarge ? createGrids(status) : []), ...listed.map(createMachineRow));
}
