import { find, html, note, table } from "./dom.js";
import { load } from "./fetched.js";
import { bytes, count, time } from "./format.js";

/** @typedef {{promise: string, ageMillis: number, queuedBytes: number, waitsFor: string, holder: string | null}} Old */
/** @typedef {{id: string, timeMillis: number, vat: string, origin: string, type: string, message: string, waiting: number}} Parked */
/** @typedef {{promises: Old[], hasMore: boolean, parked: {oldest: Parked[], total: number}, silentKernels: number[]}} Found */
/** @typedef {{depth: number, text: string, waitedMillis: number | null}} Wait */
/** @typedef {{promise: string, state: keyof typeof STATES, waits: Wait[], silentKernels: number[]}} Explanation */

const DEEPEST_INDENT = 16;
const STATES = {
  WAITING: "is waiting:",
  SETTLED: "has settled.",
  GONE: "is in no kernel: it has settled and retired, or was let go, or never existed.",
  UNKNOWN: "is in none of the kernels that answer.",
};

export function setUpWaiting() {
  find("#search").addEventListener("click", () => load("#waiting", "waiting", list));
  find("#why").addEventListener("submit", (event) => {
    event.preventDefault();
    explain(find("#promise").value.trim());
  });
}

/** @param {string} promise */
function explain(promise) {
  return load("#explanation", `why?promise=${encodeURIComponent(promise)}`, tell);
}

/** @param {number[]} kernels */
function silence(kernels) {
  return kernels.length === 0 ? [] : [note(`This is incomplete. Kernels that did not answer: ${kernels.join(", ")}.`)];
}

function offerMore() {
  const button = html("button", { type: "button" }, "Show younger promises too");
  button.addEventListener("click", () =>
    load("#waiting", "waiting?more=true", (/** @type {Found} */ found) =>
      list(found, note("There are younger promises too. `vatline promises --limit` lists up to 10,000.")),
    ),
  );
  return button;
}

/**
 * @param {Found} found
 * @param {Element} ifMore What follows a list that lacks some promises.
 */
function list({ promises, hasMore, parked, silentKernels }, ifMore = offerMore()) {
  const oldest = table(
    [
      { title: "Promise", value: (old) => old.promise },
      { title: "Age", value: (old) => old.ageMillis * 1000, format: time },
      { title: "Queued", value: (old) => old.queuedBytes, format: bytes },
      { title: "Waits for", value: (old) => old.waitsFor },
      { title: "A holder", value: (old) => old.holder ?? "" },
    ],
    promises,
  );
  for (const cell of oldest.querySelectorAll("td:first-child")) {
    const button = html("button", { type: "button" }, String(cell.textContent));
    button.addEventListener("click", () => explain(String(button.textContent)));
    cell.replaceChildren(button);
  }
  const turns = table(
    [
      { title: "Parked turn", value: (turn) => turn.id },
      { title: "Since", value: (turn) => new Date(turn.timeMillis).toLocaleString() },
      { title: "Vat", value: (turn) => turn.vat },
      { title: "Behind it", value: (turn) => turn.waiting, format: count },
      { title: "Origin", value: (turn) => turn.origin },
      { title: "Error", value: (turn) => `${turn.type}: ${turn.message}`, style: () => "failed" },
    ],
    parked.oldest,
  );
  const where = silentKernels.length === 0 ? "" : " in the kernels that answered";
  return [
    ...silence(silentKernels),
    promises.length === 0 ? note(`No promise is waiting${where}.`) : oldest,
    ...(hasMore ? [ifMore] : []),
    note(parked.total === 0 ? `No turn is parked${where}.` : `Parked turns${where}: ${count(parked.total)}.`),
    ...(parked.total === 0 ? [] : [turns]),
  ];
}

/** @param {Explanation} why */
function tell({ promise, state, waits, silentKernels }) {
  const lines = waits.map(
    ({ depth, text, waitedMillis }) =>
      `${"  ".repeat(Math.min(depth, DEEPEST_INDENT))}- ${text}${waitedMillis === null ? "" : ` [${time(waitedMillis * 1000)}]`}`,
  );
  return [html("pre", {}, [`${promise} ${STATES[state]}`, ...lines].join("\n")), ...silence(silentKernels)];
}
