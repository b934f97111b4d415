/**
 * What a node's kernels have committed since it started.
 * @typedef {{version: string, uptimeMillis: number, turns: number, failedTurns: number, requests: number, commits: Record<string, number>, console: string}} Vitals
 */
/**
 * @typedef {object} Machine
 * @property {string} name
 * @property {string} region
 * @property {"up" | "troubled" | "draining" | "down" | "unreachable"} state
 * @property {number} leads
 * @property {number} replicas
 * @property {number} clients
 * @property {number} connections
 * @property {number} packets
 * @property {Vitals | null} vitals
 * @property {Record<string, number>} tables
 */
/** @typedef {{source: string, node: string, target: string, sites: string[], bytes: number, state: string}} Backlog */
/** @typedef {{name: string, kernel: number, node: string, callsPerSecond: number, cores: number}} Busy */
/** @typedef {{name: string, node: string, waiting: number, callsPerSecond: number}} Behind */
/** @typedef {{atMillis: number, what: string, from: string, to: string, reason: string}} Moved */
/**
 * @typedef {object} Overview
 * @property {string} cluster
 * @property {number} kernels
 * @property {number} servingKernels
 * @property {boolean} cutOff Whether this node reaches so few that the others may well be serving.
 * @property {number} problemCount
 * @property {string[]} problems
 * @property {string[]} notices
 * @property {Machine[]} nodes
 * @property {Backlog[]} backlogs
 * @property {{byTime: Busy[], byCalls: Busy[], inboxes: Behind[], knowsMoves: boolean, moves: Moved[]}} load
 */
/** @typedef {{id: string, vat: string, method: string, startMillis: number, tookMicros: number, whole: boolean, waiting: boolean}} Listed */
/**
 * @typedef {object} Step
 * @property {string} node
 * @property {string} region
 * @property {string} vat
 * @property {string} method
 * @property {string} failure
 * @property {number} cause The index of the step that it followed, or -1.
 * @property {number} startMicros
 * @property {number} ranMicros
 * @property {number} endMicros
 */
/**
 * @typedef {object} Timeline
 * @property {string} id
 * @property {Step[]} steps
 * @property {number[]} path The steps that led to the last commit.
 * @property {number[]} floorMicros The earliest that each of those could start. Empty if it was not measured.
 * @property {boolean} partial
 * @property {string[]} unheard The nodes that may have had spans, but are silent, or have restarted or dropped spans since.
 */

const PATIENCE_MILLIS = 30_000;

/** The node does not accept the token, or not for this. */
export class Refusal extends Error {}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
export async function ask(path, method = "GET") {
  const response = await fetch(`api/${path}`, {
    method,
    headers: { authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw [401, 403].includes(response.status) ? new Refusal(body.error.message) : new Error(body.error.message);
  }
  return body;
}

/** @param {unknown} error */
export function describe(error) {
  return error instanceof Error ? error.message : String(error);
}
