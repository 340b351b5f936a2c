// The timings are the protocol's.
const COMPLAIN_AFTER_MS = 500;
const SEARCH_AFTER_MS = 1000;

/**
 * One spell of doubt about the owner. It tells the owner's fault from our own
 * outage, in which the standby is silent too. It reads no clock.
 */
export class Suspicion {
  /** @type {Map<number, number>} when each unanswered ping was sent */
  #sentAt = new Map();
  #firstPongAt = Infinity;
  #lastPongAt;
  /** The standby has been answering for long enough to blame the owner. */
  proven = false;
  /** The id of the last pong, which dates a complaint. */
  lastPong = 0;

  /** @param {number} now */
  constructor(now) {
    this.#lastPongAt = now;
  }

  /**
   * @param {number} id
   * @param {number} now
   */
  pinged(id, now) {
    this.#sentAt.set(id, now);
  }

  /**
   * @param {number} id
   * @param {number} now
   */
  ponged(id, now) {
    const sentAt = this.#sentAt.get(id);
    if (sentAt === undefined) return; // from an earlier suspicion
    this.#sentAt.delete(id);
    this.#firstPongAt = Math.min(this.#firstPongAt, now);
    this.#lastPongAt = now;
    this.lastPong = id;
    this.proven ||= sentAt - this.#firstPongAt >= COMPLAIN_AFTER_MS;
  }

  /**
   * Whether both relays may be gone, so that other nodes should be asked.
   * @param {number} now
   */
  standbySilent(now) {
    return now - this.#lastPongAt >= SEARCH_AFTER_MS;
  }
}
