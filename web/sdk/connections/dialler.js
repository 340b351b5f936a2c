// A browser holds some WebSockets back, and shows a page neither that nor why. It does not hold back a plain request,
// so a probe by `fetch` tells when to open one. Where a page's policy or a proxy lets no probe through, nothing changes.

import { TicketAllowance } from "./ticket.js";

/** @typedef {Pick<import("./socket.js").Socket, "url" | "closed" | "connecting" | "connect" | "withdraw" | "fail">} Socket */

/** Firefox delays a WebSocket by 1.5 times more after each failure to that node, up to a minute. After these, it is under a second. */
const FAILURES_UNPROBED = 3;
/** A WebSocket that has waited this long behind another may be held up by it. */
const HELD_UP_AFTER_MS = 250;
/** Beyond twice what another node took, a probe gets this long. */
const PROBE_SLACK_MS = 100;

/**
 * @typedef {object} Node
 * @property {number} failures of WebSockets, in a row
 * @property {boolean} [answersProbes] undefined until that has been tried
 */
/** @typedef {{since: number, took?: number, ended: Promise<unknown>}} Probe */
/**
 * A WebSocket that is connecting.
 * @typedef {object} Attempt
 * @property {Socket} socket
 * @property {number} since
 * @property {Probe} [probe]
 */

/** Decides when each socket of one stay opens its WebSocket. */
export class Dialler {
  tickets = new TicketAllowance();
  #isFirefox = "mozInnerScreenX" in globalThis;
  /** @type {Map<string, Node>} by URL */
  #nodes = new Map();
  /** @type {Attempt[]} the oldest first */
  #attempts = [];

  /**
   * Finds out, once for each URL, whether a probe that fails will mean anything.
   * @param {string[]} urls
   */
  learn(urls) {
    const unknown = urls.filter((url) => this.#isFirefox && this.#node(url).answersProbes === undefined);
    return Promise.all(unknown.map(async (url) => {
      const node = Object.assign(this.#node(url), { answersProbes: false });
      Object.assign(node, { answersProbes: await probe(url) });
    }));
  }

  /**
   * Throws if the browser forbids the URL.
   * @param {Socket} socket
   */
  dial(socket) {
    const node = this.#node(socket.url);
    if (!node.answersProbes || node.failures < FAILURES_UNPROBED) return this.#connect(socket);
    node.failures = FAILURES_UNPROBED - 1; // if this probe hangs, as on a dead connection that the browser has kept, the next dial has none
    probe(socket.url, socket.closed).then((answered) => {
      if (socket.closed.aborted) return;
      if (answered) return this.#connect(socket);
      node.failures++;
      socket.fail();
    });
  }

  /** A browser lets one WebSocket to an address connect at a time. So one to a silent node steps aside for one to a node that answers. */
  tick() {
    const now = performance.now();
    this.#attempts = this.#attempts.filter(({ socket }) => socket.connecting);
    if (this.#attempts.length < 2 || now - this.#attempts[1].since < HELD_UP_AFTER_MS) return;
    let quickest = Infinity; // of the later ones
    for (const attempt of [...this.#attempts].reverse()) {
      const { socket, probe: { since, took, ended } = this.#probe(attempt) } = attempt;
      if (took !== undefined) {
        quickest = Math.min(quickest, took);
      } else if (now - since > 2 * quickest + PROBE_SLACK_MS) {
        this.#attempts = this.#attempts.filter((other) => other !== attempt);
        socket.withdraw();
        ended.then(() => socket.closed.aborted || this.#connect(socket));
      }
    }
  }

  /** @param {Attempt} attempt */
  #probe(attempt) {
    const since = performance.now();
    /** @type {Probe} */
    const made = { since, ended: probe(attempt.socket.url, attempt.socket.closed).then(() => (made.took = performance.now() - since)) };
    return (attempt.probe = made);
  }

  /** @param {Socket} socket */
  #connect(socket) {
    const node = this.#node(socket.url);
    socket.connect((opened) => (node.failures = opened ? 0 : node.failures + 1));
    this.#attempts.push({ socket, since: performance.now() });
  }

  /** @param {string} url */
  #node(url) {
    const node = this.#nodes.get(url) ?? { failures: 0 };
    this.#nodes.set(url, node);
    return node;
  }
}

/**
 * Whether a node answers. Every release serves this file to any origin, and a proxy's own error page does not pass for it.
 * @param {string} url
 * @param {AbortSignal} [signal]
 */
export function probe(url, signal) {
  return fetch(`${url.replace("ws", "http")}/sdk/index.js`, { method: "HEAD", cache: "no-store", credentials: "omit", signal }).then(({ ok }) => ok, () => false);
}
