import { closeConnection, hangUp, hangUpWelcomed } from "./closing.js";
import { announced, strayed } from "./kept.js";
import { connectionWith, has, hasClosed, historyOf, placeOf, socketAt, socketWith } from "./lookups.js";
import { backOff, doubled, pause, STANDBY_SETUP_MS } from "./pauses.js";
import { follow, tookOver } from "./routes.js";

/** @import { Connection, ConnectionEvent, Reason, State } from "./state.js" */

/** More than any takeover explains: the client's address has probably changed. */
const HOPELESS_SILENCE_MS = 4000;
/** Past this, the offer or the answer is probably deep in TCP's back-off, and a new socket is quicker. */
const OWNER_SETUP_MS = 2000;
/** Both double with each failure in a row, in case the relay is only busy. */
const LONGEST_SETUP_MS = 16_000;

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
