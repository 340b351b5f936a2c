import { closeConnection, KEEP_FOR_MS } from "./closing.js";
import { historyOf, names, socketWith } from "./lookups.js";
import { assume } from "./routes.js";

/** @import { Connection, State } from "./state.js" */

/** A kept connection may bring packets in so many moments, so far apart or more. */
const [MOST_STRAYS, STRAY_MOMENT_MS] = [5, 50];
/** The modulus of an announced epoch. */
export const EPOCH_CYCLE = 10_000;

/**
 * Closes a kept connection whose relay goes on sending, as one does that has not heard of the move.
 * @param {State} m
 * @param {Connection} connection
 */
export function strayed(m, connection) {
  if (connection.strays > 0 && m.now - connection.strayedAt < STRAY_MOMENT_MS) return;
  connection.strayedAt = m.now;
  if (++connection.strays <= MOST_STRAYS) return;
  Object.assign(historyOf(m, connection.relay), { abandoned: true, reopenAt: m.now });
  closeConnection(m, connection);
}

/**
 * Whether the owner's connection is known to serve the route in force. Only its own relay's word shows that of a kept one.
 * @param {State} m
 * @param {Connection} connection
 */
export function mayUse(m, { kept, announced, relay }) {
  const { epoch } = m.route;
  return !kept || (epoch >= m.announcedEpoch && (announced === epoch || socketWith(m, relay)?.epoch === epoch));
}

/**
 * Takes a relay's word, by UDP, that it owns an epoch.
 * @param {State} m
 * @param {Connection} connection
 * @param {number} remainder
 */
export function announced(m, connection, remainder) {
  const ahead = (remainder + EPOCH_CYCLE - (connection.near % EPOCH_CYCLE)) % EPOCH_CYCLE;
  const epoch = connection.near + ahead;
  if (ahead > EPOCH_CYCLE / 2 || epoch < Math.max(m.told.epoch, m.announcedEpoch)) return;
  Object.assign(connection, { up: true, near: epoch, announced: epoch });
  if (epoch === m.told.epoch || epoch === m.announcedEpoch) return;
  if (connection.used) {
    [m.announcedEpoch, m.assumed, m.route] = [epoch, true, { ...m.route, epoch }]; // it replaces a guess
  } else if (epoch > m.route.epoch) {
    m.announcedEpoch = epoch;
    assume(m, epoch, { id: connection.relay, url: connection.url });
  }
}

/** @param {State} m */
export function expireKept(m) {
  for (const connection of m.connections) {
    if (names(m, connection.relay)) connection.keptUntil = m.now + KEEP_FOR_MS;
    else if (m.now >= connection.keptUntil) closeConnection(m, connection);
  }
}
