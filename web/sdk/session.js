import { Connection } from "./connection.js";
import { PROTOCOL } from "./protocol.js";

/** @import { Tracks } from "./connection.js" */
/** @import { Message, Offer, RosterEntry, Welcome } from "./protocol.js" */

/**
 * @typedef {object} SessionHooks
 * @property {(welcome: Welcome) => RTCConfiguration} configure
 * @property {(session: Session, message: Message) => void} message follows the session's own handling
 * @property {(session: Session) => void} changed its connection's state or its receivers did
 * @property {(session: Session, cause: unknown) => void} lost it ended other than by `close`
 */

/** One WebSocket and one PeerConnection to one relay. They begin and end together. */
export class Session {
  /** @type {string | undefined} known once the relay has said welcome */
  relay;
  /** @type {Connection | undefined} */
  connection;
  /** @type {RosterEntry[]} */
  roster = [];
  /** @type {Set<string>} members whose video is paused for bandwidth */
  paused = new Set();
  /** This standby has passed on that our packets do not reach the owner. */
  unheard = false;
  wasConnected = false;
  /** When it was dialled, and later when it was welcomed. */
  since = performance.now();
  /** From the dial to the welcome. */
  openedInMs = 0;

  #socket;
  #hooks;
  #closed = false;

  /**
   * @param {string} url
   * @param {{token: string, query: URLSearchParams}} credentials
   * @param {SessionHooks} hooks
   */
  constructor(url, { token, query }, hooks) {
    this.url = url;
    this.#hooks = hooks;
    this.#socket = new WebSocket(`${url}/v1/signal?${query}`, [PROTOCOL, `token.${token}`]);
    this.#socket.addEventListener("close", () => this.#lose(`no connection to ${url}`));
    this.#socket.addEventListener("message", ({ data }) => {
      try {
        if (!this.#closed) this.#receive(JSON.parse(data));
      } catch (error) {
        this.#lose(error);
      }
    });
  }

  get connected() {
    return this.connection?.state === "connected";
  }

  /** @param {object} message */
  send(message) {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  /** @param {Tracks} tracks */
  publish(tracks) {
    this.connection?.publish(tracks).catch((error) => this.#lose(error));
  }

  close() {
    this.#closed = true;
    this.connection?.close();
    this.#socket.close();
  }

  /** @param {Message} message */
  #receive(message) {
    switch (message.type) {
      case "welcome":
        this.#welcome(message);
        break;
      case "offer":
        this.#answer(message).catch((error) => this.#lose(error));
        break;
      case "roster":
        this.roster = message.people ?? [];
        this.paused = new Set(this.roster.map(({ member }) => member).filter((member) => this.paused.has(member)));
        break;
      case "paused":
        this.paused.add(message.member);
        break;
      case "resumed":
        this.paused.delete(message.member);
        break;
      case "unheard":
      case "heard":
        this.unheard = message.type === "unheard";
        break;
    }
    this.#hooks.message(this, message);
    if (message.type === "error") this.#lose(message.error.message);
  }

  /** @param {Welcome} welcome */
  #welcome(welcome) {
    const config = this.#hooks.configure(welcome);
    this.relay = welcome.relay;
    this.openedInMs = performance.now() - this.since;
    this.since = performance.now();
    this.connection = new Connection(config, () => {
      this.wasConnected ||= this.connected;
      if (this.connection?.state === "failed") this.#lose(`no media path to ${this.url}`);
      else if (!this.#closed) this.#hooks.changed(this);
    });
  }

  /** @param {Offer} offer */
  async #answer(offer) {
    const sdp = await this.connection?.answer(offer);
    if (this.#closed) return;
    this.send({ type: "answer", id: offer.id, sdp });
    this.#hooks.changed(this);
  }

  /** @param {unknown} cause */
  #lose(cause) {
    if (this.#closed) return;
    this.close();
    this.#hooks.lost(this, cause);
  }
}
