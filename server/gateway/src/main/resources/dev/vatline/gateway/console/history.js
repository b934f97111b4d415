import { find, note, table } from "./dom.js";
import { load } from "./fetched.js";

/**
 * @typedef {object} Turn
 * @property {string} time
 * @property {string} vat
 * @property {string} method
 * @property {string | null} arguments
 * @property {"RETURNED" | "WENT_ON" | "FAILED"} ending
 * @property {string} result
 * @property {string | null} holder
 * @property {boolean} isDirect
 * @property {string} program
 * @property {string} version
 */

export function setUpHistory() {
  find("#story").addEventListener("submit", (event) => {
    event.preventDefault();
    load("#history", `history?key=${encodeURIComponent(find("#story-key").value.trim())}`, tell);
  });
}

/** @param {Turn} turn */
function caller({ holder, isDirect }) {
  return holder === null ? "unknown" : `${isDirect ? "" : "for "}${holder}`;
}

/** @param {Turn} turn */
function outcome({ ending, result }) {
  return { RETURNED: result, WENT_ON: "goes on", FAILED: `failed: ${result}` }[ending];
}

/** @param {{turns: Turn[], hasMore: boolean, mayLackTurns: boolean}} story */
function tell({ turns, hasMore, mayLackTurns }) {
  const loss = "A kernel was abandoned, so any turns from before that may be missing.";
  return mayLackTurns ? [note(loss), ...list(turns, hasMore)] : list(turns, hasMore);
}

/**
 * @param {Turn[]} turns
 * @param {boolean} hasMore
 */
function list(turns, hasMore) {
  if (turns.length === 0) {
    return [note("Nothing is recorded under this key.")];
  }
  const told = table(
    [
      { title: "Time", value: (turn) => turn.time },
      { title: "Caller", value: caller },
      { title: "Vat", value: (turn) => turn.vat },
      { title: "Method", value: (turn) => turn.method },
      { title: "Arguments", value: (turn) => turn.arguments ?? "too large" },
      { title: "Outcome", value: outcome },
      { title: "Program", value: (turn) => `${turn.program} ${turn.version.slice(0, 12)}` },
    ],
    turns,
  );
  return hasMore ? [told, note("There are later turns too. `vatline history` shows them all.")] : [told];
}
