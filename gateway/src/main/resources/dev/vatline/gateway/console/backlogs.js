/** @import {Backlog, Overview} from "./api.js" */
import { find, note, table } from "./dom.js";
import { bytes, counted } from "./format.js";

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
export function showBacklogs({ backlogs, kernels, servingKernels, cutOff }) {
  const stopped = kernels - servingKernels;
  const unknown = `Nothing is known of the backlogs in ${counted(stopped, "kernel")} ${cutOff ? "whose leaders this node cannot reach" : "with no leader, and calls to their vats are piling up"}.`;
  const list = table(
    [
      { title: "From", value: (backlog) => backlog.source || "a vat that has moved or ended" },
      { title: "On", value: (backlog) => backlog.node },
      { title: "To", value: (backlog) => backlog.target },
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
    ...(stopped > 0 ? [note(unknown)] : backlogs.length === 0 ? [note("No connection has a backlog.")] : []),
    ...(backlogs.length > 0 ? [list] : []),
  );
  earlierBytes = new Map(backlogs.map((backlog) => [keyOf(backlog), backlog.bytes]));
}
