// Counts the freezes and the concealed sound that this page has played, for the lesson's report.
// The browser's own `freezeCount` is no use: it also counts a stalled encoding that the other one covers, and each mute.

/** @import { Person } from "./seat.js" */
/** @typedef {{freezes: number, frozen_ms: number, concealed_ms: number}} PlaybackCounts */

/** A pause is a freeze if it is this long, and three times the usual one. */
const FREEZE_MS = 250;
/** A freeze this long is counted while it lasts, since it may never end. */
const LASTING_MS = 1500;

/** Watches the frames that one video element presents. */
export class Freezes {
  /** @type {{at: number, presented: number} | undefined} */
  #last;
  #usualMs = 33;
  /** Of the present pause. */
  #countedMs = 0;
  #expected = false;
  #awaited = false;
  #video;
  #counts;

  /**
   * @param {HTMLVideoElement} video
   * @param {PlaybackCounts} counts to add to
   */
  constructor(video, counts) {
    this.#video = video;
    this.#counts = counts;
  }

  /**
   * @param {boolean} expected the element should be presenting frames
   * @param {number} now
   */
  watch(expected, now) {
    this.#expected = expected;
    if (!expected) this.#last = undefined;
    else if (this.#last && now - this.#last.at > LASTING_MS) this.#count(now - this.#last.at);
    this.#await();
  }

  #await() {
    if (this.#awaited || !this.#expected) return;
    this.#awaited = true;
    this.#video.requestVideoFrameCallback?.((at, { presentedFrames: presented }) => {
      if (this.#last) {
        // A busy page misses callbacks, while the frames are shown all the same.
        const unseen = Math.max(0, presented - this.#last.presented - 1);
        const pause = Math.max(0, at - this.#last.at - unseen * this.#usualMs);
        this.#count(pause);
        this.#usualMs += (Math.min((at - this.#last.at) / (unseen + 1), 3 * this.#usualMs) - this.#usualMs) / 8;
      }
      [this.#last, this.#countedMs, this.#awaited] = [this.#expected ? { at, presented } : undefined, 0, false];
      this.#await();
    });
  }

  /** @param {number} pauseMs so far */
  #count(pauseMs) {
    if (pauseMs < Math.max(FREEZE_MS, 3 * this.#usualMs, this.#countedMs)) return;
    if (this.#countedMs === 0) this.#counts.freezes++;
    this.#counts.frozen_ms += pauseMs - this.#countedMs;
    this.#countedMs = pauseMs;
  }
}

export class Playback {
  #counts = { freezes: 0, frozen_ms: 0, concealed_ms: 0 };
  /** @type {WeakMap<Person, Freezes>} */
  #videos = new WeakMap();
  /** @type {WeakMap<RTCRtpReceiver, number>} the milliseconds that each had concealed at the last look */
  #concealed = new WeakMap();

  /**
   * Call it often. A screen has no steady rate, so only cameras count.
   * @param {Person[]} people
   */
  watch(people) {
    for (const person of people) {
      const { video, videoMuted, videoPaused, screen } = person;
      const freezes = this.#videos.get(person) ?? new Freezes(video, this.#counts);
      this.#videos.set(person, freezes);
      const shown = video.isConnected && !video.ownerDocument.hidden && (video.checkVisibility?.() ?? true);
      freezes.watch(shown && Boolean(video.srcObject) && !videoMuted && !videoPaused && !screen, performance.now());
    }
  }

  /**
   * Returns what has been counted since the last call, if anything.
   * @param {RTCRtpReceiver[]} microphones
   * @returns {Promise<PlaybackCounts | undefined>}
   */
  async take(microphones) {
    await Promise.allSettled(microphones.map((receiver) => this.#listen(receiver)));
    const { freezes, frozen_ms, concealed_ms } = this.#counts;
    Object.assign(this.#counts, { freezes: 0, frozen_ms: 0, concealed_ms: 0 });
    return frozen_ms + concealed_ms > 0 ? { freezes, frozen_ms: Math.round(frozen_ms), concealed_ms: Math.round(concealed_ms) } : undefined;
  }

  /** @param {RTCRtpReceiver} receiver */
  async #listen(receiver) {
    const SAMPLES_PER_MS = 48;
    if (!receiver.track.enabled) return void this.#concealed.delete(receiver); // a mute begins like a loss
    for (const stats of (await receiver.getStats()).values()) {
      if (stats.type !== "inbound-rtp") continue;
      const ms = ((stats.concealedSamples ?? 0) - (stats.silentConcealedSamples ?? 0)) / SAMPLES_PER_MS;
      this.#counts.concealed_ms += Math.max(0, ms - (this.#concealed.get(receiver) ?? ms));
      this.#concealed.set(receiver, ms);
    }
  }
}
