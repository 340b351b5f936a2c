// A browser that takes no new timestamps cannot catch up, as catch-up.js does. So sound that a queue has made stale is kept from its buffer.
// journal/stale-sound.md has the price, and the other ways.

import { TICKS_PER_MS } from "./red.js";

/** Stale sound took so much longer than the quickest that the browser remembers. */
const STALE_MS = 300;
/** Just over the browser's memory, so a delay that lasts passes with no harm. */
const MEMORY_MS = 2200;
/** A queue that has made sound stale may drain for up to `forMs`. Transit then falls `byMs` in `withinMs`, faster than a browser catches up. */
const DRAIN = { forMs: 2 * MEMORY_MS, byMs: 150, withinMs: 500 };
/** Transit that leaps and then stays level is no queue: the speaker's clock has paused, or the route has changed. */
const LEVEL = { forMs: 200, withinMs: 30 };
/** The quickest transit of all rises by this share of the time, in case the route has grown. */
const CREEP = 0.02;

/** @typedef {{time: number, transit: number}} Frame its time by the speaker's clock, and its arrival less that, in milliseconds */

/** Judges the frames of one source. */
export class StaleSound {
  /** @type {Frame[]} */
  #passed = [];
  /** The last to arrive, whether they passed or not. @type {Frame[]} */
  #arrived = [];
  /** @type {Frame & {timestamp: number} | undefined} */
  #newest;
  /** The first frame after a leap in transit, while all since have kept to it. @type {Frame | undefined} */
  #leap;
  #quickest = Infinity;
  #lastStale = -Infinity;

  /**
   * @param {number} timestamp
   * @param {number} now in milliseconds
   */
  withholds(timestamp, now) {
    const newest = this.#newest ?? { timestamp, time: 0, transit: now };
    const time = newest.time + ((timestamp - newest.timestamp) | 0) / TICKS_PER_MS;
    const frame = { time, transit: now - time };
    if (time < newest.time && newest.time - time < MEMORY_MS) return this.#isStale(frame); // a resend
    this.#newest = { ...frame, timestamp };
    this.#passed = this.#passed.filter((passed) => Math.abs(time - passed.time) < MEMORY_MS);
    this.#arrived = [...this.#arrived.filter((other) => now - other.time - other.transit < DRAIN.withinMs), frame];
    this.#quickest = Math.min(frame.transit, this.#quickest + CREEP * Math.abs(time - newest.time));
    this.#followLeap(frame, newest);
    const stale = this.#isStale(frame);
    if (stale) this.#lastStale = time;
    if (stale || this.#drains(frame)) return true;
    this.#passed.push(frame);
    return false;
  }

  /** @param {Frame} frame */
  #isStale(frame) {
    return this.#passed.some(({ transit }) => frame.transit - transit > STALE_MS);
  }

  /** @param {Frame} frame */
  #drains({ time, transit }) {
    const falls = this.#arrived.some((earlier) => earlier.transit - transit > DRAIN.byMs);
    return falls && time - this.#lastStale < DRAIN.forMs && transit - this.#quickest > STALE_MS;
  }

  /**
   * @param {Frame} frame
   * @param {Frame} before
   */
  #followLeap(frame, before) {
    const leap = frame.transit - before.transit > STALE_MS ? frame : this.#leap;
    this.#leap = leap && Math.abs(frame.transit - leap.transit) <= LEVEL.withinMs ? leap : undefined;
    if (this.#leap && frame.time - this.#leap.time >= LEVEL.forMs) [this.#passed, this.#quickest, this.#leap] = [[], frame.transit, undefined];
  }
}
