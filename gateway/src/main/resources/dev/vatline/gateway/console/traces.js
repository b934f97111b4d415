/** @import {Listed, Timeline} from "./api.js" */
import { ask, describe } from "./api.js";
import { find, html, note } from "./dom.js";
import { time } from "./format.js";
import { drawTimeline } from "./timeline.js";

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
  /** @type {Listed[]} */
  const traces = await ask("traces");
  const list = find("#traces");
  // A list that changed while it was open would have the wrong one chosen.
  if (!list.matches(":focus")) {
    const options = traces.map(({ id, vat, method, startMillis, tookMicros, whole }) =>
      html(
        "option",
        { value: id },
        `${vat}.${method} · ${whole ? "" : "at least "}${time(tookMicros)} · ${new Date(startMillis).toLocaleTimeString()}`,
      ),
    );
    const prompt = traces.length === 0 ? "No traces yet" : "Recent traces";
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
  /** @type {Promise<Timeline>} */
  const timeline = ask(`trace?id=${encodeURIComponent(asked.slice(1))}`);
  const content = await timeline.then(drawTimeline, (error) => [note(describe(error))]);
  if (asked === location.hash) {
    find("#trace").replaceChildren(...content);
  }
}
