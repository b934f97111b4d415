/** @import {Backlog, Overview} from "./api.js" */
import { find, table } from "./dom.js";
import { bytes } from "./format.js";
import { noteUnheard } from "./unheard.js";

/** @type {Map<string, number>} */
let earlierBytes = new Map();

/** @param {Backlog} backlog */
const keyOf = ({ source, node, target }) => JSON.stringify([source, node, target]);

/** @param {Backlog} backlog */
function trend(backlog) {
  const before = earlierBytes.get(keyOf(backlog));
  if (before === undefined) {
    return "new";
  }
  return backlog.bytes === before ? "not moving" : backlog.bytes > before ? "growing" : "shrinking";
}

/** @param {Overview} overview */
export function showBacklogs(overview) {
  const { backlogs } = overview;
  const list = table(
    [
      { title: "From", value: (backlog) => backlog.source || "a vat that has moved or ended" },
      { title: "On", value: (backlog) => backlog.node },
      { title: "First hop", value: (backlog) => backlog.target },
      { title: "Calls seen in", value: (backlog) => backlog.sites.join(", ") },
      { title: "Undelivered", value: (backlog) => backlog.bytes, format: bytes },
      {
        title: "State",
        value: (backlog) => [backlog.state, trend(backlog)].filter(Boolean).join(", "),
        style: (backlog) => backlog.state,
      },
    ],
    backlogs,
  );
  find("#backlogs").replaceChildren(
    ...noteUnheard(overview, "the backlogs", backlogs.length === 0 ? "No connection has a backlog." : ""),
    ...(backlogs.length > 0 ? [list] : []),
  );
  earlierBytes = new Map(backlogs.map((backlog) => [keyOf(backlog), backlog.bytes]));
}
