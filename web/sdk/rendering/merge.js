import { capturedAfter, follows, LARGE, SMALL } from "./frame-order.js";

/** @import { Frame } from "./frame-order.js" */
/** @import { Timing } from "./timeline.js" */
/** @typedef {{now: () => number, wait: (then: () => void, ms: number) => void}} Clock */
/** @typedef {{rank: number, rtp: number, ageMs: number}} OnScreen the last frame that was played before the merger was made */
/**
 * @typedef {object} MergeSettings
 * @property {number} [offset] the small encoding's RTP timestamp less the large one's, once it is known
 * @property {boolean} [exact] whether the offset is from the frames' own capture times. If not, their arrivals must bear it out.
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
/** How often a merger that shows frames says so. */
const REPORT_EVERY_MS = 500;

/**
 * Decides which frames of a camera's two encodings are shown, and when: the large one's at once, and the small
 * one's while those stall. A frame is shown only if it follows the one on screen. See journal/cover.md.
 */
export class Merger {
  /** @type {MergeSettings} */
  #settings = {};
  /** @type {{frame: Frame & Partial<Timing>, at: number}} */
  #shown;
  /** The last large frame, shown or not. @type {Frame & Timing | undefined} */
  #large;
  /** How long after their time the last large frames were decoded. @type {number[]} */
  #lags = [];
  /** Small frames, the oldest first. @type {{frame: Frame & Timing, show: () => void}[]} */
  #waiting = [];
  #stalled;
  #largeIsBehind = false;
  #wakeAt = Infinity;
  #reported = { rank: NaN, at: 0 };
  #clock;
  #onShow;

  /**
   * @param {Clock} clock
   * @param {OnScreen} onScreen
   * @param {(rank: number) => void} onShow is told the encoding that is shown: at first, at each change, and now and then
   */
  constructor(clock, { rank, rtp, ageMs }, onShow) {
    this.#clock = clock;
    this.#onShow = onShow;
    const at = clock.now() - ageMs;
    this.#shown = { frame: { rank, rtp, at }, at };
    this.#stalled = rank === SMALL;
  }

  /** @param {MergeSettings} settings */
  configure(settings) {
    this.#settings = settings;
    this.#cover();
  }

  /**
   * Takes a frame of the large encoding, which has just been decoded.
   * @param {Timing} timing
   * @param {() => void} show is called at once, or never
   */
  large(timing, show) {
    const frame = { ...timing, rank: LARGE, at: this.#clock.now() };
    // It has waited for the sound, which counts if its arrival was not seen.
    frame.unqueued = Math.min(frame.unqueued, frame.at - (this.#settings.soundMs ?? 0));
    this.#large = frame;
    if (this.#lags.push(frame.at - frame.time) > KEPT) this.#lags.shift();
    this.#stalled = false;
    this.#largeIsBehind = !this.#isNew(frame);
    if (!this.#largeIsBehind) this.#show(frame, show);
    this.#cover();
  }

  /**
   * Takes a frame of the small encoding.
   * @param {Timing} timing
   * @param {() => void} show is called if and when it is to be shown
   */
  small(timing, show) {
    this.#waiting.push({ frame: { ...timing, rank: SMALL, at: this.#clock.now() }, show });
    this.#cover();
  }

  /**
   * A queue can make a frame arrive as if it were newer, so arrivals only ever hold one back.
   * @param {Frame & Timing} frame
   */
  #isNew(frame) {
    const [{ offset, exact }, shown] = [this.#settings, this.#shown.frame];
    const seemsOlder = !exact && frame.rank !== shown.rank && frame.unqueued < (shown.unqueued ?? -Infinity);
    return !seemsOlder && follows(frame, shown, offset);
  }

  /**
   * @param {Frame} frame
   * @param {() => void} show
   */
  #show(frame, show) {
    const [{ rank }, at] = [frame, this.#clock.now()];
    this.#shown = { frame, at };
    show();
    if (rank === this.#reported.rank && at - this.#reported.at < REPORT_EVERY_MS) return;
    this.#reported = { rank, at };
    this.#onShow(rank);
  }

  /**
   * The large encoding's lag includes its wait for the sound, so the lips stay in step on the small one.
   * @param {Frame & Timing} small
   */
  #dueAt(small) {
    const { offset, exact, soundMs } = this.#settings;
    if (soundMs === undefined) return 0;
    const [large, withSound] = [this.#large, small.earliest + soundMs];
    if (!large) return withSound;
    const lag = this.#lags.slice().sort((a, b) => a - b)[this.#lags.length >> 2];
    const [byOffset, byArrival] = [capturedAfter(small, large, offset) + GUARD_MS, small.unqueued - large.unqueued];
    // Large frames that return must catch up by both measures.
    const afterMs = exact || Number.isNaN(byOffset) ? byOffset : Math.max(byArrival, this.#largeIsBehind ? byOffset : -Infinity);
    const withLarge = large.time + afterMs + lag;
    return Number.isNaN(withLarge) ? withSound : Math.min(withLarge, Math.max(withSound, large.at + LAPSE_MS));
  }

  #cover() {
    const [waiting, now] = [this.#waiting, this.#clock.now()];
    // The newest is kept, since the offset may be about to come.
    while (waiting.length > 1 && (!this.#isNew(waiting[0].frame) || this.#dueAt(waiting[1].frame) <= now)) waiting.shift();
    if (waiting.length === 0 || !this.#isNew(waiting[0].frame)) return;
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
