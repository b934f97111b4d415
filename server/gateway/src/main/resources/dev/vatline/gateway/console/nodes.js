/** @import {Column} from "./dom.js" */
/** @import {Rated} from "./rates.js" */
import { find, html, row } from "./dom.js";
import { count, time } from "./format.js";
import { commitMicros, sum } from "./rates.js";

const FIRST_ROWS = 20;
const STATES_WORST_FIRST = ["down", "unreachable", "troubled", "draining", "up"];
const NAMES = new Intl.Collator("en", { numeric: true });

/** @type {Rated[]} */
let nodes = [];
let showsAll = false;

/** @type {(read: (node: Rated) => number) => (node: Rated) => number} */
const ifUp = (read) => (node) => (node.vitals ? read(node) : NaN);

/** @type {Column<Rated>} */
const STATE = { title: "State", value: (node) => node.state, style: (node) => node.state };

/** @type {Column<Rated>[]} */
const COLUMNS = [
  { title: "Node", value: (node) => node.name },
  { title: "Region", value: (node) => node.region },
  STATE,
  { title: "Version", value: (node) => node.vitals?.version ?? "–" },
  { title: "Leads", value: ifUp((node) => node.leads), format: count },
  { title: "Replicas", value: ifUp((node) => node.replicas), format: count },
  { title: "Clients", value: ifUp((node) => node.clients), format: count },
  { title: "Connections", value: ifUp((node) => node.connections), format: count },
  { title: "Turns/s", value: (node) => node.rates.turns, format: count },
  { title: "Packets/s", value: (node) => node.rates.packets, format: count },
  { title: "Commit p50", value: (node) => commitMicros(node.rates, 0.5), format: time },
  { title: "Commit p99", value: (node) => commitMicros(node.rates, 0.99), format: time },
  { title: "Vats", value: ifUp((node) => node.tables.vats ?? 0), format: count },
  { title: "Table entries", value: ifUp((node) => sum(Object.values(node.tables))), format: count },
];

let order = STATE;

export function setUpNodes() {
  const titles = COLUMNS.map((column) => {
    const button = html("button", { type: "button" }, column.title);
    button.addEventListener("click", () => {
      order = column;
      draw();
    });
    return html("th", { class: column.format ? "number" : "" }, button);
  });
  find("#nodes thead").append(html("tr", {}, ...titles));
  find("#filter").addEventListener("input", draw);
  find("#all").addEventListener("click", () => {
    showsAll = !showsAll;
    draw();
  });
}

/** @param {Rated[]} latest */
export function showNodes(latest) {
  nodes = latest;
  draw();
}

/** @param {string} text */
export function filterNodes(text) {
  find("#filter").value = text;
  draw();
  find("#nodes").scrollIntoView({ block: "nearest" });
}

/** @type {(first: Rated, second: Rated) => number} */
function compare(first, second) {
  const [one, other] = [order.value(first), order.value(second)];
  if (order === STATE) {
    return STATES_WORST_FIRST.indexOf(first.state) - STATES_WORST_FIRST.indexOf(second.state);
  }
  return order.format ? (Number(other) || 0) - (Number(one) || 0) : NAMES.compare(String(one), String(other));
}

function draw() {
  const wanted = find("#filter").value.trim().toLowerCase();
  const named = nodes.filter((node) => node.name.toLowerCase() === wanted);
  const matching =
    named.length > 0
      ? named
      : nodes.filter((node) =>
          `${node.name} ${node.region} ${node.state} ${node.vitals?.version ?? ""}`.toLowerCase().includes(wanted),
        );
  const shown = matching.sort(compare).slice(0, showsAll ? undefined : FIRST_ROWS);
  find("#nodes tbody").replaceChildren(...shown.map((node) => row(COLUMNS, node)));
  find("#shown").textContent = `${count(shown.length)} of ${count(nodes.length)}`;
  find("#all").hidden = matching.length <= FIRST_ROWS;
  find("#all").textContent = showsAll ? "Show fewer" : "Show all";
  for (const [index, title] of document.querySelectorAll("#nodes th").entries()) {
    title.ariaSort = COLUMNS[index] !== order ? null : order.format ? "descending" : "ascending";
  }
}
