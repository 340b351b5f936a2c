import { latestFrame } from "./withdrawn.js";

/** @import { TrackSource } from "./protocol.js" */
/** @import { Lease } from "./withdrawn.js" */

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
  /** @type {{receiver: RTCRtpReceiver, frame?: number} | undefined} */
  #awaited;

  /**
   * @param {Kind} kind
   * @param {() => void} [onBlocked] the browser wants a click before it plays
   */
  constructor(kind, onBlocked) {
    this.#onBlocked = onBlocked;
    this.element = document.createElement(kind);
    if (kind === "video") Object.assign(this.element, { muted: true, playsInline: true });
    // A browser pauses an element that is taken out of the page, as frameworks do.
    this.element.addEventListener("pause", () => this.play());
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
    const attach = () => {
      if (track !== this.track) return;
      [this.shows, this.lease] = [source, lease];
      this.element.srcObject = track && new MediaStream([track]);
      this.play();
    };
    // The old relay's last picture stays until the new relay sends.
    const keepPicture = track?.kind === "video" && track.muted && this.element.srcObject;
    if (keepPicture) track.addEventListener("unmute", attach, { once: true });
    else attach();
  }

  /**
   * Whether a receiver is not the one in play, and has had no frame since this was first asked.
   * @param {RTCRtpReceiver} receiver
   */
  awaitsFrame(receiver) {
    if (receiver.track === this.track) return false;
    const frame = latestFrame(receiver);
    if (this.#awaited?.receiver !== receiver) this.#awaited = { receiver, frame };
    return frame === undefined || frame === this.#awaited.frame;
  }

  play() {
    const stream = /** @type {MediaStream | null} */ (this.element.srcObject);
    if (!stream?.active) return;
    this.element.play().catch((error) => {
      if (error.name === "NotAllowedError") this.#onBlocked?.(); // any other is a newer track cutting in
    });
  }
}
