import { PathTest } from "./trials.js";

/** @import { Socket } from "./socket.js" */

/** A path test gets this long, and so many round trips more. Browsers repeat a check three times or more in that. */
const [PATIENCE_MS, ROUND_TRIPS] = [350, 4];
/** A pong that is later than twice the quickest, and this, may have sat out an outage. */
const PONG_SLACK_MS = 100;
/** A test is begun again after this, so that an outage cannot put its checks deep into their back-off. */
const LONGEST_TEST_MS = 3000;

/** Asks why UDP delivers nothing. The firewall is to blame only if a path test fails between two prompt answers by TCP. */
export class Inquiry {
  /** @type {"blocked" | "open" | undefined} unknown while TCP does not answer either */
  verdict;
  /** When the verdict became `open`. */
  openAt = Infinity;
  #candidates;
  /** @type {PathTest | undefined} */
  #test;
  /** @type {Socket | undefined} */
  #socket;
  /** @type {number | undefined} while a pong is awaited */
  #pingedAt;
  #pongAt = -Infinity;
  #rttMs = Infinity;

  /** @param {string[]} candidates of the media ports to try */
  constructor(candidates) {
    this.#candidates = candidates;
  }

  /**
   * Call it at each tick.
   * @param {Socket | undefined} socket the owner's
   */
  advance(socket) {
    const now = performance.now();
    if (this.#test?.passed) {
      this.openAt = Math.min(this.openAt, now);
      return (this.verdict = "open");
    }
    if (socket !== this.#socket) [this.#socket, this.#pingedAt, this.#pongAt] = [socket, undefined, -Infinity];
    if (!socket?.open) return (this.verdict = undefined);
    if (this.#pingedAt === undefined) {
      if (!this.#test || now >= this.#dueAt) {
        this.#pingedAt = now;
        socket.ping();
      }
    } else if (socket.pongAt >= this.#pingedAt) {
      this.#answered(socket.pongAt - this.#pingedAt);
      [this.#pingedAt, this.#pongAt] = [undefined, socket.pongAt];
    } else if (now - this.#pingedAt > this.#promptMs) {
      this.verdict = undefined;
    }
    return this.verdict;
  }

  close() {
    this.#test?.close();
  }

  /** When the test has had its time since TCP last answered. */
  get #dueAt() {
    return Math.max(this.#pongAt, this.#test?.begunAt ?? Infinity) + PATIENCE_MS + ROUND_TRIPS * this.#rttMs;
  }

  get #promptMs() {
    return 2 * this.#rttMs + PONG_SLACK_MS;
  }

  /** @param {number} rttMs */
  #answered(rttMs) {
    this.#rttMs = Math.min(this.#rttMs, rttMs);
    const prompt = rttMs <= this.#promptMs;
    this.verdict = this.#test && prompt && this.#pongAt > -Infinity ? "blocked" : undefined;
    if (this.#test && (this.verdict || performance.now() - this.#test.begunAt < LONGEST_TEST_MS)) return;
    this.#test?.close();
    this.#test = new PathTest(this.#candidates); // only now, so that a dead relay's clients make none
  }
}
