// TCP's timer doubles with each loss, so a join that waits for one WebSocket can take many seconds. A slow dial is therefore
// also posted, on one new connection after another. The first reply, the ticket, has the socket's messages up to its offer.
// The answer to that offer then goes ahead of the socket, as a hello. See journal/tickets.md.

import { Envelopes } from "./envelopes.js";
import { BUSY_HOLDS_MS } from "./failover/pauses.js";
import { versionOf } from "./lines.js";

/** @import { Envelope } from "./envelopes.js" */
/** @import { Socket } from "./socket.js" */
/** @typedef {{token: string, query: URLSearchParams}} Credentials */

const HELLO = 16;
/** Longer than most bursts of loss. A WebSocket on a good link has opened by then, and costs the relay no request. */
const ASK_EVERY_MS = 100;
/** So many are skipped if the WebSocket has opened before the first. It more likely waits for the store than for TCP. */
const OPEN_SOCKET_TURNS = 4;
/** A browser opens no more connections to one host. */
const MOST_REQUESTS = 6;
/** A crowd that keeps dialling a slow cluster must not multiply its load. So a client makes so many requests, and then one now and then. */
const [REQUEST_BURST, REQUEST_EVERY_MS] = [2 * MOST_REQUESTS, 2000];
/** The relay has the dial, and is busy. */
const HELD = 202;

/**
 * It needs no preflight, which would cost a round trip.
 * @param {string} url a node's
 * @param {"ticket" | "hello" | "prepare"} path
 * @param {Credentials} credentials
 * @param {AbortSignal} signal
 * @param {Uint8Array} [more] of the body
 */
export function post(url, path, { token, query }, signal, more) {
  const body = more ? new Uint8Array([...new TextEncoder().encode(`${token} `), ...more]) : token;
  return fetch(`${url.replace(/^ws/, "http")}/v1/${path}?${query}`, { method: "POST", body, credentials: "omit", referrerPolicy: "no-referrer", signal });
}

/** The requests that one client may still make. */
export class TicketAllowance {
  #fullAt = 0;
  #busyUntil = 0;

  /** @param {boolean} busy */
  noteBusy(busy) {
    this.#busyUntil = busy ? performance.now() + BUSY_HOLDS_MS : 0;
  }

  /** @param {boolean} resumes whether it is a dial to the owner, by a client that has been welcomed */
  take(resumes) {
    if (!resumes && performance.now() < this.#busyUntil) return false;
    const owedMs = Math.max(0, this.#fullAt - performance.now()) + REQUEST_EVERY_MS;
    const allowed = owedMs <= REQUEST_BURST * REQUEST_EVERY_MS;
    if (allowed) this.#fullAt = performance.now() + owedMs;
    return allowed;
  }
}

/** The requests for one socket's ticket. If they fail, as under a page's policy or on an older relay, the WebSocket works alone. */
export class Ticket {
  #socket;
  #credentials;
  #requests = 0;
  #failed = false;
  #settled = new AbortController();
  #timer;

  /**
   * @param {Socket} socket
   * @param {Credentials} credentials
   * @param {() => boolean} mayAsk
   */
  constructor(socket, credentials, mayAsk) {
    this.#socket = socket;
    this.#credentials = credentials;
    let openFor = 0;
    this.#timer = setInterval(() => {
      if (socket.open && this.#requests === 0 && openFor++ < OPEN_SOCKET_TURNS) return;
      if (this.#requests < MOST_REQUESTS && mayAsk()) this.#ask();
    }, ASK_EVERY_MS);
    socket.closed.addEventListener("abort", () => this.settle());
  }

  /** For when the relay has the dial. Requests under way go on. */
  askNoMore() {
    clearInterval(this.#timer);
  }

  /** Ends the requests, since the offer has come. */
  settle() {
    this.askNoMore();
    this.#settled.abort();
  }

  /**
   * Posts the hello if the dial was slow. A connection is then open, and the control channel needs three more round trips.
   * @param {Envelope} hello
   */
  postHello(hello) {
    if (this.#requests === 0 || this.#failed) return;
    const { url, closed } = this.#socket;
    new Envelopes((value) => void post(url, "hello", this.#credentials, closed, value).catch(() => {}), () => {}).send(hello);
  }

  async #ask() {
    this.#requests++;
    try {
      const response = await post(this.#socket.url, "ticket", this.#credentials, this.#settled.signal);
      if (!response.ok) throw new Error(response.statusText);
      if (response.status === HELD) this.askNoMore();
      this.#socket.takeTicket(await response.json());
      this.settle();
    } catch {
      this.#failed ||= !this.#settled.signal.aborted;
      this.askNoMore();
    }
  }
}

/**
 * @param {string} offer the SDP of one for a connection that is not up
 * @param {string} answer
 * @returns {Envelope}
 */
export function helloOf(offer, answer) {
  return { kind: HELLO, socket: 0, number: versionOf(offer), body: `${/^a=ice-pwd:(.*)/m.exec(offer)?.[1]} ${answer.replace(/^a=candidate:.*\r\n/gm, "")}` };
}
