import { Connection } from "./connection.js";
import { newClientID, queryOf } from "./query.js";
import { post } from "./ticket.js";
import { baseURL } from "../protocol.js";

/** @import { Report } from "./connection.js" */
/** @import { Description } from "../protocol.js" */
/** @typedef {Description & {relay: string, connection: string, ice_servers?: RTCIceServer[]}} PreparedOffer */

/** The pause between attempts grows between these, so a lobby that is left open costs the cluster little. */
const [FIRST_PAUSE_MS, PAUSE_GROWTH, LONGEST_PAUSE_MS] = [1000, 1.25, 10_000];
/** Nobody waits for either, so both allow for a very lossy link. */
const [REPLY_WITHIN_MS, UP_WITHIN_MS] = [10_000, 4000];

/** Keeps a connection with the lesson's relay until a join takes it. It has none while nobody is in the lesson. */
export class Preparation {
  client = newClientID();
  /** @type {Connection | undefined} */
  connection;
  /** The URL of its relay. */
  url = "";
  /** @type {Promise<boolean>} whether the first attempt has connected */
  first;
  /** @type {Report} takes the connection's events */
  #report = () => {};
  #options;
  #stopped = new AbortController();
  #failures = 0;

  /**
   * @param {{urls: string[], token: string, forceTurn: boolean}} options
   * @param {Promise<unknown>} featuresKnown
   */
  constructor({ urls, ...options }, featuresKnown) {
    this.#options = { ...options, urls: urls.map(baseURL) };
    this.first = featuresKnown.then(() => this.#attempt());
    this.first.then(() => this.#keep());
  }

  /**
   * Makes no more attempts, and closes the connection unless it is up and fit for such a join.
   * @param {{urls: string[], forceTurn: boolean}} [join]
   */
  stop(join) {
    this.#stopped.abort();
    const { urls, forceTurn } = this.#options;
    if (this.connection?.up && join?.forceTurn === forceTurn && join.urls.some((url) => urls.includes(baseURL(url)))) return;
    this.#discard();
  }

  /**
   * Gives up the connection to a join that a relay has welcomed on it. Otherwise it is closed.
   * @param {string} id of the connection that the relay names
   * @param {Report} report takes its events from now on
   */
  handOver(id, report) {
    if (this.connection?.id !== id) return void this.#discard();
    const { connection } = this;
    [this.connection, this.#report] = [undefined, report];
    queueMicrotask(() => connection.up && report("up"));
    return connection;
  }

  #discard() {
    this.connection?.close();
    this.connection = undefined;
  }

  async #keep() {
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(pauseMs * PAUSE_GROWTH, LONGEST_PAUSE_MS)) {
      await this.#wait(pauseMs * (0.75 + Math.random() / 2));
      if (this.#stopped.signal.aborted) return;
      if (!this.connection?.up) await this.#attempt();
    }
  }

  /** It never rejects: the join says what is wrong. */
  async #attempt() {
    try {
      this.#discard();
      let offer = await this.#fetchOffer();
      if (offer && !this.#options.forceTurn) {
        if (await this.#connect(offer, false)) return true;
        offer = offer.ice_servers && (await this.#fetchOffer());
      }
      return offer !== undefined && (await this.#connect(offer, true));
    } catch {
      this.#failures++;
      return false;
    }
  }

  /** @returns {Promise<PreparedOffer | undefined>} */
  async #fetchOffer() {
    const { urls } = this.#options;
    let message = await this.#ask(urls[this.#failures % urls.length]);
    if (message?.type === "route") message = await this.#ask(baseURL(message.route.owner.url));
    if (message?.error?.final) this.stop();
    else if (message?.error) this.#failures++;
    return message?.type === "offer" ? message : undefined;
  }

  /** @param {string} url */
  async #ask(url) {
    this.#stopped.signal.throwIfAborted();
    const request = new AbortController();
    this.#wait(REPLY_WITHIN_MS).then(() => request.abort());
    const response = await post((this.url = url), "prepare", { token: this.#options.token, query: queryOf({ client: this.client, socket: "1" }) }, request.signal);
    const [message] = await response.json();
    this.#stopped.signal.throwIfAborted();
    return message;
  }

  /**
   * @param {PreparedOffer} offer
   * @param {boolean} viaTurn
   */
  async #connect(offer, viaTurn) {
    const changed = new Promise((resolve) => (this.#report = resolve));
    const transport = { iceServers: offer.ice_servers ?? [], viaTurn };
    const connection = (this.connection = new Connection({ relay: offer.relay, id: offer.connection }, transport, (...event) => this.#report(...event)));
    connection.onHello = (hello) => connection.send(hello);
    connection.answer({ sdp: offer.sdp, publish: offer.publish });
    await Promise.race([changed, this.#wait(UP_WITHIN_MS)]);
    if (!connection.up) this.#discard();
    return connection.up;
  }

  /**
   * Ends early at `stop`.
   * @param {number} ms
   */
  #wait(ms) {
    const { signal } = this.#stopped;
    return new Promise((resolve) => {
      const end = () => resolve((clearTimeout(timer), signal.removeEventListener("abort", end)));
      const timer = setTimeout(end, signal.aborted ? 0 : ms);
      signal.addEventListener("abort", end);
    });
  }
}
