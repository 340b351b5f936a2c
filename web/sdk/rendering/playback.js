// Counts the freezes and the concealed sound that this page has played, for the lesson's report.
// The browser's own `freezeCount` is no use: it also counts a stalled encoding that the other one covers, and each mute.

/** @import { Person } from "./element-seat.js" */
/** @typedef {{freezes: number, frozen_ms: number, concealed_ms: number}} PlaybackCounts */
/** @typedef {{person: Person, getsCamera: boolean, videos: {element: HTMLVideoElement, showsCamera: boolean}[], fault?: string}} Played */

/** A pause is a freeze if it is this long, and three times the usual one. */
const FREEZE_MS = 250;
/** A freeze this long is counted while it lasts, since it may never end. */
const LASTING_MS = 1500;
/** A camera that no element has presented for longer than a resume may take goes unmeasured. */
const FIRST_FRAME_MS = 3000;

/** The time in which any picture was frozen. */
export class Frozen {
  count = 0;
  ms = 0;
  #until = -Infinity;

  /**
   * @param {number} from
   * @param {number} until
   */
  add(from, until) {
    if (from >= this.#until) this.count++;
    this.ms += Math.max(0, until - Math.max(from, this.#until));
    this.#until = Math.max(this.#until, until);
  }
}

/** Watches the frames that one video element presents. */
export class Freezes {
  /** @type {{at: number, presented: number} | undefined} */
  #last;
  #usualMs = 33;
  #expected = false;
  #awaited = false;
  #checking = false;
  #video;
  #frozen;

  /**
   * @param {HTMLVideoElement} video
   * @param {Frozen} frozen to add to
   */
  constructor(video, frozen) {
    this.#video = video;
    this.#frozen = frozen;
  }

  /** It has seen a frame, so it would notice if the next were late. */
  get watching() {
    return Boolean(this.#last);
  }

  /**
   * @param {boolean} expected the element should be presenting frames
   * @param {number} now
   */
  watch(expected, now) {
    this.#expected = expected;
    if (!expected) this.#last = undefined;
    // Only a page that is being drawn can tell, and a frame's callback comes before this one.
    if (this.#last && now - this.#last.at > LASTING_MS && !this.#checking) {
      this.#checking = true;
      this.#video.ownerDocument.defaultView?.requestAnimationFrame(() => {
        this.#checking = false;
        if (this.#last) this.#count(this.#last.at, now);
      });
    }
    this.#await();
  }

  #await() {
    if (this.#awaited || !this.#expected) return;
    this.#awaited = true;
    this.#video.requestVideoFrameCallback?.((at, { presentedFrames: presented }) => {
      if (this.#last) {
        // A busy page misses callbacks, while the frames are shown all the same.
        const unseen = Math.max(0, presented - this.#last.presented - 1);
        this.#count(this.#last.at + 2 * unseen * this.#usualMs, at);
        this.#usualMs += (Math.min((at - this.#last.at) / (unseen + 1), 3 * this.#usualMs) - this.#usualMs) / 8;
      }
      [this.#last, this.#awaited] = [this.#expected ? { at, presented } : undefined, false];
      this.#await();
    });
  }

  /**
   * @param {number} from
   * @param {number} until
   */
  #count(from, until) {
    if (until - from >= Math.max(FREEZE_MS, 3 * this.#usualMs)) this.#frozen.add(from, until);
  }
}

export class Playback {
  #frozen = new Frozen();
  /** @type {WeakMap<HTMLVideoElement, Freezes>} */
  #videos = new WeakMap();
  /** @type {WeakMap<Person, number>} */
  #watchedAt = new WeakMap();
  /** @type {WeakMap<RTCRtpReceiver, number>} the milliseconds that each had concealed at the last look */
  #concealed = new WeakMap();

  /**
   * Call it often. A screen has no steady rate, so only cameras count.
   * @param {Played[]} everyone
   * @returns {boolean} whether a freeze of any camera would be counted
   */
  watch(everyone) {
    const now = performance.now();
    const measured = everyone.map(({ person, getsCamera, videos }) => {
      const watched = videos.map(({ element, showsCamera }) => {
        const freezes = this.#videos.get(element) ?? new Freezes(element, this.#frozen);
        this.#videos.set(element, freezes);
        const shown = element.isConnected && element.ownerDocument === document && !document.hidden && (element.checkVisibility?.() ?? true);
        freezes.watch(shown && getsCamera && showsCamera, now);
        return freezes.watching;
      });
      if (!getsCamera || watched.includes(true) || !this.#watchedAt.has(person)) this.#watchedAt.set(person, now);
      return now - Number(this.#watchedAt.get(person)) < FIRST_FRAME_MS;
    });
    return !measured.includes(false);
  }

  /**
   * Returns what has been counted since the last call, if anything.
   * @param {RTCRtpReceiver[]} microphones
   * @returns {Promise<PlaybackCounts | undefined>}
   */
  async take(microphones) {
    const concealed = await Promise.all(microphones.map((receiver) => this.#concealedSince(receiver).catch(() => 0)));
    const counts = { freezes: this.#frozen.count, frozen_ms: Math.round(this.#frozen.ms), concealed_ms: Math.round(Math.max(0, ...concealed)) };
    Object.assign(this.#frozen, { count: 0, ms: 0 });
    return counts.frozen_ms + counts.concealed_ms > 0 ? counts : undefined;
  }

  /** @param {RTCRtpReceiver} receiver */
  async #concealedSince(receiver) {
    const SAMPLES_PER_MS = 48;
    const before = this.#concealed.get(receiver);
    this.#concealed.delete(receiver);
    // A mute begins like a loss.
    const stats = receiver.track.enabled && [...(await receiver.getStats()).values()].find(({ type }) => type === "inbound-rtp");
    if (!stats) return 0;
    const ms = ((stats.concealedSamples ?? 0) - (stats.silentConcealedSamples ?? 0)) / SAMPLES_PER_MS;
    this.#concealed.set(receiver, ms);
    return ms - (before ?? ms);
  }
}
