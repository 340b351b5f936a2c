/** @import { Relay } from "../../protocol.js" */
/** @typedef {{epoch: number, revision: number, owner: Relay, standbys: Relay[]}} Route */

/**
 * A socket is named by its URL, and a connection by its relay.
 * @typedef {{kind: "route", url: string, route: Route}
 *   | {kind: "welcome", url: string, relay: string, connection: string}
 *   | {kind: "error", url: string, code: string, final: boolean}
 *   | {kind: "isolated" | "queued" | "spoke" | "disconnected", url: string}} SocketEvent
 * @typedef {{kind: "up" | "failed" | "media" | "announced" | "heard" | "quiet", relay: string, epoch?: number}} ConnectionEvent
 * @typedef {SocketEvent | ConnectionEvent | {kind: "offer", relay: string, connection: string} | {kind: "tick"}} Event
 */
/** @typedef {"stalled" | "silent"} Reason */
/**
 * @typedef {{kind: "dial", url: string, connection: string, unreached: string}
 *   | {kind: "hangup", url: string, reason?: Reason}
 *   | {kind: "open", relay: string, connection: string}
 *   | {kind: "close", relay: string, reason?: Reason}
 *   | {kind: "keep", relay: string}
 *   | {kind: "use", relay: string, epoch: number}
 *   | {kind: "switched", url: string, epoch: number}
 *   | {kind: "reopen", url: string, relay: string}
 *   | {kind: "searching", url: string}
 *   | {kind: "flowing" | "interrupted" | "end"}} Action
 */

/** @typedef {{url: string, failures: number, due: number}} Node a URL that may be dialled */
/**
 * @typedef {object} Socket
 * @property {string} url
 * @property {string} relay from its welcome
 * @property {number} epoch of the last route that it brought
 * @property {number} switched the last epoch that it has reported
 * @property {boolean} answered
 * @property {boolean} searching it has reported the present search
 * @property {number} dialledAt
 * @property {number} queuedUntil
 * @property {number} spokeAt
 */
/**
 * @typedef {object} Connection
 * @property {string} relay
 * @property {string} url
 * @property {string} id
 * @property {boolean} up
 * @property {number} upBy
 * @property {boolean} used
 * @property {number} heardAt
 * @property {number} silence
 * @property {boolean} kept
 * @property {number} keptUntil
 * @property {number} announced the last epoch that it has brought since it was kept
 * @property {number} strays moments in which it has brought packets since it was kept
 * @property {number} strayedAt
 * @property {number} near an epoch that is a little below any which it can announce
 */
/**
 * What outlasts the connections with one relay.
 * @typedef {object} History
 * @property {number} failures connections in a row that did not come up
 * @property {string} closed the id of the last one closed
 * @property {number} reopenAt
 * @property {boolean} expected until then, an offer should come unasked
 * @property {boolean} abandoned the relay may keep its end of the last one closed, and so offer nothing unasked
 */

/** @type {Relay} */
const NOBODY = { id: "", url: "" };
/** @type {Route} */
export const NO_ROUTE = { epoch: 0, revision: 0, owner: NOBODY, standbys: [] };
/** The case against an owner whose socket does not open. A try is fair if another node answered meanwhile. */
export const noTries = () => ({ failed: 0, fair: 0, othersAnswered: false });

/** All that the machine knows. */
export class State {
  /** @type {Action[]} */
  actions = [];
  keeps = false;
  ended = false;
  flowing = false;
  /** Leaves out the client's freezes. Every other time is on this clock. */
  now = 0;
  lastStep = 0;
  random = Math.random;

  /** The highest that a relay has sent. */
  told = NO_ROUTE;
  /** The one in force. */
  route = NO_ROUTE;
  /** The route comes from a standby's media, and no relay has confirmed it. */
  assumed = false;
  /** The highest that has come by UDP. */
  announcedEpoch = 0;
  /** The epoch whose owner last said that it cannot reach the store, and when. */
  isolated = { epoch: 0, at: 0 };

  /** @type {Node[]} in the order in which a search tries them */
  nodes = [];
  // These two lists are replaced and never changed, so a loop over one may close what it visits.
  /** @type {Socket[]} */
  sockets = [];
  /** @type {Connection[]} */
  connections = [];
  /** @type {Map<string, History>} by relay */
  histories = new Map();

  /** When the owner last changed, or lost a socket or a connection. */
  ownerlessSince = 0;
  nextSearch = 0;
  /** `unavailable`s since the last welcome. */
  busyAnswers = 0;
  /** `elsewhere`s in this search, since the owner last changed. */
  redirects = 0;
  /** The URL that gave the last `elsewhere`, unless it has failed since. */
  guide = "";
  /** Until when it goes by a node's `queued` or `unavailable`. */
  busyUntil = 0;
  wasLost = false;
  tries = noTries();
  /** From a dial to its answer, which shows how slow the link is. */
  othersTook = 0;

  get owner() {
    return this.route.owner;
  }

  get firstStandby() {
    return this.route.standbys[0] ?? NOBODY;
  }

  /** @param {Action} action */
  do(action) {
    this.actions.push(action);
  }
}

/**
 * @template T
 * @param {T[]} list
 * @param {T} item
 */
export function without(list, item) {
  return list.filter((other) => other !== item);
}
