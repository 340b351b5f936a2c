import { NEW_CLOCK_MS, TICKS_PER_MS } from "./frame-order.js";

/** The quickest of so many frames has met no loss. */
const TRANSITS = 15;
/** The quickest of those captured in so long has met no stall either. */
const FLOOR_MS = 3000;

/**
 * @typedef {object} Timing
 * @property {number} rtp
 * @property {number} time on its encoding's clock, in milliseconds
 * @property {number} earliest when it would have been received, by the quickest recent transit
 * @property {number} unqueued the same by a longer memory, which the rush after a stall does not fill
 */

/** Places one encoding's frames in time, so that they can be paced. */
export class Timeline {
  /** How long after their time the last frames were received. @type {number[]} */
  #transits = [];
  /** Each frame of the longer memory that was quicker than all since. @type {{time: number, transit: number}[]} */
  #floors = [];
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
    if (newClock) [this.#transits, this.#floors] = [[], []];
    const time = last.time + (newClock ? passedMs : stepMs);
    this.#last = { rtp, time, receivedAt };
    const transit = receivedAt - time;
    if (this.#transits.push(transit) > TRANSITS) this.#transits.shift();
    this.#floors = [...this.#floors.filter((floor) => floor.transit < transit && time - floor.time < FLOOR_MS), { time, transit }];
    return { rtp, time, earliest: time + Math.min(...this.#transits), unqueued: time + this.#floors[0].transit };
  }
}
