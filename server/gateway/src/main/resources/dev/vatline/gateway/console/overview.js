/** @import {Overview} from "./api.js" */
/** @import {Rated, Rates} from "./rates.js" */
import { showBacklogs } from "./backlogs.js";
import { find, html, svg, table } from "./dom.js";
import { count, counted, time } from "./format.js";
import { showLoad } from "./load.js";
import { commitMicros, sum, total } from "./rates.js";
import { noteUnheard } from "./unheard.js";

const HISTORY_READINGS = 90;

/** @type {Rates[]} */
const history = [];

/**
 * @param {Overview} overview
 * @param {Rated[]} nodes
 */
export function showOverview(overview, nodes) {
  document.title = `${overview.cluster} · Vatline`;
  find("#cluster").textContent = overview.cluster;
  showHealth(overview);
  const unheard = noteUnheard(overview, "the work");
  find("#partial-rates").replaceChildren(...unheard);
  find("#partial-rates").hidden = unheard.length === 0;
  showTiles(overview.servingKernels === 0 ? total([]) : total(nodes));
  showBacklogs(overview);
  showTables(overview, nodes);
  showLoad(overview);
}

/** @param {Overview} overview */
function showHealth({ nodes, kernels, servingKernels, problems, problemCount, notices, cutOff: isCutOff }) {
  const answering = nodes.filter((node) => node.vitals !== null).length;
  const verdict = find("#verdict");
  verdict.className = servingKernels < kernels ? "down" : problemCount + notices.length > 0 ? "troubled" : "good";
  const text = isCutOff
    ? `This node reaches only ${count(answering)} of ${counted(nodes.length, "node")}, so the rest is unknown`
    : `${count(answering)} of ${counted(nodes.length, "node")} up, ${count(servingKernels)} of ${counted(kernels, "kernel")} serving`;
  if (verdict.textContent !== text) {
    verdict.textContent = text;
  }
  const more = problemCount > problems.length ? [`and ${count(problemCount - problems.length)} more`] : [];
  find("#problems").hidden = problemCount + notices.length === 0;
  find("#problems ul").replaceChildren(...[...problems, ...more].map((problem) => html("li", {}, problem)));
  find("#notices").replaceChildren(
    ...notices.map((notice) => html("p", {}, `${notice[0].toUpperCase()}${notice.slice(1)}.`)),
  );
}

/** @param {Rates} latest */
function showTiles(latest) {
  history.push(latest);
  history.splice(0, history.length - HISTORY_READINGS);
  /** @type {(title: string, format: (value: number) => string, read: (rates: Rates) => number) => HTMLElement} */
  const tile = (title, format, read) =>
    html(
      "div",
      { class: "tile" },
      html("span", { class: "note" }, title),
      html("strong", {}, format(read(latest))),
      sparkline(history.map(read)),
    );
  find("#tiles").replaceChildren(
    tile("Turns a second", count, (rates) => rates.turns),
    tile("Client requests a second", count, (rates) => rates.requests),
    tile("Failed turns a second", count, (rates) => rates.failedTurns),
    tile("Packets a second", count, (rates) => rates.packets),
    tile("Commit, median", time, (rates) => commitMicros(rates, 0.5)),
    tile("Commit, 99th percentile", time, (rates) => commitMicros(rates, 0.99)),
  );
}

/** @param {number[]} values */
function sparkline(values) {
  const known = values.filter(Number.isFinite);
  const highest = Math.max(...known, Number.MIN_VALUE);
  const points = known.map((value, index) => `${index},${19 - 18 * (value / highest)}`).join(" ");
  const viewBox = `0 0 ${Math.max(1, known.length - 1)} 20`;
  return svg("svg", { viewBox, preserveAspectRatio: "none", "aria-hidden": "true" }, svg("polyline", { points }));
}

/**
 * @param {Overview} overview
 * @param {Rated[]} nodes
 */
function showTables(overview, nodes) {
  const names = [...new Set(nodes.flatMap((node) => Object.keys(node.tables)))];
  const sizes = names.map((name) => {
    const each = nodes.map((node) => node.tables[name] ?? 0);
    const most = Math.max(...each);
    return { name, entries: sum(each), most, node: most > 0 ? nodes[each.indexOf(most)].name : "" };
  });
  find("#tables").replaceChildren(
    ...noteUnheard(overview, "the tables"),
    table(
      [
        { title: "Table", value: (size) => size.name.replaceAll("_", " ") },
        { title: "Entries", value: (size) => size.entries, format: count },
        { title: "Most", value: (size) => size.most, format: count },
        { title: "On", value: (size) => size.node },
      ],
      sizes,
    ),
  );
}
