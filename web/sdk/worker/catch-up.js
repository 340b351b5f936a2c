// Plays late sound under later timestamps, so that the browser takes it to be on time, and catches up by leaving out pauses.

import { FRAME_TICKS } from "./opus.js";
import { TICKS_PER_MS } from "./red.js";

/** @import { Clock } from "../rendering/merge.js" */
/** @typedef {(shiftMs: number, bare: boolean) => void} Play a bare frame must lose its copies, which would repeat what has been heard */

const FRAME_MS = FRAME_TICKS / TICKS_PER_MS;
/** The browser's memory of arrivals, and the age of a packet's oldest copy. */
const [MEMORY_MS, COPIES_MS] = [2200, 180];
/** The sound slips when a frame is so late: at first, and once it is behind. A resend may be later. */
const [SLIP_MS, AGAIN_MS, RESEND_MS] = [160, 60, 300];
const MOST_SHIFT_MS = 1500;
/** Words are left out too, so long after the last slip. */
const HURRY_MS = 1500;
/** A delay that has lasted is handed to the browser by steps. */
const [LASTS_MS, STEP_MS] = [3000, 100];

const wholeFrames = (/** @type {number} */ ms) => FRAME_MS * Math.floor(ms / FRAME_MS);

export class CatchUp {
  /** How long the browser buffers the sound. */
  bufferMs = 0;
  /** @type {{time: number, pause: boolean, play: Play}[]} */
  #held = [];
  /** As the browser saw them. @type {{time: number, transit: number}[]} */
  #passed = [];
  /** @type {{timestamp: number, time: number} | undefined} */
  #previous;
  #shift = 0;
  #behindAt = 0;
  #slippedAt = 0;
  #changedAfter = -Infinity;
  #last = -Infinity;
  #loud = 0;
  #waiting = false;
  #clock;

  /** @param {Clock} clock */
  constructor(clock) {
    this.#clock = clock;
  }

  /**
   * @param {number} timestamp
   * @param {number} level
   * @param {Play} play
   */
  take(timestamp, level, play) {
    const [previous, now] = [this.#previous ?? { timestamp, time: 0 }, this.#clock.now()];
    const time = previous.time + ((timestamp - previous.timestamp) | 0) / TICKS_PER_MS;
    this.#previous = { timestamp, time };
    this.#loud = Math.max(level, 0.99 * this.#loud);
    if (time > this.#last) {
      this.#held.splice(this.#held.findLastIndex((frame) => frame.time < time) + 1, 0, { time, pause: level < this.#loud / 10, play });
      this.#release(now);
    } else if (time > this.#changedAfter && now - time - this.#shift - this.#floor(time) <= RESEND_MS) {
      play(this.#shift, time - this.#changedAfter < COPIES_MS);
    }
  }

  /** @param {number} time */
  #floor(time) {
    this.#passed = this.#passed.filter((passed) => time + this.#shift - passed.time < MEMORY_MS);
    return Math.min(...this.#passed.map(({ transit }) => transit));
  }

  /** @param {number} now */
  #release(now) {
    for (; this.#held.length > 0; this.#held.shift()) {
      const [{ time, pause, play }] = this.#held;
      const [floor, before] = [this.#floor(time), this.#shift];
      if (floor === Infinity) this.#shift = 0;
      const late = () => now - time - this.#shift - floor;
      const allowed = this.#shift > 0 && now - this.#behindAt > LASTS_MS ? STEP_MS : 0;
      this.#shift -= Math.max(0, wholeFrames(Math.min(this.#shift, time - this.#last - FRAME_MS, allowed - late())));
      if (this.#shift !== before) this.#changedAfter = time;
      if (this.#shift > 0 && late() + FRAME_MS <= allowed && (pause || now - this.#slippedAt > HURRY_MS)) continue;
      if (this.#shift > 0 && late() < -1) return this.#wait(-late());
      if (late() > Math.max(this.bufferMs, this.#shift > 0 ? AGAIN_MS : SLIP_MS) + allowed) {
        const shift = this.#shift + wholeFrames(late() - allowed);
        if (shift > MOST_SHIFT_MS) continue;
        if (this.#shift === 0) this.#behindAt = now;
        [this.#shift, this.#slippedAt, this.#changedAfter] = [shift, now, time];
      }
      this.#passed.push({ time: time + this.#shift, transit: now - time - this.#shift });
      this.#last = time;
      play(this.#shift, time - this.#changedAfter < COPIES_MS);
    }
  }

  /** @param {number} ms */
  #wait(ms) {
    if (this.#waiting) return;
    this.#waiting = true;
    this.#clock.wait(() => ((this.#waiting = false), this.#release(this.#clock.now())), ms);
  }
}
