/** @import {Listed, Timeline} from "./api.js" */
import { ask, describe } from "./api.js";
import { find, html, note } from "./dom.js";
import { counted, time } from "./format.js";
import { drawTimeline } from "./timeline.js";

const REDRAW_MILLIS = 3000;
const OPEN = CSS.supports("selector(:open)") ? ":open" : ":focus";

let drawings = 0;

// The trace that is shown is in the address, so that it can be sent to someone.
export function setUpTraces() {
  addEventListener("hashchange", showTrace);
  find("#traces").addEventListener("change", () => open(find("#traces").value));
  find("#find").addEventListener("submit", (event) => {
    event.preventDefault();
    const text = find("#trace-id").value;
    open(/[0-9a-f]{32}/i.exec(text)?.[0] ?? encodeURIComponent(text));
  });
  find("#sample").addEventListener("click", async () => {
    history.replaceState(null, "", location.pathname);
    const text = await ask("sample", "POST").then(
      () => "The nodes will trace the next few requests that come within a minute. They appear in the list above.",
      describe,
    );
    // A trace may have been chosen while a silent node held up the answer.
    if (location.hash === "") {
      find("#trace").replaceChildren(note(text));
    }
  });
}

/** @param {string} id */
function open(id) {
  if (location.hash === `#${id}`) {
    showTrace();
  } else {
    location.hash = id;
  }
}

export async function listTraces() {
  /** @type {{traces: Listed[], silent: string[]}} */
  const { traces, silent } = await ask("traces");
  const list = find("#traces");
  // A list that changed while it was open would have the wrong one chosen.
  if (!list.matches(OPEN)) {
    const options = traces.map(({ id, vat, method, startMillis, tookMicros, whole, waiting }) =>
      html(
        "option",
        { value: id },
        `${vat}.${method} · ${waiting ? "still waiting" : `${whole ? "" : "at least "}${time(tookMicros)}`} · ${new Date(startMillis).toLocaleTimeString()}`,
      ),
    );
    const lack = silent.length === 0 ? "" : `, without any of ${counted(silent.length, "silent node")}`;
    const prompt = traces.length === 0 && lack === "" ? "No traces yet" : `Recent traces${lack}`;
    list.replaceChildren(html("option", { value: "", disabled: "" }, prompt), ...options);
    list.value = traces.find(({ id }) => location.hash === `#${id}`)?.id ?? "";
  }
}

export async function showTrace() {
  const asked = location.hash;
  if (asked === "") {
    return;
  }
  find("#trace").replaceChildren(note("Gathering the spans, and timing the network…"));
  await draw(asked, ++drawings);
}

/**
 * Draws a trace, and then again for as long as it waits and no other has been asked for.
 * @param {string} asked
 * @param {number} drawing
 * @param {number} shownSteps How many steps the picture on the page has, if it is of a trace that waits.
 */
async function draw(asked, drawing, shownSteps = 0) {
  const isWanted = () => asked === location.hash && drawing === drawings;
  try {
    /** @type {{timeline: Timeline, waiting: boolean}} */
    const { timeline, waiting } = await ask(`trace?id=${encodeURIComponent(asked.slice(1))}`);
    if (isWanted() && (!waiting || timeline.steps.length !== shownSteps)) {
      find("#trace").replaceChildren(...drawTimeline(timeline, waiting));
    }
    if (isWanted() && waiting) {
      setTimeout(() => draw(asked, drawing, timeline.steps.length), REDRAW_MILLIS);
    }
  } catch (error) {
    if (isWanted()) {
      find("#trace").replaceChildren(note(describe(error)));
    }
  }
}
