/**
 * Whether a camera's pictures carry their device's capture time, as they do through an effect that keeps their timestamps.
 * Chromium then sends that time. For any other it makes an estimate, which a stall can leave early for good,
 * and listeners must correct that. See journal/bugs/slow-camera-dated-late.md.
 */
export class CameraStamps {
  exact = false;
  /** @type {MediaStreamTrack | null} */
  #track = null;
  /** @type {HTMLVideoElement | undefined} until it has shown a picture */
  #video;

  /** @param {MediaStreamTrack | null} track */
  follow(track) {
    if (track === this.#track) return;
    this.#track = track;
    this.#release();
    if (!track) return;
    this.exact &&= !document.hidden; // a hidden page is shown no picture
    const video = (this.#video = Object.assign(document.createElement("video"), { muted: true, playsInline: true, srcObject: new MediaStream([track]) }));
    video.play().catch(() => {}); // the track was replaced meanwhile
    video.requestVideoFrameCallback((_, { captureTime }) => {
      if (video !== this.#video) return;
      this.exact = captureTime !== undefined;
      this.#release();
    });
  }

  #release() {
    if (this.#video) this.#video.srcObject = null;
    this.#video = undefined;
  }
}
