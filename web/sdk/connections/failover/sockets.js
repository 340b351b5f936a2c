import { hangUp, hangUpWelcomed } from "./closing.js";
import { giveUp, openConnection } from "./connections.js";
import { connectionWith, has, hasClosed, nodeAt, ownerWorks, relayAt, socketAt, socketWith } from "./lookups.js";
import { backOff, BUSY_HOLDS_MS, expectOffer, WELCOME_WITHIN_MS } from "./pauses.js";
import { routed } from "./routes.js";
import { ENOUGH_TRIES, dial, forgetRedirects, isLost, keepOneLine, needlessRedirects, noteAnswer, noteFailedTry, search, searchPause, shutOut, unreached } from "./search.js";
import { noTries } from "./state.js";

/** @import { Reason, Socket, SocketEvent, State } from "./state.js" */

/** For the owner, whom the client is waiting for: a new dial beats TCP's back-off. */
export const QUICK_TRY_MS = 2000;
/** Spans two of a node's `queued` messages. */
const QUEUED_HOLDS_MS = 2000;
/** Spans two of the owner's quality messages. */
const OWNER_SPEAKS_WITHIN_MS = 5000;
/** Spans two of the routes that keep a standby's socket open. */
const STANDBY_SPEAKS_WITHIN_MS = 60_000;

/**
 * @param {State} m
 * @param {SocketEvent} event
 */
export function onSocket(m, event) {
  const socket = socketAt(m, event.url);
  if (!socket) return;
  if (event.kind === "disconnected") return lose(m, socket);
  if (!socket.answered) noteAnswer(m, socket);
  socket.answered = true;
  socket.spokeAt = m.now;
  switch (event.kind) {
    case "route":
      socket.epoch = event.route.epoch;
      routed(m, event.route);
      break;
    case "welcome":
      welcomed(m, socket, event.relay, event.connection);
      break;
    case "error":
      refused(m, socket, event.code, event.final);
      break;
    case "queued":
      socket.queuedUntil = m.now + QUEUED_HOLDS_MS;
      m.busyUntil = m.now + BUSY_HOLDS_MS;
      keepOneLine(m);
      break;
    case "isolated":
      m.isolated = { epoch: socket.epoch, at: m.now };
      if (!socketWith(m, m.firstStandby.id)) search(m);
      break;
  }
}

/**
 * @param {State} m
 * @param {Socket} socket
 * @param {string} relay
 * @param {string} id
 */
function welcomed(m, socket, relay, id) {
  // Only the present owner makes connections. A former one that has not heard would send media, as if it had taken over.
  const isOwner = relay === m.owner.id && socket.epoch === m.told.epoch;
  if (!has(m, relay, id) && (!isOwner || hasClosed(m, relay, id))) return lose(m, socket);
  // A node may have several URLs, and it keeps only a client's latest socket.
  for (const other of m.sockets) {
    const rival = !other.relay && (relayAt(m, other.url) || m.owner.id) === relay;
    if (other !== socket && (other.relay === relay || rival)) hangUp(m, other);
  }
  if (!has(m, relay, id)) {
    openConnection(m, relay, id);
    // Its first offer brings them.
    for (const standby of m.route.standbys) expectOffer(m, standby.id);
  }
  socket.relay = relay;
  m.busyAnswers = 0;
  if (relay === m.owner.id) m.tries = noTries();
}

/**
 * @param {State} m
 * @param {Socket} socket
 * @param {string} code
 * @param {boolean} final
 */
function refused(m, socket, code, final) {
  // Another node may not know a new signing key yet, or may have read the room before it was placed. Neither must end a lesson.
  const relay = socket.relay || relayAt(m, socket.url);
  const served = socketWith(m, m.owner.id) || ownerWorks(m);
  if (final && (!["bad_token", "full"].includes(code) || !served || relay === m.owner.id)) {
    m.ended = true;
    return m.do({ kind: "end" });
  }
  if (code === "unavailable") {
    m.busyAnswers++;
    m.busyUntil = m.now + BUSY_HOLDS_MS;
  }
  // Before its welcome, a node that is merely busy says nothing about the connection.
  // Nor does `elsewhere` about a kept one: it may be from before the room named that relay again.
  const ends = socket.relay || (code === "elsewhere" && !connectionWith(m, relay)?.kept);
  if (code === "elsewhere" && relay !== m.owner.id) {
    Object.assign(nodeAt(m, socket.url), { failures: 0, due: socket.dialledAt + searchPause(m) }); // it has done what it was asked
    m.redirects++;
    m.guide = socket.url;
    hangUp(m, socket);
  } else {
    lose(m, socket);
  }
  // The other nodes have the store, so this owner alone is in trouble. Its crowd's handshakes would keep it so.
  if (code === "unavailable" && socket.url === m.owner.url && needlessRedirects(m) >= 0) nodeAt(m, socket.url).due = m.now + searchPause(m);
  const connection = connectionWith(m, relay);
  if (connection && ends) giveUp(m, connection);
}

/** @param {State} m */
export function expireSockets(m) {
  for (const socket of m.sockets) {
    if (!m.sockets.includes(socket)) continue; // it went with an earlier one
    if (!socket.relay && m.now - Math.max(socket.dialledAt, socket.queuedUntil) >= welcomeTime(m, socket)) lose(m, socket, "stalled");
    else if (fellSilent(m, socket)) {
      lose(m, socket, "silent");
      // What killed it, such as a NAT, has probably killed the standby's.
      if (socket.relay === m.owner.id && !awaitsRoute(m, socket)) hangUpWelcomed(m);
    }
  }
}

/**
 * @param {State} m
 * @param {Socket} socket
 */
function welcomeTime(m, socket) {
  // A newcomer to a busy cluster may be waiting to be accepted, and a new dial would begin that wait again.
  const patient = m.now < m.busyUntil && m.connections.length === 0;
  if (socket.url !== m.owner.url || m.tries.failed >= ENOUGH_TRIES || patient) return WELCOME_WITHIN_MS;
  return Math.min(Math.max(QUICK_TRY_MS, 2 * m.othersTook), WELCOME_WITHIN_MS);
}

/**
 * Finds a socket that is dead or deep in TCP's back-off, if another can take its place.
 * @param {State} m
 * @param {Socket} socket
 */
function fellSilent(m, socket) {
  const connection = connectionWith(m, socket.relay);
  if (!connection?.up) return false;
  if (connection.relay !== m.owner.id) return m.now - socket.spokeAt >= STANDBY_SPEAKS_WITHIN_MS;
  // A takeover's route is overdue sooner, and new standbys wait behind it.
  return m.now - socket.spokeAt >= (awaitsRoute(m, socket) ? QUICK_TRY_MS : OWNER_SPEAKS_WITHIN_MS);
}

/**
 * Whether the owner has yet to announce its takeover on a socket.
 * @param {State} m
 * @param {Socket} socket
 */
function awaitsRoute(m, socket) {
  return m.assumed || socket.epoch < m.route.epoch;
}

/**
 * Closes a socket that the client would have liked to keep.
 * @param {State} m
 * @param {Socket} socket
 * @param {Reason} [reason]
 */
function lose(m, socket, reason) {
  backOff(m, socket);
  if (socket.url === m.guide) m.guide = "";
  hangUp(m, socket, reason);
  if (socket.url === m.owner.url && !socket.answered) noteFailedTry(m);
}

/**
 * Keeps a socket with the owner, and one with the first standby: that brings a
 * takeover's route as an event, which no throttled timer delays.
 * @param {State} m
 */
export function arrangeSockets(m) {
  const [owner, first] = [m.owner, m.firstStandby];
  if (owner.id && !socketWith(m, owner.id)) dial(m, owner.url);
  if (first.id && !socketWith(m, first.id) && (connectionWith(m, first.id)?.up || unreached(m) || shutOut(m))) dial(m, first.url);
  const [lost, standby] = [isLost(m), socketWith(m, first.id)];
  // A standby that was down a moment ago may be all that is left.
  if (lost && !m.wasLost) for (const { url } of m.route.standbys) nodeAt(m, url).due = 0;
  m.wasLost = lost;
  if (!lost) forgetRedirects(m);
  // The second standby learns of a search by its dial. The first has a socket already.
  if (standby && standby.searching !== lost) {
    standby.searching = lost;
    if (lost) m.do({ kind: "searching", url: standby.url });
  }
  if (lost || shutOut(m)) return search(m);
  for (const socket of m.sockets) {
    if (socket.relay && socket.relay !== owner.id && socket.relay !== first.id) hangUp(m, socket);
  }
}
