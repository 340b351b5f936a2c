import { Age } from "./age.js";
import { Dialler } from "./dialler.js";
import { queryOf } from "./query.js";
import { Socket } from "./socket.js";

/** @import { Message, Relay } from "../protocol.js" */

/** Long enough to fall back to TURN on a lossy link. */
export const JOIN_TIMEOUT_MS = 20_000;
/** A relay says `queued` once a second. A join's wait in line is not held against it, up to two minutes in all. */
const [QUEUED_EVERY_MS, LONGEST_IN_LINE_MS] = [1000, 100_000];

/** How one stay presents itself to the nodes, from its first dial to its `leave`. */
export class Dials {
  age = new Age();
  /** Whether the client keeps its connections across a move. */
  keeps = false;
  #client;
  #dialler = new Dialler();
  #made = 0;
  #welcomed = false;
  /** @type {Set<string>} the URLs dialled, until the first welcome */
  #firstDials = new Set();
  #inLineMs = 0;
  #queuedAt = -Infinity;

  /**
   * @param {string} client its id
   * @param {string} token
   */
  constructor(client, token) {
    this.#client = client;
    this.token = token;
  }

  /** The part of the wait in line that is not held against a join. */
  get excusedMs() {
    return Math.min(this.#inLineMs, LONGEST_IN_LINE_MS);
  }

  tick() {
    this.age.advance();
    this.#dialler.tick();
  }

  /**
   * Throws if the browser forbids the URL.
   * @param {string} url
   * @param {{seen: string, connection: string, unreached: string, prepared?: string}} says
   * @param {ConstructorParameters<typeof Socket>[2]} hooks
   */
  dial(url, { seen, connection, unreached, prepared }, hooks) {
    const [age, keeps, id] = [String(this.age.ms), this.keeps ? "1" : "", String(++this.#made)];
    const first = seen && !this.#welcomed && this.age.ms < JOIN_TIMEOUT_MS ? "1" : "";
    const query = queryOf({ client: this.#client, age, keeps, socket: id, connection, prepared, unreached, seen, first });
    const socket = new Socket(url, { token: this.token, query }, hooks);
    this.#dialler.dial(socket);
    if (!this.#welcomed) this.#firstDials.add(url);
    return socket;
  }

  /**
   * @param {Socket} socket
   * @param {boolean} toOwner
   */
  requestTicket(socket, toOwner) {
    socket.requestTicket(() => this.#dialler.tickets.take(toOwner && this.#welcomed));
  }

  /**
   * Notes whether the cluster is busy. Only a WebSocket's word counts, since some networks pass nothing but tickets.
   * @param {Socket} socket
   * @param {Message} message
   */
  hear(socket, message) {
    const busy = message.type === "queued" || (message.type === "error" && message.error.code === "unavailable");
    if (message.type === "welcome" || (busy && socket.open)) this.#dialler.tickets.noteBusy(busy);
    if (message.type !== "queued") return;
    const now = performance.now();
    [this.#inLineMs, this.#queuedAt] = [this.#inLineMs + Math.min(now - this.#queuedAt, QUEUED_EVERY_MS), now];
  }

  /** For a welcome that the client has taken. */
  noteWelcome() {
    this.#welcomed = true;
    this.#firstDials.clear();
  }

  /** @param {Relay[]} relays those that it may have to dial again */
  learn(relays) {
    this.#dialler.learn(relays.map(({ url }) => url));
  }

  /**
   * Says `leave`, and closes the sockets. An owner that has no store lets us back in after a reload, but only if no other node knows that we left.
   * @param {Socket[]} sockets
   * @param {Relay[]} routed the owner, and then the standbys
   * @param {{epoch: number, url: string, relay?: string}} isolated that owner, whose epoch is zero while it has the store
   */
  leave(sockets, [owner, ...standbys], isolated) {
    const { epoch } = isolated;
    // Firefox closes a page's sockets as soon as the next page is asked for, long before `pagehide`.
    const open = sockets.filter(({ open }) => open);
    const untold = open.length === 0 && owner ? [epoch ? isolated.url : owner.url] : [];
    // The owner may die before it has stored the word.
    if (!epoch && !open.some(({ relay }) => relay && relay !== owner?.id)) untold.push(...standbys.map(({ url }) => url));
    // A dial with no answer may have arrived, and its close would pass for a crash.
    if (!epoch) untold.push(...this.#firstDials);
    for (const url of new Set(untold)) {
      const address = `${url.replace("ws", "http")}/v1/signal?client=${this.#client}${epoch ? `&epoch=${epoch}` : ""}`;
      // React Native and Node.js have no beacons, and a browser's user may turn them off.
      if (typeof globalThis.navigator?.sendBeacon === "function") globalThis.navigator.sendBeacon(address, this.token);
      else fetch(address, { method: "POST", body: this.token, mode: "no-cors", credentials: "omit" }).catch(() => {});
    }
    for (const socket of sockets) {
      if (!epoch) socket.send({ type: "leave" });
      else if (socket.relay && socket.relay === isolated.relay) socket.send({ type: "leave", epoch });
      socket.close();
    }
  }
}
