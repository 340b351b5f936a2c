import { baseURL } from "./protocol.js";

const FIRST_PAUSE_MS = 250;
const LONGEST_PAUSE_MS = 2000;
/** Past this, the offer or the answer is probably deep in TCP's back-off, and a new session is quicker. */
const FIRST_CONNECT_MS = 2000;
const LONGEST_CONNECT_MS = 16_000;

/** The nodes that we know of, and when each may be dialled again. */
export class Nodes {
  /** @type {Map<string, {failures: number, notBefore: number}>} least recently dialled first */
  #nodes = new Map();

  /** @param {string[]} urls */
  constructor(urls) {
    for (const url of urls) this.learn(url);
  }

  /**
   * @param {string} url
   * @returns {string} its usual spelling, which the other methods take
   */
  learn(url) {
    const base = baseURL(url);
    if (!this.#nodes.has(base)) this.succeeded(base);
    return base;
  }

  /**
   * Takes the next node that may be dialled now, in turn.
   * @param {number} now
   * @param {(url: string) => boolean} suits
   */
  take(now, suits) {
    for (const [url, node] of this.#nodes) {
      if (now < node.notBefore || !suits(url)) continue;
      this.#nodes.delete(url);
      this.#nodes.set(url, node);
      return url;
    }
    return undefined;
  }

  /**
   * How long a session may take from its welcome to a media path.
   * @param {string} url
   */
  patience(url) {
    return Math.min(FIRST_CONNECT_MS * 2 ** this.#failures(url), LONGEST_CONNECT_MS);
  }

  /**
   * Ends the pause before a node's next dial.
   * @param {string} url
   */
  hurry(url) {
    this.#nodes.set(url, { failures: this.#failures(url), notBefore: 0 });
  }

  /** @param {string} url */
  succeeded(url) {
    this.#nodes.set(url, { failures: 0, notBefore: 0 });
  }

  /**
   * @param {string} url
   * @param {number} now
   */
  failed(url, now) {
    const failures = this.#failures(url);
    const pause = Math.min(FIRST_PAUSE_MS * 2 ** failures, LONGEST_PAUSE_MS);
    // A dead relay's thousands of clients should not come back in step.
    this.#nodes.set(url, { failures: failures + 1, notBefore: now + pause * (0.75 + Math.random() / 2) });
  }

  /** @param {string} url */
  #failures(url) {
    return this.#nodes.get(url)?.failures ?? 0;
  }
}
