/** @import { Stream } from "./protocol.js" */

// The timings are the protocol's.
const ASK_EVERY_MS = 1000;
/** For a while only, since a publisher may keep no standby. */
const ASK_FOR_MS = 10_000;
const PONG_WITHIN_MS = 2000;

/**
 * Finds out whether a standby's offer or answer is stuck in TCP's back-off, which
 * would leave a stream missing after a takeover. A pong shows that all before it got through.
 */
export class Readiness {
  #askedAt = -Infinity;
  #lackingSince = Infinity;
  #awaitsPong = false;
  #answers = 0;
  #answersChecked = 1; // the first has a timeout of its own

  answered() {
    this.#answers++;
  }

  /** Call it for a pong, and whenever the fault may be our own link's. */
  clear() {
    this.#awaitsPong = false;
  }

  /**
   * @param {number} now
   * @param {boolean} lacking it has yet to offer one of the owner's streams
   * @returns {"ping" | "stalled" | undefined}
   */
  check(now, lacking) {
    this.#lackingSince = lacking ? Math.min(this.#lackingSince, now) : Infinity;
    if (this.#awaitsPong) return now - this.#askedAt > PONG_WITHIN_MS ? "stalled" : undefined;
    const overdue = lacking && now - this.#lackingSince < ASK_FOR_MS && now - this.#askedAt >= ASK_EVERY_MS;
    if (!overdue && this.#answers <= this.#answersChecked) return undefined;
    this.#answersChecked = this.#answers;
    this.#askedAt = now;
    this.#awaitsPong = true;
    return "ping";
  }
}

/**
 * A preset on the standby is of no use for a publisher who did not adopt the owner's.
 * @param {Stream[]} [standby]
 * @param {Stream[]} [owner]
 */
export function lacksAny(standby = [], owner = []) {
  return owner.some((wanted) => !standby.some(({ member, preset }) => member === wanted.member && (wanted.preset || !preset)));
}
