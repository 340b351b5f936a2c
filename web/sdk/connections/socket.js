import { PROTOCOL } from "../protocol.js";

/** @import { Message } from "../protocol.js" */

/** Spans a lost segment or two. Past this, TCP is backing off or the socket is dead, and a new one is quicker. */
const PONG_WITHIN_MS = 1000;
/** A third of what a relay waits for an answer. */
const BUSY_PING_EVERY_MS = 1000;

/** The WebSocket to one node. It reports nothing once it is closed. */
export class Socket {
  /** @type {string | undefined} known once the relay has said welcome */
  relay;
  /** While an offer is being answered, when it came or the relay was last pinged. */
  busySince = Infinity;
  /** When the relay last answered a ping. */
  pongAt = -Infinity;
  #credentials;
  #hooks;
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {AbortController | undefined} ends that one's listeners */
  #listening;
  /** @type {Map<string, string>} by type */
  #told = new Map();
  /** Since when a pong has been awaited. */
  #awaitedSince = Infinity;
  #pings = 0;
  /** @type {((answered: boolean) => void)[]} */
  #echoes = [];
  #closing = new AbortController();

  /**
   * @param {string} url
   * @param {{token: string, query: URLSearchParams}} credentials
   * @param {{message: (message: Message) => void, lost: (cause: unknown) => void}} hooks
   */
  constructor(url, credentials, hooks) {
    this.url = url;
    this.#credentials = credentials;
    this.#hooks = hooks;
  }

  /**
   * Opens the WebSocket. See dialler.js.
   * @param {(opened: boolean) => void} settled told whether that succeeded, unless it is called off
   */
  connect(settled) {
    const [{ token, query }, { message, lost }] = [this.#credentials, this.#hooks];
    this.#socket = new WebSocket(`${this.url}/v1/signal?${query}`, [PROTOCOL, `token.${token}`]);
    const { signal } = (this.#listening = new AbortController());
    let opened = false;
    this.#socket.addEventListener("open", () => settled((opened = true)), { signal });
    this.#socket.addEventListener("close", () => {
      if (!opened) settled(false);
      this.fail();
    }, { signal });
    this.#socket.addEventListener("message", ({ data }) => {
      try {
        const parsed = JSON.parse(data);
        if (parsed.type === "pong") {
          this.pongAt = performance.now();
          this.#awaitedSince = (parsed.id ?? 0) < this.#pings ? this.pongAt : Infinity;
          for (const resolve of this.#echoes.splice(0)) resolve(true);
        }
        message(parsed);
      } catch (error) {
        if (!signal.aborted) lost(error);
      }
    }, { signal });
  }

  /** Closes the WebSocket without a report, so that another may be opened. */
  withdraw() {
    this.#listening?.abort();
    this.#socket?.close();
  }

  fail() {
    this.#hooks.lost(`no connection to ${this.url}`);
  }

  get connecting() {
    return this.#socket?.readyState === WebSocket.CONNECTING;
  }

  get open() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  get closed() {
    return this.#closing.signal;
  }

  /** @param {object} message */
  send(message) {
    if (this.open) this.#socket?.send(JSON.stringify(message));
  }

  /**
   * Sends a message that stands until the next of its type, unless it is what stands already.
   * @param {{type: string} & Record<string, unknown>} message
   */
  tell(message) {
    const text = JSON.stringify(message);
    if (text !== this.#told.get(message.type)) this.send(message);
    this.#told.set(message.type, text);
  }

  /** Has the relay confirm all that has been sent. */
  confirm() {
    this.send({ type: "ping", id: ++this.#pings });
    this.#awaitedSince = Math.min(this.#awaitedSince, performance.now());
  }

  /**
   * A relay takes a late answer for a stalled socket, and a new one would bring a slow device the same work again.
   * @param {number} now
   */
  showWork(now) {
    if (now - this.busySince < BUSY_PING_EVERY_MS) return;
    this.busySince = now;
    this.ping();
  }

  /** Asks for a pong, without giving the socket up if that is late. */
  ping() {
    this.send({ type: "ping", id: this.#pings });
  }

  /**
   * Pings, and waits for the next pong.
   * @returns {Promise<boolean>} false if the socket is closed first
   */
  async echo() {
    this.ping();
    return this.open && new Promise((resolve) => this.#echoes.push(resolve));
  }

  /** Whether a confirmation is overdue. */
  get stalled() {
    return performance.now() - this.#awaitedSince > PONG_WITHIN_MS;
  }

  close() {
    this.#closing.abort();
    for (const resolve of this.#echoes.splice(0)) resolve(false);
    this.withdraw();
  }
}
