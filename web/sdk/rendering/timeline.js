import { NEW_CLOCK_MS, TICKS_PER_MS } from "./frame-order.js";

/** The quickest of so many frames has met no loss. */
const TRANSITS = 15;

/**
 * @typedef {object} Timing
 * @property {number} rtp
 * @property {number} time on its encoding's clock, in milliseconds
 * @property {number} earliest when it would have been received, by the quickest recent transit
 */

/** Places one encoding's frames in time, so that they can be paced. */
export class Timeline {
  /** How long after their time the last frames were received. @type {number[]} */
  #transits = [];
  /** @type {{rtp: number, time: number, receivedAt: number} | undefined} */
  #last;
  #ticksPerMs;

  constructor(ticksPerMs = TICKS_PER_MS) {
    this.#ticksPerMs = ticksPerMs;
  }

  /**
   * @param {number} rtp
   * @param {number} receivedAt when its last packet came, in milliseconds
   * @returns {Timing}
   */
  place(rtp, receivedAt) {
    const last = this.#last ?? { rtp, time: 0, receivedAt };
    const [stepMs, passedMs] = [((rtp - last.rtp) | 0) / this.#ticksPerMs, receivedAt - last.receivedAt];
    const newClock = Math.abs(stepMs - passedMs) > NEW_CLOCK_MS;
    if (newClock) this.#transits = [];
    const time = last.time + (newClock ? passedMs : stepMs);
    this.#last = { rtp, time, receivedAt };
    if (this.#transits.push(receivedAt - time) > TRANSITS) this.#transits.shift();
    return { rtp, time, earliest: time + Math.min(...this.#transits) };
  }
}
