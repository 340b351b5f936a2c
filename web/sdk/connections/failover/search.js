import { hangUp } from "./closing.js";
import { connectionWith, nodeAt, ownerWorks, relayAt, socketAt, socketWith } from "./lookups.js";
import { doubled, jittered, pause } from "./pauses.js";
import { without } from "./state.js";

/** @import { Node, Socket, State } from "./state.js" */

/** Half of what TCP would wait for a lost SYN. */
const SEARCH_EVERY_MS = 500;
/** How long a relay that has a socket gets to announce a takeover. */
const TAKEOVER_WITHIN_MS = 1000;
/** So many tries at the owner rule out bad luck: with 15% loss, a few dials in a thousand stall for seconds. */
export const ENOUGH_TRIES = 3;
/** After so many to one owner, a search has outlasted any takeover. That relay is slow, and so are thousands of its clients. */
const ENOUGH_REDIRECTS = 6;
/** A client with no connection has nothing to resume, and needs fewer. */
const ENOUGH_FOR_NEWCOMER = 2;
/** The pause between the dials of such a search doubles between these. */
const [FIRST_WAIT_MS, LONGEST_WAIT_MS] = [2000, 8000];

/**
 * Does nothing if the node has a socket, or failed a moment ago.
 * @param {State} m
 * @param {string} url
 */
export function dial(m, url) {
  const node = nodeAt(m, url);
  if (m.now < node.due || socketAt(m, url)) return false;
  m.nodes = [...without(m.nodes, node), node];
  // An unknown URL may lead to the owner, and a dial without the id would replace the connection.
  const kept = m.connections.find((connection) => connection.kept && connection.url === url);
  const connection = connectionWith(m, relayAt(m, url) || kept?.relay || m.owner.id)?.id ?? "";
  m.sockets = [...m.sockets, { url, relay: "", epoch: 0, switched: 0, answered: false, searching: false, dialledAt: m.now, spokeAt: 0, queuedUntil: 0 }];
  m.do({ kind: "dial", url, connection, unreached: unreached(m) && url !== m.owner.url ? m.owner.id : "" });
  return true;
}

/**
 * Whether the room may be somewhere that the client does not know.
 * @param {State} m
 */
export function isLost(m) {
  if (!m.owner.id || m.route.epoch < m.announcedEpoch) return true;
  const socket = socketWith(m, m.owner.id);
  const connection = connectionWith(m, m.owner.id);
  if (connection?.kept) return m.now - m.ownerlessSince >= SEARCH_EVERY_MS;
  if (!connection?.up) return !socket && m.now - m.ownerlessSince >= SEARCH_EVERY_MS;
  // A first standby that has no socket may have no connection either, as after its restart. It then needs a dial to take the room.
  const first = m.firstStandby.id;
  return connection.silence >= (socketWith(m, first) || (!first && socket) ? TAKEOVER_WITHIN_MS : SEARCH_EVERY_MS);
}

/**
 * Asks the next of the other nodes for its route.
 * @param {State} m
 */
export function search(m) {
  if (linesOf(m).length > 0) return;
  // The cluster is reachable and has no store, so more dials would only keep it so. A failover is never slowed.
  const crowded = m.busyAnswers >= ENOUGH_TRIES && m.connections.length === 0;
  if (m.now < m.nextSearch && (crowded || m.owner.id || m.sockets.length > 0)) return;
  // While one node answers, only it and the standbys are asked. A token's other URLs may be the store's.
  const asked = socketAt(m, m.guide);
  const guided = m.guide && (!asked || m.now - asked.dialledAt < SEARCH_EVERY_MS);
  const asks = (/** @type {string} */ url) => url !== m.owner.url && (!guided || url === m.guide || relayAt(m, url));
  if (!m.nodes.some(({ url }) => asks(url) && !socketWith(m, relayAt(m, url)) && dial(m, url))) return;
  m.nextSearch = m.now + (crowded ? 1.5 * pause(m, m.busyAnswers - 1) : searchPause(m));
}

/**
 * The sockets that wait in a node's line. A client with a connection is failing over, and is never held back.
 * @param {State} m
 */
function linesOf(m) {
  return m.sockets.filter((socket) => m.connections.length === 0 && !socket.relay && m.now < socket.queuedUntil);
}

/**
 * Leaves the client in one line: the owner's, or else the first that it joined.
 * @param {State} m
 */
export function keepOneLine(m) {
  const lines = linesOf(m);
  const kept = lines.find(({ url }) => url === m.owner.url) ?? lines[0];
  for (const socket of without(lines, kept)) hangUp(m, socket);
}

/**
 * Negative until a search has become a wait for a slow owner.
 * @param {State} m
 */
export function needlessRedirects(m) {
  return m.redirects - (m.connections.length === 0 ? ENOUGH_FOR_NEWCOMER : ENOUGH_REDIRECTS);
}

/**
 * What follows each dial that asks where the room is.
 * @param {State} m
 */
export function searchPause(m) {
  return needlessRedirects(m) < 0 ? SEARCH_EVERY_MS : jittered(m, doubled(FIRST_WAIT_MS, needlessRedirects(m), LONGEST_WAIT_MS));
}

/**
 * Lets a search that has slowed down make its next dial at once.
 * @param {State} m
 */
function endWait(m) {
  if (needlessRedirects(m) < 0) return;
  m.nextSearch = m.now;
  for (const node of m.nodes) if (node.failures === 0) node.due = Math.min(node.due, m.now);
}

/** @param {State} m */
export function forgetRedirects(m) {
  endWait(m);
  m.redirects = 0;
}

/**
 * @param {State} m
 * @param {Socket} socket
 */
export function noteAnswer(m, socket) {
  if (socket.url === m.owner.url) {
    m.tries.fair = 0; // even a refusal shows that it can be reached
  } else {
    m.tries.othersAnswered = true;
    m.othersTook = m.now - socket.dialledAt;
  }
}

/** @param {State} m */
export function noteFailedTry(m) {
  m.tries.failed++;
  endWait(m); // each try needs a dial beside it to be fair
  if (ownerWorks(m)) {
    m.tries.fair = 0;
  } else {
    if (m.tries.othersAnswered) m.tries.fair++;
    // A socket that is already open proves nothing. The standby has to answer a new dial, as the owner must.
    const socket = socketWith(m, m.firstStandby.id);
    if (socket) hangUp(m, socket);
  }
  m.tries.othersAnswered = false;
}

/**
 * Whether the owner's media flows while no socket could bring a route.
 * @param {State} m
 */
export function shutOut(m) {
  return m.tries.failed >= ENOUGH_TRIES && ownerWorks(m) && !socketWith(m, m.firstStandby.id);
}

/** @param {State} m */
export function unreached(m) {
  return m.tries.fair >= ENOUGH_TRIES && !ownerWorks(m);
}
