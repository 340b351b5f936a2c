// On a thin uplink, or at the lower rate of a lossy path, a keyframe starves the encoder for a few seconds. Left to itself, it
// then gives up lines, and needs half a minute and more keyframes to win them back. AV1 gets through those seconds at its
// full size. VP8 would drop most of its frames, and is left to itself. See journal/av1-cameras.md.

/** Below `thinBps` a keyframe overflows the uplink. Below `leastBps` it cannot carry a camera's full size. */
const UPLINK = { thinBps: 1_200_000, leastBps: 600_000 };
/** A keyframe or two cost less than `mostS` seconds' worth of frames. `forgiven` is the share that any encoder may drop. */
const DROPPED = { mostS: 5, forgiven: 0.05 };
/** Readings that are further apart have had a pause between them. */
const LONGEST_STEP_S = 1;

/** Says whether a camera's encoder must keep its lines: while its rate is low, until that has cost too many frames. */
export class Lines {
  kept = false;
  #droppedS = 0;
  #seenAtMs = Infinity;

  /**
   * Takes a reading of an encoder that is at work.
   * @param {{timestamp: number, framesPerSecond?: number}} sent
   * @param {number} frameRate the camera's
   * @param {{uplinkBps: number, heavyLoss?: boolean}} links
   */
  observe({ timestamp, framesPerSecond = 0 }, frameRate, { uplinkBps, heavyLoss = false }) {
    const stepS = Math.min(Math.max(0, timestamp - this.#seenAtMs) / 1000, LONGEST_STEP_S);
    this.#seenAtMs = timestamp;
    if (this.kept) {
      const dropped = uplinkBps < UPLINK.leastBps ? 1 : Math.max(0, 1 - framesPerSecond / frameRate);
      this.#droppedS = Math.max(0, this.#droppedS + stepS * (dropped - DROPPED.forgiven));
    }
    this.kept = (heavyLoss || uplinkBps < UPLINK.thinBps) && this.#droppedS < DROPPED.mostS;
  }
}
