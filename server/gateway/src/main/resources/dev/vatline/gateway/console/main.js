/** @import {Overview} from "./api.js" */
import { ask, describe, Refusal } from "./api.js";
import { find } from "./dom.js";
import { setUpHistory } from "./history.js";
import { setUpNodes, showNodes } from "./nodes.js";
import { showOverview } from "./overview.js";
import { watchPulse } from "./pulse.js";
import { rate } from "./rates.js";
import { showRegions } from "./regions.js";
import { listTraces, setUpTraces, showTrace } from "./traces.js";
import { setUpWaiting } from "./waiting.js";

// Each refresh asks every node, so a larger cluster is asked less often.
const LEAST_PAUSE_MILLIS = 2000;
const PAUSE_MILLIS_PER_NODE = 10;
// A refresh waits for every node, so a slow one means that the figures on the page are old.
const STALE_MILLIS = 1500;

/** @type {import("./rates.js").Rated[]} */
let nodes = [];
let signIns = 0;
let isListing = false;

/** @param {string} message */
function complain(message) {
  find("#error").textContent = message;
  find("#error").hidden = message === "";
  find("main").classList.toggle("stale", message !== "");
}

/** @param {boolean} isSignedIn */
function showPage(isSignedIn) {
  find("main").hidden = !isSignedIn;
  find("#verdict").hidden = !isSignedIn;
  find("#sign-out").hidden = !isSignedIn;
  find("#sign-in").hidden = isSignedIn;
}

async function refresh() {
  const slow = setTimeout(() => find("main").classList.add("stale"), STALE_MILLIS);
  /** @type {Overview} */
  const overview = await ask("overview").finally(() => clearTimeout(slow));
  nodes = rate(overview, nodes);
  showOverview(overview, nodes);
  showRegions(nodes);
  showNodes(nodes);
  complain("");
  if (find("main").hidden) {
    showPage(true);
    showTrace();
  }
  refreshTraces();
}

/** A silent node holds up the list, and that must not hold up the next refresh. */
async function refreshTraces() {
  if (!isListing) {
    isListing = true;
    await listTraces().catch((error) => complain(`Cannot list the traces: ${describe(error)}.`));
    isListing = false;
  }
}

/** @param {number} signIn It stops when another token has been given. */
async function watch(signIn) {
  if (signIn !== signIns) {
    return;
  }
  try {
    if (!document.hidden) {
      await refresh();
    }
  } catch (error) {
    if (error instanceof Refusal && signIn === signIns) {
      sessionStorage.removeItem("token");
      showPage(false);
      complain(error.message);
      return;
    }
    complain(`Cannot refresh: ${describe(error)}. Trying again.`);
  }
  setTimeout(() => watch(signIn), Math.max(LEAST_PAUSE_MILLIS, PAUSE_MILLIS_PER_NODE * nodes.length));
}

find("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = find("#token").value.trim();
  find("#token").value = "";
  if (!/^[!-~]+$/.test(token)) {
    complain("That is not a token: it has a space, or a character outside ASCII.");
    return;
  }
  sessionStorage.setItem("token", token);
  watch(++signIns);
});
find("#sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
setUpNodes();
setUpTraces();
setUpWaiting();
setUpHistory();
watchPulse(() => nodes);
showPage(false);
if (sessionStorage.getItem("token") !== null) {
  watch(signIns);
}
