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
/** The most that a hiccup of the sender puts the relay's offset out. Any more of a difference in transits is a queue. */
const SKEW_MS = 450;
/** How many frames' transits are looked at. The quickest of even a few has met no loss. */
const TRANSITS = { few: 3, some: 15, many: 90 };

/**
 * @typedef {object} Frame
 * @property {number} rank
 * @property {number} rtp
 * @property {number} time on its encoding's clock, in milliseconds
 * @property {Record<keyof typeof TRANSITS, number>} quickest when it would have been received, by the quickest of so many recent transits
 * @property {boolean} settled the transits have stopped falling, so `quickest` has no backlog in it
 */

/** Places one encoding's frames in time. */
export class Timeline {
  /** How long after their time the last frames were received. @type {number[]} */
  #transits = [];
  /** @type {{rtp: number, time: number, receivedAt: number} | undefined} */
  #last;
  #rank;

  /** @param {number} rank */
  constructor(rank) {
    this.#rank = rank;
  }

  /**
   * @param {number} rtp
   * @param {number} receivedAt when its last packet came, in milliseconds
   * @returns {Frame}
   */
  place(rtp, receivedAt) {
    const last = this.#last ?? { rtp, time: 0, receivedAt };
    const [stepMs, passedMs] = [ticksToMs(rtp - last.rtp), receivedAt - last.receivedAt];
    const newClock = Math.abs(stepMs - passedMs) > NEW_CLOCK_MS;
    if (newClock) this.#transits = [];
    const time = last.time + (newClock ? passedMs : stepMs);
    this.#last = { rtp, time, receivedAt };

    const quickestOf = (/** @type {number} */ count) => time + Math.min(...this.#transits.slice(-count));
    const settled = receivedAt > quickestOf(TRANSITS.many) - SAME_MS / 2;
    if (this.#transits.push(receivedAt - time) > TRANSITS.many) this.#transits.shift();
    return { rank: this.#rank, rtp, time, settled, quickest: { few: quickestOf(TRANSITS.few), some: quickestOf(TRANSITS.some), many: quickestOf(TRANSITS.many) } };
  }
}

/**
 * How much later a small frame was captured than a large one, at least and at most, in milliseconds.
 *
 * There are two witnesses. Twin frames are sent together, so they are received together but for loss and queues.
 * The relay's offset knows no queues, but it comes late, and after a hiccup the clocks part before it can say so.
 * @param {Frame} small
 * @param {Frame} large
 * @param {number} [offset] the small encoding's RTP timestamp less the large one's
 */
export function lead(small, large, offset = NaN) {
  const [least, most] = [small.quickest.some - large.quickest.some, small.quickest.few - large.quickest.many];
  const told = Number.isNaN(offset) ? NaN : ticksToMs(small.rtp - offset - large.rtp);
  if (!(Math.abs(told - least) < NEW_CLOCK_MS)) return { least, most, told: false };
  return { least: clamp(least, told - SKEW_MS, told), most: clamp(most, told, told + SKEW_MS), told: true };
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
  return (told || frame.settled) && (frame.rank === SMALL ? least >= SAME_MS : -most > SAME_MS + SLOWER_MS);
}

/** @param {number} ticks a difference of RTP timestamps, which may have wrapped */
const ticksToMs = (ticks) => (ticks | 0) / TICKS_PER_MS;
/** @type {(value: number, low: number, high: number) => number} */
const clamp = (value, low, high) => Math.min(high, Math.max(low, value));
