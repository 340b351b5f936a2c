import { Timeline } from "../rendering/timeline.js";

/** @import { Timing } from "../rendering/timeline.js" */

/** More frames than a receiver's buffer holds. */
const KEPT = 120;

/** When one receiver's frames were whole, which Chromium's decoded frames do not say. */
export class Arrivals {
  #timeline = new Timeline();
  /** By RTP timestamp. @type {Map<number, Timing>} */
  #recent = new Map();

  /** @param {number} rtp of a frame that is whole now */
  note(rtp) {
    const timing = this.#timeline.place(rtp, performance.now());
    this.#recent.set(rtp, timing);
    if (this.#recent.size > KEPT) this.#recent.delete(/** @type {number} */ (this.#recent.keys().next().value));
    return timing;
  }

  /** @param {number} rtp of a decoded frame. If the worker started too late to see it arrive, it counts as arriving now. */
  of(rtp) {
    return this.#recent.get(rtp) ?? this.note(rtp);
  }
}
