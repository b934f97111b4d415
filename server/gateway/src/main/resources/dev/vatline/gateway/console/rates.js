/** @import {Machine, Overview} from "./api.js" */

/**
 * Each is for one second, and is NaN until a node has been read twice.
 * @typedef {{turns: number, failedTurns: number, requests: number, packets: number, commits: Map<number, number>}} Rates
 */
/** @typedef {Machine & {rates: Rates}} Rated */

/** @type {Rates} */
const UNKNOWN = { turns: NaN, failedTurns: NaN, requests: NaN, packets: NaN, commits: new Map() };

/**
 * Gives each node its rates since it was last read, by its own clock.
 * @param {Overview} overview
 * @param {Rated[]} earlier
 * @returns {Rated[]}
 */
export function rate(overview, earlier) {
  const byName = new Map(earlier.map((node) => [node.name, node]));
  return overview.nodes.map((node) => ({ ...node, rates: between(byName.get(node.name), node) }));
}

/**
 * @param {Rated | undefined} before
 * @param {Machine} after
 * @returns {Rates}
 */
function between(before, after) {
  const [from, to] = [before?.vitals, after.vitals];
  if (!before || !from || !to || to.uptimeMillis < from.uptimeMillis || to.turns < from.turns) {
    return UNKNOWN;
  }
  const seconds = (to.uptimeMillis - from.uptimeMillis) / 1000;
  if (seconds === 0) {
    return before.rates;
  }
  return {
    turns: (to.turns - from.turns) / seconds,
    failedTurns: (to.failedTurns - from.failedTurns) / seconds,
    requests: (to.requests - from.requests) / seconds,
    packets: (after.packets - before.packets) / seconds,
    commits: new Map(
      Object.entries(to.commits).map(([micros, all]) => [
        Number(micros),
        (all - (from.commits[micros] ?? 0)) / seconds,
      ]),
    ),
  };
}

/**
 * @param {Rated[]} nodes
 * @returns {Rates}
 */
export function total(nodes) {
  const known = nodes.map((node) => node.rates).filter((rates) => rates !== UNKNOWN);
  return known.length === 0
    ? UNKNOWN
    : known.reduce((sum, rates) => ({
        turns: sum.turns + rates.turns,
        failedTurns: sum.failedTurns + rates.failedTurns,
        requests: sum.requests + rates.requests,
        packets: sum.packets + rates.packets,
        commits: together(sum.commits, rates.commits),
      }));
}

/** @param {number[]} values */
export function sum(values) {
  return values.reduce((first, second) => first + second, 0);
}

/** @type {(one: Map<number, number>, other: Map<number, number>) => Map<number, number>} */
function together(one, other) {
  const both = new Map(one);
  for (const [micros, size] of other) {
    both.set(micros, size + (one.get(micros) ?? 0));
  }
  return both;
}

/**
 * A quantile of the commits' times, to within 5%.
 * @param {Rates} rates
 * @param {number} fraction
 */
export function commitMicros({ commits }, fraction) {
  let rank = fraction * sum([...commits.values()]);
  for (const [micros, size] of [...commits].sort(([one], [other]) => one - other)) {
    if (size > 0 && rank <= size) {
      return micros;
    }
    rank -= size;
  }
  return NaN;
}
