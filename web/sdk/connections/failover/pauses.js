// When to try a node or a standby again.

import { historyOf, nodeAt } from "./lookups.js";

/** @import { Socket, State } from "./state.js" */

/** The pause between dials to one node doubles between these, with each failure in a row. */
const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS] = [250, 2000];
/** Spans an election in the store, or two lost TCP segments. */
export const WELCOME_WITHIN_MS = 5000;
/** How long a client that has been told that the cluster is busy takes a slow dial for that, and not for loss. */
export const BUSY_HOLDS_MS = 10_000;
/** Nobody waits for a standby's connection, so it gets longer. */
export const STANDBY_SETUP_MS = 5000;

/**
 * It has jitter, so that a dead relay's thousands of clients do not come back in step.
 * @param {State} m
 * @param {number} failures
 */
export function pause(m, failures) {
  return jittered(m, doubled(FIRST_PAUSE_MS, failures, LONGEST_PAUSE_MS));
}

/**
 * @param {State} m
 * @param {number} ms
 */
export function jittered(m, ms) {
  return ms * (0.75 + m.random() / 2);
}

/**
 * Counts the pause from the dial, so that a socket which lasted is dialled again at once.
 * @param {State} m
 * @param {Socket} socket
 */
export function backOff(m, socket) {
  const node = nodeAt(m, socket.url);
  if (socket.relay && m.now - socket.dialledAt >= WELCOME_WITHIN_MS) node.failures = 0; // its end is news
  else node.due = socket.dialledAt + pause(m, node.failures++);
}

/**
 * Gives a standby time to offer a connection by itself.
 * @param {State} m
 * @param {string} relay
 */
export function expectOffer(m, relay) {
  const history = historyOf(m, relay);
  Object.assign(history, { reopenAt: m.now + (history.abandoned ? 0 : STANDBY_SETUP_MS), expected: true });
}

/**
 * @param {number} first
 * @param {number} failures
 * @param {number} most
 */
export function doubled(first, failures, most) {
  return Math.min(first * 2 ** failures, most);
}
