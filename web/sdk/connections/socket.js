import { BOND_WITHIN_MS, Carriers } from "./carriers.js";
import { CLOSE, MESSAGE, OPEN, PING } from "./envelopes.js";
import { PROTOCOL } from "../protocol.js";
import { Ticket } from "./ticket.js";

/** @import { Envelope } from "./envelopes.js" */
/** @import { Message } from "../protocol.js" */

/** Spans a lost segment or two. Past this, TCP is backing off or the socket is dead, and a new one is quicker. */
const PONG_WITHIN_MS = 1000;
/** A third of what a relay waits for an answer. */
const BUSY_PING_EVERY_MS = 1000;
/** How long a dial whose WebSocket has failed waits for the channel to answer. */
const ANSWER_BY_CHANNEL_WITHIN_MS = 400;

/** The WebSocket to one node, and the control channel beside it. It reports nothing once it is closed. */
export class Socket {
  /** @type {string | undefined} known once the relay has said welcome */
  relay;
  /** While an offer is being answered, when it came or the relay was last pinged. */
  busySince = Infinity;
  /** When the relay last answered a ping by TCP. */
  pongAt = -Infinity;
  /** @type {Ticket | undefined} */
  ticket;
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
  #carriers = new Carriers();
  /** @type {((kind: number, number: number, body: string) => void) | undefined} once a channel has been asked to carry it */
  #toChannel;
  #dialledAt = performance.now();
  #webSocketFailed = false;
  /** The numbered messages that it has brought. */
  #byWebSocket = 0;
  /** Since when the WebSocket has brought nothing, though the channel is ahead of it. */
  #behindSince = Infinity;

  /**
   * @param {string} url
   * @param {{token: string, query: URLSearchParams}} credentials
   * @param {{message: (message: Message) => void, lost: (cause: unknown) => void}} hooks
   */
  constructor(url, credentials, hooks) {
    this.url = url;
    const { query } = credentials;
    this.id = Number(query.get("socket"));
    /** The connection that its dial names. */
    this.connection = query.get("connection");
    this.#credentials = credentials;
    this.#hooks = hooks;
  }

  /**
   * Opens the WebSocket. See dialler.js.
   * @param {(opened: boolean) => void} settled told whether that succeeded, unless it is called off
   */
  connect(settled) {
    const { token, query } = this.#credentials;
    const webSocket = (this.#socket = new WebSocket(`${this.url}/v1/signal?${query}`, [PROTOCOL, `token.${token}`]));
    const { signal } = (this.#listening = new AbortController());
    let opened = false;
    webSocket.addEventListener("open", () => {
      settled((opened = true));
      this.#useWebSocket();
    }, { signal });
    webSocket.addEventListener("close", () => {
      if (!opened) settled(false);
      this.fail();
    }, { signal });
    webSocket.addEventListener("message", ({ data }) => this.#receive(data), { signal });
  }

  #useWebSocket() {
    if (!this.open || this.#carriers.webSocket) return;
    if (!this.#carriers.addWebSocket((text) => this.open && this.#socket?.send(text))) this.#behindSince = -Infinity; // it is too late
  }

  /**
   * Asks a control channel to carry the socket too, unless one has been asked. The relay takes the dial from whichever brings it first.
   * @param {(envelope: Envelope) => void} send
   */
  useChannel(send) {
    if (this.#toChannel) return;
    if (this.relay) this.ticket?.settle();
    this.#toChannel = (kind, number, body) => send({ kind, socket: this.id, number, body });
    this.#toChannel(OPEN, this.#carriers.received, `${this.#credentials.token} ${this.#credentials.query}`);
  }

  /**
   * Sends the dial on a prepared connection too.
   * @param {import("./connection.js").Connection} connection
   */
  usePrepared(connection) {
    connection.onEnvelope = (envelope) => envelope.socket === this.id && !this.closed.aborted && this.deliver(envelope);
    this.useChannel((envelope) => connection.send(envelope));
  }

  /**
   * Has the dial posted too, if it is slow.
   * @param {() => boolean} mayAsk
   */
  requestTicket(mayAsk) {
    this.ticket = new Ticket(this, this.#credentials, mayAsk);
  }

  /** @param {Message[]} messages the socket's first */
  takeTicket(messages) {
    messages.forEach((message, i) => this.closed.aborted || this.#receive(JSON.stringify(message), i + 1));
  }

  /** @param {Envelope} envelope one of this socket's, from the channel */
  deliver({ kind, number, body }) {
    const { received, webSocket } = this.#carriers;
    const gap = !webSocket && number > received + (kind === MESSAGE ? 1 : 0); // which nothing will fill
    if (kind === OPEN) this.#carriers.addChannel((number, text) => this.#toChannel?.(MESSAGE, number, text), number);
    else if (kind === PING) this.#toChannel?.(PING, number, "");
    else if (kind === MESSAGE && !gap) this.#receive(body, number);
    else if (kind === MESSAGE || (kind === CLOSE && (gap || number === received))) this.#hooks.lost(`no connection to ${this.url}`);
  }

  /**
   * @param {string} text
   * @param {number} [number] unless it came by the WebSocket
   */
  #receive(text, number) {
    try {
      const [message, byTcp] = [JSON.parse(text), number === undefined];
      number ??= message.type === "quality" ? 0 : ++this.#byWebSocket;
      if (message.type === "pong" && byTcp) {
        this.pongAt = performance.now();
        for (const resolve of this.#echoes.splice(0)) resolve(true);
      }
      const isNext = this.#carriers.take(number);
      if (byTcp) this.#behindSince = this.#byWebSocket < this.#carriers.received ? performance.now() : Infinity;
      else if (isNext && this.#socket) this.#behindSince = Math.min(this.#behindSince, performance.now());
      if (!isNext) return;
      if (message.type === "pong") this.#awaitedSince = (message.id ?? 0) < this.#pings ? performance.now() : Infinity;
      if (message.type === "queued") this.ticket?.askNoMore();
      if (message.type === "offer") this.ticket?.settle();
      if (message.type === "welcome") this.#settleConnection(message.connection);
      this.#hooks.message(message);
    } catch (error) {
      if (!this.closed.aborted) this.#hooks.lost(error);
    }
  }

  /** @param {string} welcomed if that is not the connection which the dial named, the socket needs the new one's channel */
  #settleConnection(welcomed) {
    const named = this.#credentials.query.get("prepared") ?? this.connection;
    if (welcomed === named && this.#toChannel) this.ticket?.settle();
    if (welcomed !== named && named) this.#toChannel = this.#carriers.channel = undefined;
  }

  /** Closes the WebSocket without a report, so that another may be opened. */
  withdraw() {
    this.#listening?.abort();
    this.#socket?.close();
  }

  /** Ends the socket with its WebSocket. If that never opened, the channel may carry the socket for a while. */
  fail() {
    this.#webSocketFailed = true;
    this.#behindSince = Math.min(this.#behindSince, performance.now());
    if (this.#carriers.webSocket || !this.#toChannel) this.#hooks.lost(`no connection to ${this.url}`);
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
    if (this.closed.aborted) return;
    this.#useWebSocket();
    if (performance.now() - this.#dialledAt >= BOND_WITHIN_MS) this.#carriers.forget();
    this.#carriers.send(JSON.stringify(message));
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

  /** Whether a confirmation is overdue, or it has done without a WebSocket for long enough. */
  get stalled() {
    const now = performance.now();
    const unanswered = this.#webSocketFailed && !this.#carriers.channel && now - this.#dialledAt >= ANSWER_BY_CHANNEL_WITHIN_MS;
    return now - this.#awaitedSince > PONG_WITHIN_MS || now - this.#behindSince >= BOND_WITHIN_MS || unanswered;
  }

  close() {
    this.#closing.abort();
    this.#toChannel?.(CLOSE, this.#carriers.sent, "");
    for (const resolve of this.#echoes.splice(0)) resolve(false);
    this.withdraw();
  }
}
