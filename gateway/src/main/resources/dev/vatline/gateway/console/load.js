/** @import {Overview} from "./api.js" */
import { find, note, table } from "./dom.js";
import { count } from "./format.js";

/** @param {Overview} overview */
export function showLoad(overview) {
  const { byTime, byCalls, moves } = overview.load;
  find("#ranking").onchange = () => showLoad(overview);
  find("#busiest").replaceChildren(
    byTime.length === 0
      ? note("No vat has had work in the last few seconds.")
      : table(
          [
            { title: "Vat or client", value: (vat) => vat.name },
            { title: "On", value: (vat) => vat.node },
            { title: "Kernel", value: (vat) => vat.kernel, format: String },
            { title: "Calls/s", value: (vat) => vat.callsPerSecond, format: count },
            { title: "Of a core", value: (vat) => vat.cores, format: (cores) => `${(100 * cores).toFixed(1)}%` },
          ],
          find("#ranking").value === "byCalls" ? byCalls : byTime,
        ),
  );
  find("#moves").replaceChildren(
    moves.length === 0
      ? note("Nothing has moved.")
      : table(
          [
            { title: "At", value: (move) => new Date(move.atMillis).toLocaleString() },
            { title: "What", value: (move) => move.what },
            { title: "From", value: (move) => move.from },
            { title: "To", value: (move) => move.to },
            { title: "Because", value: (move) => move.reason },
          ],
          moves,
        ),
  );
}
