// Tells which of two frames of a camera was captured first, though each encoding has an RTP clock of its own.
// Only the sender's stamps can show that. Arrivals cannot, since either encoding may wait in a queue. See journal/frame-order.md.

/** The encodings' ranks. */
export const [LARGE, SMALL] = [0, 1];

export const TICKS_PER_MS = 90;
/** Both encodings stamp one camera frame alike, to within this. */
const SAME_MS = 8;
/** A timestamp or an offset that is so far out is from a sender who has connected again, whose clocks start at random. */
export const NEW_CLOCK_MS = 20_000;
/** No frame is taken to be so long on its way, so one that comes this much after another was captured after it. */
export const LONGEST_TRANSIT_MS = 2000;

/** @typedef {{rank: number, rtp: number, at: number}} Frame `at` is when it was decoded, in milliseconds */
/** @typedef {{rtpTimestamp: number, captureTimestamp?: number}} Stamps a frame's time on its encoding's clock, and on the sender's in milliseconds */

/**
 * How much later a frame was captured than another, in milliseconds. It is NaN if nothing ties their clocks together.
 * @param {Frame} frame
 * @param {Frame} other
 * @param {number} [offset] the small encoding's RTP timestamp less the large one's, for one instant
 */
export function capturedAfter(frame, other, offset) {
  if (frame.rank !== other.rank && offset === undefined) return NaN;
  const ms = ticksToMs(frame.rtp - other.rtp - (frame.rank - other.rank) * (offset ?? 0));
  return Math.abs(ms - (frame.at - other.at)) < NEW_CLOCK_MS ? ms : NaN;
}

/**
 * Whether a frame is known to have been captured after the one on screen.
 * @param {Frame} frame
 * @param {Frame} shown
 * @param {number} [offset] as for `capturedAfter`
 */
export function follows(frame, shown, offset) {
  const ms = capturedAfter(frame, shown, offset);
  if (frame.rank === shown.rank) return Number.isNaN(ms) || ms > 0;
  return Number.isNaN(ms) ? frame.at - shown.at > LONGEST_TRANSIT_MS : ms >= SAME_MS;
}

/**
 * The offset by one frame of each encoding, if both say when they were captured.
 * @param {Stamps} [large]
 * @param {Stamps} [small]
 */
export function offsetBetween(large, small) {
  if (!large?.captureTimestamp || !small?.captureTimestamp) return undefined;
  return (small.rtpTimestamp - large.rtpTimestamp - Math.round(TICKS_PER_MS * (small.captureTimestamp - large.captureTimestamp))) >>> 0;
}

/** @param {number} ticks a difference of RTP timestamps, which may have wrapped */
const ticksToMs = (ticks) => (ticks | 0) / TICKS_PER_MS;
