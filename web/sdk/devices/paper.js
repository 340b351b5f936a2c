// A written page's keyframe of 1080 lines is over 100 kB, and a slow device takes half a second to make it. Either can cost
// the 3 s of a resume. So a document opens smaller, and grows only where it can afford to. See journal/document-camera.md.

const OPENING_LINES = 720;
/** By so many frames the resume is over. An encoder that took less than `mostS` for each keeps its frame rate at twice the pixels. */
const TRIAL = { frames: 60, mostS: 0.02 };

/** @typedef {{framesEncoded?: number, totalEncodeTime?: number}} Work */

/** The most lines that a document may have, from one opening to the next. */
export class PaperLines {
  lines = OPENING_LINES;
  /** @type {Required<Work> | undefined} */
  #first;
  /** Each change of size costs a keyframe, so it grows once at most. */
  #settled = false;

  /**
   * @param {Work} work a reading of its encoder
   * @param {boolean} hard the path loses packets, or the uplink is thin
   */
  observe({ framesEncoded = 0, totalEncodeTime = NaN }, hard) {
    this.#first ??= { framesEncoded, totalEncodeTime: totalEncodeTime || 0 };
    const frames = framesEncoded - this.#first.framesEncoded;
    if (hard) {
      [this.lines, this.#settled] = [OPENING_LINES, true];
    } else if (!this.#settled && frames >= TRIAL.frames) {
      this.#settled = true;
      if ((totalEncodeTime - this.#first.totalEncodeTime) / frames < TRIAL.mostS) this.lines = Infinity;
    }
  }
}
