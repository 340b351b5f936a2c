// Tells which of two frames of a camera was captured first, though each encoding has a clock of its own.
// See journal/frame-order.md.

/** The encodings' ranks. */
export const [LARGE, SMALL] = [0, 1];

const TICKS_PER_MS = 90;
/** Both encodings stamp one camera frame alike, to within this. */
const SAME_MS = 8;
/** A large frame takes up to this much longer than its twin to be encoded and sent. */
const SLOWER_MS = 30;
/** A timestamp or an offset that is so far out is from a sender who has connected again, whose clocks start at random. */
const NEW_CLOCK_MS = 10_000;
/** How many frames' transits are looked at. The quickest of even a few has met no loss, and that of all no queue. */
const TRANSITS = { few: 3, some: 15, many: 90, all: 900 };
/** An encoding starts with a backlog behind its keyframe. That has gone once so many frames, by rank, have come no quicker. */
const STEADY_FRAMES = [4, 1];

/**
 * @typedef {object} Timing
 * @property {number} rtp
 * @property {number} time on its encoding's clock, in milliseconds
 * @property {Record<keyof typeof TRANSITS, number>} quickest when it would have been received, by the quickest of so many recent transits
 * @property {number} steady for how many frames the transits have not fallen
 */
/** @typedef {Timing & {rank: number}} Frame */

/** Places one encoding's frames in time. */
export class Timeline {
  /** How long after their time the last frames were received. @type {number[]} */
  #transits = [];
  #low = { transit: Infinity, frames: 0 };
  /** @type {{rtp: number, time: number, receivedAt: number} | undefined} */
  #last;

  /**
   * @param {number} rtp
   * @param {number} receivedAt when its last packet came, in milliseconds
   * @returns {Timing}
   */
  place(rtp, receivedAt) {
    const last = this.#last ?? { rtp, time: 0, receivedAt };
    const [stepMs, passedMs] = [ticksToMs(rtp - last.rtp), receivedAt - last.receivedAt];
    const newClock = Math.abs(stepMs - passedMs) > NEW_CLOCK_MS;
    if (newClock) this.#transits = [];
    const time = last.time + (newClock ? passedMs : stepMs);
    this.#last = { rtp, time, receivedAt };

    const transit = receivedAt - time;
    if (this.#transits.push(transit) > TRANSITS.all) this.#transits.shift();
    if (newClock || transit < this.#low.transit - SAME_MS / 2) this.#low = { transit, frames: 0 };
    const [few, some, many, all] = Object.values(TRANSITS).map((count) => time + Math.min(...this.#transits.slice(-count)));
    return { rtp, time, quickest: { few, some, many, all }, steady: this.#low.frames++ };
  }
}

/**
 * How much later a small frame was captured than a large one, at least and at most, in milliseconds.
 *
 * There are two witnesses. Twin frames are sent together, so they are received together but for loss and queues.
 * The relay's offset is from the sender's reports, and knows no queue. But it comes late, and a hiccup puts it out if the sender's page makes its own frames.
 * @param {Frame} small
 * @param {Frame} large
 * @param {number} [offset] the small encoding's RTP timestamp less the large one's
 */
export function lead(small, large, offset) {
  // Either one's recent transits may all have met a queue, which makes its frames seem later than they are.
  const least = Math.min(small.quickest.some - large.quickest.some, small.quickest.many - large.quickest.many);
  const told = offset === undefined ? NaN : ticksToMs(small.rtp - offset - large.rtp);
  if (!(Math.abs(told - least) < NEW_CLOCK_MS)) return { least, most: small.quickest.some - large.quickest.all, told: false };
  return { least: Math.min(told, least), most: Math.max(told, small.quickest.few - large.quickest.many), told: true };
}

/**
 * Whether a frame was captured after another, by every witness.
 * @param {Frame} frame
 * @param {Frame} other
 * @param {number} [offset] as for `lead`
 */
export function follows(frame, other, offset) {
  if (frame.rank === other.rank) return frame.time > other.time;
  const { least, most, told } = frame.rank === SMALL ? lead(frame, other, offset) : lead(other, frame, offset);
  // A large frame's slower way makes a small one seem earlier than it is.
  return (told || frame.steady >= STEADY_FRAMES[frame.rank]) && (frame.rank === SMALL ? least >= SAME_MS : -most > SAME_MS + SLOWER_MS);
}

/** @param {number} ticks a difference of RTP timestamps, which may have wrapped */
const ticksToMs = (ticks) => (ticks | 0) / TICKS_PER_MS;
