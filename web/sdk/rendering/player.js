import { Output } from "./output.js";
import { trackOf, unstarted } from "./reuse.js";
import { ENDING, nextFrame, Repeater } from "../devices/still.js";
import { latestFrame } from "./withdrawn.js";
import { PROCESSES_TRACKS } from "../abilities.js";

/** @import { TrackSource } from "../protocol.js" */
/** @import { Lease } from "./withdrawn.js" */

/** An element takes frames only a moment after it is given their track. */
const OFFER_FRAME_EVERY_MS = 15;

/**
 * Keeps a media element playing one track after another.
 *
 * Each track gets a new MediaStream. Changing the tracks of a stream that is
 * already attached leaves Chromium silent, and at times freezes Firefox.
 * @template {"audio" | "video"} Kind
 */
export class Player {
  /** @type {MediaStreamTrack | null} */
  track = null;
  /** @type {TrackSource | undefined} what the element has in it, which may lag behind `track` */
  shows;
  /** @type {Lease | undefined} under which that came */
  lease;
  #onBlocked;
  #onPause = () => this.play();
  #blocked = false;
  /** @type {{receiver: RTCRtpReceiver, frame?: number} | undefined} */
  #awaited;
  #attached = new AbortController();
  #held = false;
  /** @type {Repeater | undefined} what the element plays in place of `track` */
  #repeater;
  /** @type {Repeater | undefined} the next, until it has a frame */
  #coming;
  /** @type {Output | undefined} only sound has one */
  #output;

  /**
   * @param {Kind} kind
   * @param {() => void} [onBlocked] the browser wants a click before it plays
   * @param {HTMLElementTagNameMap[Kind]} [element]
   */
  constructor(kind, onBlocked, element = document.createElement(kind)) {
    this.#onBlocked = onBlocked;
    this.element = element;
    if (kind === "video") Object.assign(this.element, { muted: true, playsInline: true });
    else this.#output = new Output(this.element, () => this.#attach(this.track));
    // A browser pauses an element that is taken out of the page, as frameworks do.
    this.element.addEventListener("pause", this.#onPause);
  }

  /** Empties the element, and leaves it to the page. */
  close() {
    this.set(null);
    this.element.removeEventListener("pause", this.#onPause);
  }

  /**
   * @param {MediaStreamTrack | null} track
   * @param {TrackSource} [source]
   * @param {Lease} [lease]
   */
  set(track, source, lease) {
    this.#awaited = undefined;
    if (track === this.track) return;
    this.track = track;
    this.#coming?.stop();
    this.#coming = undefined;
    /** @param {MediaStreamTrack | null} played */
    const attach = (played) => {
      if (track !== this.track) return;
      this.#attach(played);
      [this.shows, this.lease, this.#repeater, this.#coming] = [source, lease, this.#coming, undefined];
    };
    // The last picture stays until the new track has one.
    if (track?.kind !== "video" || !this.element.srcObject) attach(track);
    else if (source === "screen" && PROCESSES_TRACKS) this.#coming = this.#catchFirstFrame(track, attach);
    else if (PROCESSES_TRACKS && unstarted.has(track)) this.#awaitStart(track, attach);
    else if (track.muted) track.addEventListener("unmute", () => attach(track), { once: true });
    else attach(track);
  }

  /** @param {MediaStreamTrack | null} track */
  #attach(track) {
    this.#attached.abort();
    this.#attached = new AbortController();
    this.#held = false;
    this.element.srcObject = track && new MediaStream([track]);
    this.#repeater?.stop();
    if (track?.kind === "video") track.addEventListener(ENDING, () => this.#hold(), { signal: this.#attached.signal });
    if (track) this.#output?.follow(this.#attached.signal);
    this.play();
  }

  /** Chromium turns black when a track ends, unless the element is paused. */
  #hold() {
    this.#held = true;
    this.element.pause();
  }

  /**
   * @param {MediaStreamTrack} track
   * @param {(played: MediaStreamTrack) => void} attach
   */
  async #awaitStart(track, attach) {
    const frame = await nextFrame(track);
    if (!frame) return;
    frame.close();
    unstarted.delete(track);
    attach(track);
  }

  /**
   * Chromium keeps no frame for an element that comes late, and a still screen's first may be its only one.
   * @param {MediaStreamTrack} track
   * @param {(played: MediaStreamTrack) => void} attach
   */
  #catchFirstFrame(track, attach) {
    /** @type {Repeater} */
    const repeater = new Repeater(track, {
      onFrame: () => this.#coming === repeater && attach(repeater.track),
      repeatMs: () => (this.element.readyState < HTMLMediaElement.HAVE_CURRENT_DATA ? OFFER_FRAME_EVERY_MS : undefined),
    });
    return repeater;
  }

  /**
   * Whether a receiver is not the one in play, and has had no frame since this was first asked.
   * @param {RTCRtpReceiver} receiver
   */
  awaitsFrame(receiver) {
    if (trackOf(receiver) === this.track) return false;
    const frame = latestFrame(receiver);
    if (this.#awaited?.receiver !== receiver) this.#awaited = { receiver, frame };
    return frame === undefined || frame === this.#awaited.frame;
  }

  play() {
    const stream = /** @type {MediaStream | null} */ (this.element.srcObject);
    if (!stream?.active || this.#held) return;
    this.element.play().then(() => (this.#blocked = false), (error) => {
      if (error.name !== "NotAllowedError") return; // a newer track has cut in
      this.#blocked = true;
      this.#onBlocked?.();
    });
  }

  /** Why its sound cannot be heard, if that is so. */
  get fault() {
    if (!this.track) return undefined;
    if (this.#blocked && this.element.paused) return "sound_blocked";
    return this.#output?.failed ? "sound_failed" : undefined;
  }
}
