// Finds things in the state.

/** @import { Relay } from "../../protocol.js" */
/** @import { State } from "./state.js" */

/** Longer than the gaps that are ordinary on a mobile link. */
const NOTICEABLE_SILENCE_MS = 600;

/**
 * @param {State} m
 * @param {string} relay
 */
export function historyOf(m, relay) {
  const history = m.histories.get(relay) ?? { failures: 0, closed: "", reopenAt: 0, expected: false, abandoned: false };
  m.histories.set(relay, history);
  return history;
}

/**
 * @param {State} m
 * @param {string} relay
 */
export function connectionWith(m, relay) {
  return m.connections.find((connection) => connection.relay === relay);
}

/**
 * @param {State} m
 * @param {string} relay
 * @param {string} id
 */
export function has(m, relay, id) {
  return connectionWith(m, relay)?.id === id;
}

/**
 * Whether a relay speaks of a connection whose end it has not yet noticed.
 * @param {State} m
 * @param {string} relay
 * @param {string} id
 */
export function hasClosed(m, relay, id) {
  return historyOf(m, relay).closed === id;
}

/** @param {State} m */
export function ownerWorks(m) {
  const connection = connectionWith(m, m.owner.id);
  return Boolean(connection?.used && connection.up && connection.silence < NOTICEABLE_SILENCE_MS);
}

/**
 * @param {State} m
 * @param {string} url
 */
export function socketAt(m, url) {
  return m.sockets.find((socket) => socket.url === url);
}

/**
 * The socket that a relay has welcomed.
 * @param {State} m
 * @param {string} relay
 */
export function socketWith(m, relay) {
  return m.sockets.find((socket) => socket.relay === relay && relay !== "");
}

/**
 * @param {State} m
 * @param {string} url
 */
export function nodeAt(m, url) {
  let node = m.nodes.find((node) => node.url === url);
  if (!node) m.nodes.push((node = { url, failures: 0, due: 0 }));
  return node;
}

/**
 * @param {State} m
 * @param {string} relay
 */
export function names(m, relay) {
  return relay === m.owner.id || placeOf(m.route.standbys, relay) >= 0;
}

/**
 * The relay that the route has at a URL, or "".
 * @param {State} m
 * @param {string} url
 */
export function relayAt(m, url) {
  return [m.owner, ...m.route.standbys].find((relay) => relay.url === url)?.id ?? "";
}

/**
 * @param {Relay[]} relays
 * @param {string} id
 */
export function placeOf(relays, id) {
  return relays.findIndex((relay) => relay.id === id);
}
