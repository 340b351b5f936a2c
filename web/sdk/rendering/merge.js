import { follows, LARGE, lead, SMALL } from "./frame-order.js";

/** @import { Frame, Timing } from "./frame-order.js" */
/** @typedef {{now: () => number, wait: (then: () => void, ms: number) => void}} Clock */
/** @typedef {{frame: Frame, ageMs: number}} OnScreen the last frame that was played before the merger was made */
/**
 * @typedef {object} MergeSettings
 * @property {number} [offset] the small encoding's RTP timestamp less the large one's, once the relay has told it
 * @property {number} [soundMs] how long the sound is buffered. Without it, a small frame waits for nothing.
 */

/** A shorter stall is hardly seen, and the softer picture would be. */
const STALL_MS = 170;
/** A small frame is due this long after the large one usually comes, so that the large one wins. */
const GUARD_MS = 20;
/** A second's worth: the large frames whose lag is remembered. */
const KEPT = 30;
/** After so long with no large frame, their lag is out of date, and a small frame waits no longer than the sound does. */
const LAPSE_MS = 1000;

/**
 * Decides which frames of a camera's two encodings are shown, and when: the large one's at once, and the small
 * one's while those stall. A frame is shown only if it follows the one on screen. See journal/cover.md.
 */
export class Merger {
  /** @type {MergeSettings} */
  #settings = {};
  /** @type {{frame: Frame, at: number}} */
  #shown;
  /** The last large frame, shown or not. @type {{frame: Frame, at: number} | undefined} */
  #large;
  /** How long after their time the last large frames were decoded. @type {number[]} */
  #lags = [];
  /** Small frames, the oldest first. @type {{frame: Frame, show: () => void}[]} */
  #waiting = [];
  #stalled;
  #wakeAt = Infinity;
  /** @type {number | undefined} */
  #toldRank;
  #clock;
  #onRank;

  /**
   * @param {Clock} clock
   * @param {OnScreen} onScreen
   * @param {(rank: number) => void} onRank is told the encoding of the first frame shown, and each change
   */
  constructor(clock, { frame, ageMs }, onRank) {
    this.#clock = clock;
    this.#onRank = onRank;
    this.#shown = { frame, at: clock.now() - ageMs };
    this.#stalled = frame.rank === SMALL;
  }

  /** @param {MergeSettings} settings */
  configure(settings) {
    this.#settings = settings;
  }

  /**
   * Takes a frame of the large encoding, which has just been decoded.
   * @param {Timing} timing
   * @param {() => void} show is called at once, or never
   */
  large(timing, show) {
    const [frame, at] = [{ ...timing, rank: LARGE }, this.#clock.now()];
    this.#large = { frame, at };
    if (this.#lags.push(at - frame.time) > KEPT) this.#lags.shift();
    this.#stalled = false;
    if (this.#isNew(frame)) this.#show(frame, show);
    this.#cover();
  }

  /**
   * Takes a frame of the small encoding.
   * @param {Timing} timing
   * @param {() => void} show is called if and when it is to be shown
   */
  small(timing, show) {
    this.#waiting.push({ frame: { ...timing, rank: SMALL }, show });
    this.#cover();
  }

  /** @param {Frame} frame */
  #isNew(frame) {
    return follows(frame, this.#shown.frame, this.#settings.offset);
  }

  /**
   * @param {Frame} frame
   * @param {() => void} show
   */
  #show(frame, show) {
    this.#shown = { frame, at: this.#clock.now() };
    show();
    if (frame.rank !== this.#toldRank) this.#onRank((this.#toldRank = frame.rank));
  }

  /**
   * The large encoding's lag includes its wait for the sound, so the lips stay in step on the small one.
   * @param {Frame} small
   */
  #dueAt(small) {
    const { offset, soundMs } = this.#settings;
    if (soundMs === undefined) return 0;
    const withSound = small.quickest.some + soundMs;
    if (!this.#large) return withSound;
    const { frame, at } = this.#large;
    const lag = this.#lags.slice().sort((a, b) => a - b)[this.#lags.length >> 2];
    return Math.min(frame.time + lead(small, frame, offset).most + lag + GUARD_MS, Math.max(withSound, at + LAPSE_MS));
  }

  #cover() {
    const [waiting, now] = [this.#waiting, this.#clock.now()];
    while (waiting.length > 0 && (!this.#isNew(waiting[0].frame) || (waiting.length > 1 && this.#dueAt(waiting[1].frame) <= now))) waiting.shift();
    if (waiting.length === 0) return;
    const { frame, show } = waiting[0];
    const due = Math.max(this.#dueAt(frame), this.#stalled || this.#settings.soundMs === undefined ? 0 : this.#shown.at + STALL_MS);
    if (due <= now) {
      this.#stalled = true;
      waiting.shift();
      this.#show(frame, show);
      this.#cover();
    } else if (due < this.#wakeAt) {
      this.#wakeAt = due;
      this.#clock.wait(() => {
        if (this.#wakeAt === due) this.#wakeAt = Infinity;
        this.#cover();
      }, Math.ceil(due - now));
    }
  }
}
