// At a low rate, a keyframe starves the encoder for a few seconds. Left to itself, it then gives up lines, and needs half a minute
// and more keyframes to win them back. AV1 gets through those seconds at its full size. VP8 would drop most of its frames, and
// is left to itself. See journal/av1-cameras.md and journal/swinging-links.md.

/** A keyframe or two cost less than `mostS` seconds' worth of frames. `forgiven` is the share that any encoder may drop. */
const DROPPED = { mostS: 5, forgiven: 0.05 };
/** One that is held below `belowBps` pays for each keyframe with a second of frames, and may drop more. */
const STARVED = { belowBps: 400_000, forgiven: 0.3 };
/** Readings that are further apart have had a pause between them. */
const LONGEST_STEP_S = 1;

/** Says whether a camera's encoder must keep its lines: until that has cost too many frames. Any link may shrink without warning. */
export class Lines {
  #droppedS = 0;
  #seenAtMs = Infinity;

  get kept() {
    return this.#droppedS < DROPPED.mostS;
  }

  /**
   * Takes a reading of an encoder that is at work.
   * @param {{timestamp: number, framesPerSecond?: number, targetBitrate?: number}} sent
   * @param {number} frameRate the camera's
   */
  observe({ timestamp, framesPerSecond = 0, targetBitrate = Infinity }, frameRate) {
    const stepS = Math.min(Math.max(0, timestamp - this.#seenAtMs) / 1000, LONGEST_STEP_S);
    this.#seenAtMs = timestamp;
    if (!this.kept) return;
    const { forgiven } = targetBitrate < STARVED.belowBps ? STARVED : DROPPED;
    this.#droppedS = Math.max(0, this.#droppedS + stepS * (Math.max(0, 1 - framesPerSecond / frameRate) - forgiven));
  }
}
