/** @import {Machine} from "./api.js" */
import { find, html } from "./dom.js";

const PAUSE_MILLIS = 1000;
const PATIENCE_MILLIS = 2000;
const OFFERED_IN_REGION = 2;

/**
 * Probes the node that serves this page, since a refresh may rightly take long, and says at once when it is silent.
 * @param {() => Machine[]} known
 */
export async function watchPulse(known) {
  const isAlive =
    document.hidden ||
    (await fetch("../healthz", { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).then(
      (response) => response.ok,
      () => false,
    ));
  if (isAlive === document.body.classList.contains("silent")) {
    document.body.classList.toggle("silent", !isAlive);
    find("#silent").hidden = isAlive;
    find("#elsewhere").replaceChildren(...elsewhere(known()));
  }
  setTimeout(() => watchPulse(known), PAUSE_MILLIS);
}

/** @param {Machine[]} nodes */
function elsewhere(nodes) {
  const others = nodes.filter(({ vitals }) => vitals?.console && vitals.console !== location.host);
  return [...Map.groupBy(others, (node) => node.region).values()]
    .flatMap((region) => region.slice(0, OFFERED_IN_REGION))
    .flatMap(({ name, vitals }) => [" ", html("a", { href: `//${vitals?.console}/console/` }, name)]);
}
