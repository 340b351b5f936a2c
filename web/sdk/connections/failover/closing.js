// Lets go of sockets and connections.

import { historyOf, socketWith } from "./lookups.js";
import { without } from "./state.js";

/** @import { Connection, Reason, Socket, State } from "./state.js" */

/** Outlasts the time for which a relay keeps its end of a connection. */
export const KEEP_FOR_MS = 15_000;

/**
 * Keeps a connection if it could serve again, and else closes it.
 * @param {State} m
 * @param {Connection} connection
 */
export function retire(m, connection) {
  if (connection.kept) return;
  if (!m.keeps || !connection.up) return closeConnection(m, connection);
  m.do({ kind: "keep", relay: connection.relay });
  release(m, connection);
  Object.assign(connection, { used: false, kept: true, keptUntil: m.now + KEEP_FOR_MS, announced: 0, silence: 0, strays: 0 });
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

/** @param {State} m */
export function hangUpWelcomed(m) {
  for (const socket of m.sockets) if (socket.relay) hangUp(m, socket);
}

/**
 * @param {State} m
 * @param {Socket} socket
 * @param {Reason} [reason]
 */
export function hangUp(m, socket, reason) {
  m.sockets = without(m.sockets, socket);
  m.do({ kind: "hangup", url: socket.url, reason });
  if (socket.relay && socket.relay === m.owner.id) m.ownerlessSince = m.now;
}
