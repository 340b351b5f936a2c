// Decides which sockets and media connections a client keeps, and which connection it uses.
// It is pure: events and the time go in, and actions come out.
//
// internal/client/failover is the same machine in Go, function for function. It explains each event and action, and both run the scripts in its testdata.

import { expireConnections, offered, onConnection, setupTime } from "./failover/connections.js";
import { expireKept, mayUse } from "./failover/kept.js";
import { connectionWith, historyOf, nodeAt, ownerWorks, socketWith } from "./failover/lookups.js";
import { STANDBY_SETUP_MS } from "./failover/pauses.js";
import { arrangeSockets, expireSockets, onSocket, QUICK_TRY_MS } from "./failover/sockets.js";
import { NO_ROUTE, State } from "./failover/state.js";

/** @import { Action, Event } from "./failover/state.js" */

/** A hidden tab's tick. A longer gap is the client's own freeze, and counts against nobody. */
const LONGEST_STEP_MS = 1000;

/** One stay in a lesson. It dials at its first tick. */
export class Failover {
  #state = new State();

  /**
   * @param {number} now
   * @param {string[]} urls
   * @param {() => number} random gives numbers from 0 up to 1
   */
  constructor(now, urls, random) {
    const m = this.#state;
    m.lastStep = now;
    m.random = random;
    for (const url of urls) nodeAt(m, url);
  }

  /** For a client that reports `announced`, and can `keep`. */
  keepConnections() {
    this.#state.keeps = true;
  }

  /**
   * Takes an event, and returns what to do about it. Do all of that before the next step.
   * @param {number} now
   * @param {Event} event
   * @returns {Action[]}
   */
  step(now, event) {
    const m = this.#state;
    if (m.ended) return [];
    m.now += Math.min(Math.max(0, now - m.lastStep), LONGEST_STEP_MS);
    m.lastStep = Math.max(m.lastStep, now);
    m.actions = [];
    if ("url" in event) {
      onSocket(m, event);
    } else if (event.kind === "offer") {
      offered(m, event.relay, event.connection);
    } else if (event.kind === "tick") {
      // Only a tick gives up: after a freeze, the next event in the queue may be the one awaited.
      expireConnections(m);
      expireKept(m);
      expireSockets(m);
    } else {
      onConnection(m, event);
    }
    if (m.ended) return m.actions;
    useOwner(m);
    arrangeSockets(m);
    tellOwner(m);
    showFlow(m);
    return m.actions;
  }

  /** The route's epoch while its owner cannot reach the store, or zero. A client that leaves meanwhile names it, and tells only the owner. */
  get isolatedEpoch() {
    const m = this.#state;
    const { epoch, at } = m.isolated;
    return epoch === m.route.epoch && m.now - at < QUICK_TRY_MS ? epoch : 0;
  }

  get ownerURL() {
    return this.#state.owner.url;
  }

  /** The highest route that a relay has sent, as each dial names it. */
  get seen() {
    const m = this.#state;
    return m.told === NO_ROUTE ? "" : `${m.told.epoch}.${m.told.revision}`;
  }
}

/** @param {State} m */
function useOwner(m) {
  const connection = connectionWith(m, m.owner.id);
  if (!connection || connection.used || !mayUse(m, connection)) return;
  connection.used = true;
  connection.kept = false;
  connection.heardAt = m.now;
  connection.upBy = Math.min(connection.upBy, m.now + setupTime(m, connection.relay));
  m.do({ kind: "use", relay: connection.relay, epoch: m.route.epoch });
}

/** @param {State} m */
function tellOwner(m) {
  const socket = socketWith(m, m.owner.id);
  if (!socket || m.assumed) return;
  if (socket.switched !== m.route.epoch) {
    socket.switched = m.route.epoch;
    m.do({ kind: "switched", url: socket.url, epoch: m.route.epoch });
  }
  for (const { id } of m.route.standbys) {
    const history = historyOf(m, id);
    if (connectionWith(m, id) || m.now < history.reopenAt) continue;
    Object.assign(history, { reopenAt: m.now + STANDBY_SETUP_MS, expected: false });
    m.do({ kind: "reopen", url: socket.url, relay: id });
  }
}

/** @param {State} m */
function showFlow(m) {
  if (m.flowing === ownerWorks(m)) return;
  m.flowing = !m.flowing;
  m.do({ kind: m.flowing ? "flowing" : "interrupted" });
}
