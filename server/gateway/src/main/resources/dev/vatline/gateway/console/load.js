/** @import {Overview} from "./api.js" */
import { find, note, table } from "./dom.js";
import { count } from "./format.js";
import { noteUnheard } from "./unheard.js";

/** @param {Overview} overview */
export function showLoad(overview) {
  const { byTime, byCalls, inboxes, knowsMoves, moves } = overview.load;
  find("#ranking").onchange = () => showLoad(overview);
  find("#busiest").replaceChildren(
    ...noteUnheard(overview, "the vats", byTime.length === 0 ? "No vat has had work in the last few seconds." : ""),
    byTime.length === 0
      ? ""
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
  find("#inboxes").replaceChildren(
    ...noteUnheard(overview, "the inboxes", inboxes.length === 0 ? "No vat is behind." : ""),
    inboxes.length === 0
      ? ""
      : table(
          [
            { title: "Vat or client", value: (vat) => vat.name },
            { title: "On", value: (vat) => vat.node },
            { title: "Waiting", value: (vat) => vat.waiting, format: count },
            { title: "Calls/s", value: (vat) => vat.callsPerSecond, format: count },
          ],
          inboxes,
        ),
  );
  find("#moves").replaceChildren(
    moves.length === 0
      ? note(knowsMoves ? "Nothing has moved." : "The moves are not known, since the map's leader has not answered.")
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
