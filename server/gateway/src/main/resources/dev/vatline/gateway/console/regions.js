/** @import {Rated} from "./rates.js" */
import { find, html } from "./dom.js";
import { count, counted, time } from "./format.js";
import { filterNodes } from "./nodes.js";
import { commitMicros, total } from "./rates.js";

const DENSE_NODES = 60;

// The elements outlast a refresh, so that a tooltip or the focus does too.
/** @type {Map<string, HTMLElement>} */
const squares = new Map();
/** @type {Map<string, HTMLElement>} */
const captions = new Map();

/** @param {Rated[]} nodes */
export function showRegions(nodes) {
  const regions = Map.groupBy(nodes, (node) => node.region);
  if (nodes.length !== squares.size || nodes.some((node) => !squares.has(node.name))) {
    squares.clear();
    captions.clear();
    find("#regions").className = nodes.length > DENSE_NODES ? "dense" : "";
    find("#regions").replaceChildren(...[...regions].map(([name, members]) => region(name, members)));
  }
  for (const [name, members] of regions) {
    const rates = total(members);
    const p99 = time(commitMicros(rates, 0.99));
    captions
      .get(name)
      ?.replaceChildren(`${counted(members.length, "node")} · ${count(rates.turns)} turns/s · commit p99 ${p99}`);
  }
  const busiest = Math.max(1, ...nodes.map((node) => node.rates.turns || 0));
  for (const { name, state, rates } of nodes) {
    const square = /** @type {HTMLElement} */ (squares.get(name));
    square.className = state;
    square.title = `${name}: ${state}, ${count(rates.turns)} turns/s`;
    square.style.setProperty("--load", `${Math.round(15 + (85 * (rates.turns || 0)) / busiest)}%`);
  }
}

/**
 * @param {string} name
 * @param {Rated[]} members
 */
function region(name, members) {
  const caption = html("span", { class: "note" });
  captions.set(name, caption);
  const buttons = members.map((node) => {
    // The filter of the nodes' table does the same from the keyboard, without hundreds of stops.
    const square = html("button", { type: "button", tabindex: -1 });
    square.addEventListener("click", () => filterNodes(node.name));
    squares.set(node.name, square);
    return square;
  });
  return html(
    "div",
    { class: "region" },
    html("strong", {}, name),
    caption,
    html("div", { class: "squares" }, ...buttons),
  );
}
