/** @import {Step, Timeline} from "./api.js" */
import { html, note, svg, table } from "./dom.js";
import { counted, time } from "./format.js";

const WIDTH = 1360;
const LEFT = 130;
const RIGHT = 200;
const TOP = 64;
const ROW = 22;
const MOST_NAMED = 5;
const LABEL_CHARS = 28;
const CHAR_WIDTH = 6.5;
const NAMES = new Intl.Collator("en", { numeric: true });

/** @typedef {{x: (micros: number) => number, y: (step: Step) => number, bottom: number}} Scale */
/** @typedef {{node: string, region: string, top: number, rows: number}} Lane */

/**
 * One lane for each machine, with the chain as it ran and as it would if only the network took time.
 * @param {Timeline} timeline
 * @param {boolean} isWaiting
 */
export function drawTimeline(timeline, isWaiting) {
  const { steps, path, floorMicros } = timeline;
  const originMicros = steps[path[0]].startMicros;
  const tookMicros = steps[path[path.length - 1]].endMicros - originMicros;
  const floor = floorMicros.at(-1) ?? NaN;
  const widthMicros = originMicros + Math.max(1, tookMicros, floor || 0);
  /** @type {Scale["x"]} */
  const x = (micros) => LEFT + ((WIDTH - LEFT - RIGHT) * micros) / widthMicros;
  const { lanes, y, bottom } = layOut(steps, x);
  const scale = { x, y, bottom };
  const isWhole = !isWaiting && !timeline.partial && timeline.unheard.length === 0;
  const ratio = isWhole && floor >= 1000 ? ` · ${(tookMicros / floor).toFixed(2)} × floor` : "";
  const picture = svg(
    "svg",
    {
      class: "timeline",
      viewBox: `0 0 ${WIDTH} ${scale.bottom + 4}`,
      role: "img",
      "aria-label": "The spans below, drawn on a timeline",
    },
    ...drawLanes(lanes),
    ...drawAxis(widthMicros, scale),
    ...drawTotals(timeline, scale),
    ...drawSteps(timeline, scale),
  );
  return [
    html(
      "p",
      { class: "summary" },
      html(
        "strong",
        {},
        `${isWaiting ? "Still waiting. So far " : isWhole ? "" : "At least "}${time(originMicros + tookMicros)}`,
      ),
      originMicros === 0
        ? " from the request to the last commit"
        : ` from the first request to the last commit · the request that ended last took ${time(tookMicros)}`,
      ` · floor ${isWhole ? "" : "of the part shown "}`,
      html("strong", { class: "good" }, Number.isNaN(floor) ? "not measured" : time(floor)),
      `${ratio} · ${counted(steps.length, "span")} on ${counted(lanes.length, "machine")}`,
    ),
    ...(timeline.unheard.length > 0
      ? [note(unheardOf(timeline.unheard))]
      : timeline.partial
        ? [note("This may be only a part: it is too long, its start is gone, or a call may not have ended.")]
        : []),
    ...(Number.isNaN(floor) ? [] : [note("The floor is that of the network as it is now.")]),
    html("div", { class: "wide" }, picture),
    html(
      "details",
      {},
      html("summary", {}, `Spans of trace ${timeline.id}`),
      html("div", { class: "scroll" }, listSteps(steps)),
    ),
  ];
}

/** @param {string[]} nodes */
function unheardOf(nodes) {
  const more = nodes.length > MOST_NAMED ? ` and ${nodes.length - MOST_NAMED} more` : "";
  return `Spans may be missing from nodes that dropped some, or are silent or have restarted since: ${nodes.slice(0, MOST_NAMED).join(", ")}${more}.`;
}

/**
 * Gives each machine a lane, with as many rows as its turns need for their labels.
 * @param {Step[]} steps
 * @param {Scale["x"]} x
 */
function layOut(steps, x) {
  const byNode = [...Map.groupBy(steps, (step) => step.node).values()].sort(
    ([one], [other]) =>
      Number(other.region === steps[0].region) - Number(one.region === steps[0].region) ||
      NAMES.compare(one.region, other.region) ||
      NAMES.compare(one.node, other.node),
  );
  /** @type {Map<Step, number>} */
  const middles = new Map();
  let bottom = TOP;
  const lanes = byNode.map((turns) => {
    const top = bottom;
    /** @type {number[]} */
    const freeFrom = [];
    for (const step of turns) {
      const free = freeFrom.findIndex((from) => from <= x(step.startMicros));
      const row = free < 0 ? freeFrom.length : free;
      freeFrom[row] = x(step.endMicros) + CHAR_WIDTH * (labelOf(step).length + 2);
      middles.set(step, top + ROW * (row + 0.5));
    }
    bottom += ROW * freeFrom.length;
    return { node: turns[0].node, region: turns[0].region, top, rows: freeFrom.length };
  });
  return { lanes, y: (/** @type {Step} */ step) => middles.get(step) ?? TOP, bottom };
}

/** @param {Step} step */
function labelOf(step) {
  return shorten(step.method === "request" ? "request" : `${step.vat}.${step.method}`);
}

/** @param {Lane[]} lanes */
function drawLanes(lanes) {
  const regions = [...new Set(lanes.map((lane) => lane.region))];
  return lanes.flatMap(({ node, region, top, rows }, index) => [
    ...(regions.indexOf(region) % 2 === 0
      ? [svg("rect", { class: "band", x: 0, y: top, width: WIDTH, height: ROW * rows })]
      : []),
    svg("text", { x: 8, y: top + ROW / 2 + 4 }, shorten(node)),
    ...(lanes[index - 1]?.region === region
      ? []
      : [svg("text", { class: "note", x: WIDTH - 8, y: top + ROW / 2 + 4, "text-anchor": "end" }, region)]),
  ]);
}

/** @type {(widthMicros: number, scale: Scale) => SVGElement[]} */
function drawAxis(widthMicros, { x, bottom }) {
  const power = 10 ** Math.floor(Math.log10(widthMicros / 10));
  const tick = power * ([1, 2, 5].find((factor) => widthMicros / (power * factor) <= 10) ?? 10);
  return Array.from({ length: Math.floor(widthMicros / tick) + 1 }, (_, index) => index * tick).flatMap((micros) => [
    svg("line", { class: "rule", x1: x(micros), x2: x(micros), y1: 16, y2: bottom }),
    svg("text", { class: "note", x: x(micros), y: 11, "text-anchor": "middle" }, time(micros)),
  ]);
}

/** @type {(timeline: Timeline, scale: Scale) => SVGElement[]} */
function drawTotals({ steps, path, floorMicros }, { x, y }) {
  const origin = steps[path[0]].startMicros;
  const end = steps[path[path.length - 1]].endMicros;
  const floors = floorMicros.map((micros) => x(origin + micros));
  const legs = floors.slice(1).map((right, hop) => {
    const delay = time(floorMicros[hop + 1] - floorMicros[hop]);
    const title = svg("title", {}, `${steps[path[hop]].node} to ${steps[path[hop + 1]].node}: ${delay} one way`);
    return svg("rect", { class: "leg", x: floors[hop], y: 42, width: right - floors[hop], height: 12 }, title);
  });
  return [
    svg("text", { x: 8, y: 34 }, "Measured"),
    svg("rect", { class: "span", x: x(origin), y: 24, width: x(end) - x(origin), height: 11 }),
    svg("text", { x: 8, y: 52 }, "Floor"),
    ...legs,
    svg("polyline", { class: "floor", points: floors.map((at, hop) => `${at},${y(steps[path[hop]])}`).join(" ") }),
  ];
}

/** @type {(timeline: Timeline, scale: Scale) => SVGElement[]} */
function drawSteps({ steps, path }, { x, y }) {
  const critical = new Set(path);
  const hops = steps.flatMap((step, index) => {
    const cause = steps[step.cause];
    if (!cause || cause.node === step.node) {
      return [];
    }
    const ends = { x1: x(cause.endMicros), y1: y(cause), x2: x(step.startMicros), y2: y(step) };
    return [svg("line", { class: critical.has(index) ? "hop critical" : "hop", ...ends })];
  });
  const bars = steps.map((step) => {
    const times = `ran for ${time(step.ranMicros)}, committed after ${time(step.endMicros - step.startMicros)}`;
    const box = {
      x: x(step.startMicros),
      y: y(step) - 7,
      width: Math.max(3, x(step.endMicros) - x(step.startMicros)),
      height: 14,
      rx: 2,
    };
    const title = svg(
      "title",
      {},
      `${step.vat} ${step.method}: ${times}${step.failure && `, failed with ${step.failure}`}`,
    );
    return svg("rect", { class: step.failure ? "span failed" : "span", ...box }, title);
  });
  const labels = steps.map((step) =>
    svg("text", { class: "label", x: x(step.endMicros) + 7, y: y(step) + 4 }, labelOf(step)),
  );
  return [...hops, ...bars, ...labels];
}

/** @param {Step[]} steps */
function listSteps(steps) {
  return table(
    [
      { title: "Start", value: (step) => step.startMicros, format: time },
      { title: "Node", value: (step) => step.node },
      { title: "Vat or session", value: (step) => step.vat },
      { title: "Method", value: (step) => step.method },
      { title: "Ran for", value: (step) => step.ranMicros, format: time },
      { title: "Committed after", value: (step) => step.endMicros - step.startMicros, format: time },
      { title: "Failure", value: (step) => step.failure, style: () => "failed" },
    ],
    steps,
  );
}

/** @param {string} text */
function shorten(text) {
  return text.length > LABEL_CHARS ? `${text.slice(0, LABEL_CHARS - 1)}…` : text;
}
