import { announced, strayed } from "./kept.js";
import { follow, placeOf, tookOver } from "./routes.js";
import { backOff, doubled, pause } from "./search.js";
import { hangUp, hangUpWelcomed, socketAt, socketWith } from "./sockets.js";
import { without } from "./state.js";

/** @import { Connection, ConnectionEvent, Reason, State } from "./state.js" */

/** Longer than the gaps that are ordinary on a mobile link. */
const NOTICEABLE_SILENCE_MS = 600;
/** More than any takeover explains: the client's address has probably changed. */
const HOPELESS_SILENCE_MS = 4000;
/** Past this, the offer or the answer is probably deep in TCP's back-off, and a new socket is quicker. */
const OWNER_SETUP_MS = 2000;
/** Nobody waits for a standby's connection, so it gets longer. */
export const STANDBY_SETUP_MS = 5000;
/** Both double with each failure in a row, in case the relay is only busy. */
const LONGEST_SETUP_MS = 16_000;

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

/** @param {State} m */
export function ownerWorks(m) {
  const connection = connectionWith(m, m.owner.id);
  return Boolean(connection?.used && connection.up && connection.silence < NOTICEABLE_SILENCE_MS);
}

/**
 * @param {State} m
 * @param {ConnectionEvent} event
 */
export function onConnection(m, { kind, relay, epoch = 0 }) {
  const connection = connectionWith(m, relay);
  if (!connection) return;
  switch (kind) {
    case "up":
      if (connection.up) break;
      Object.assign(connection, { up: true, heardAt: m.now, silence: 0 });
      historyOf(m, relay).failures = 0;
      break;
    case "failed":
      giveUp(m, connection);
      break;
    case "media":
      if (connection.kept) return strayed(m, connection);
      if (connection.used) break;
      connection.up = true; // a browser may report that later
      tookOver(m, connection);
      break;
    case "announced":
      announced(m, connection, epoch);
      break;
    case "heard":
      Object.assign(connection, { heardAt: m.now, silence: 0 });
      break;
    case "quiet":
      if (connection.up && connection.used) connection.silence = m.now - connection.heardAt;
      break;
  }
}

/**
 * @param {State} m
 * @param {string} relay
 * @param {string} id
 */
export function offered(m, relay, id) {
  const history = historyOf(m, relay);
  if (history.expected && hasClosed(m, relay, id)) history.reopenAt = m.now; // the standby will offer no other until it is asked
  const standby = m.route.standbys.find((standby) => standby.id === relay);
  if (!standby || has(m, relay, id) || hasClosed(m, relay, id)) return;
  openConnection(m, relay, id);
  // An earlier dial does not name the connection. If it arrived after a takeover, it would replace it.
  const socket = socketAt(m, standby.url);
  if (socket) hangUp(m, socket);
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

/**
 * @param {State} m
 * @param {string} relay
 * @param {string} id
 */
export function openConnection(m, relay, id) {
  const old = connectionWith(m, relay);
  if (old) closeConnection(m, old);
  const upBy = m.now + setupTime(m, relay);
  const { url } = m.route.standbys[placeOf(m.route.standbys, relay)] ?? m.owner;
  const unkept = { kept: false, keptUntil: 0, announced: 0, strays: 0, strayedAt: 0, near: m.told.epoch };
  m.connections = [...m.connections, { relay, url, id, up: false, upBy, used: false, heardAt: 0, silence: 0, ...unkept }];
  historyOf(m, relay).abandoned = false;
  m.do({ kind: "open", relay, connection: id });
}

/**
 * @param {State} m
 * @param {string} relay
 */
export function setupTime(m, relay) {
  return doubled(relay === m.owner.id ? OWNER_SETUP_MS : STANDBY_SETUP_MS, historyOf(m, relay).failures, LONGEST_SETUP_MS);
}

/** @param {State} m */
export function expireConnections(m) {
  for (const connection of m.connections) {
    if (!m.connections.includes(connection)) continue; // it went with an assumed route
    if (!connection.up && m.now >= connection.upBy) {
      giveUp(m, connection, "stalled");
    } else if (connection.silence >= HOPELESS_SILENCE_MS) {
      giveUp(m, connection, "silent");
      hangUpWelcomed(m); // a change of address kills sockets without a word
    }
  }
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
 * Closes a connection that the client would have liked to keep.
 * @param {State} m
 * @param {Connection} connection
 * @param {Reason} [reason]
 */
export function giveUp(m, connection, reason) {
  const history = historyOf(m, connection.relay);
  Object.assign(history, { reopenAt: m.now + pause(m, history.failures), expected: false });
  if (!connection.up) history.failures++;
  const socket = socketWith(m, connection.relay);
  if (socket) backOff(m, socket);
  closeConnection(m, connection, reason);
  if (connection.used && m.assumed) {
    m.assumed = false;
    follow(m, m.told);
  }
}

/**
 * Closes a connection, and the socket that belongs to it.
 * @param {State} m
 * @param {Connection} connection
 * @param {Reason} [reason]
 */
export function closeConnection(m, connection, reason) {
  m.connections = without(m.connections, connection);
  historyOf(m, connection.relay).closed = connection.id;
  m.do({ kind: "close", relay: connection.relay, reason });
  release(m, connection);
}

/**
 * @param {State} m
 * @param {Connection} connection one that is closed or kept
 */
export function release(m, connection) {
  const socket = socketWith(m, connection.relay);
  if (socket) hangUp(m, socket);
  if (connection.used) m.ownerlessSince = m.now;
}
