const LOOK_EVERY_MS = 200;
/** A picture that is made from a camera changes within this time. */
const MOVES_WITHIN_MS = 1000;
/** What was made from a camera may change for so long after that has closed, as when it turns black. */
const SETTLES_MS = 500;
const THUMBNAIL = { width: 32, height: 18 };

/**
 * The page's track in place of the camera, such as a blur. It may hide what the person does not want seen.
 *
 * A canvas that is drawn from our camera stays live when that closes. Only its picture shows that it has lost its source.
 */
export class Mask {
  /** The page has stopped the track, which is how it asks for the bare camera. */
  dropped = false;
  #movedAt = -Infinity;
  /** When the camera closed under a moving picture, until that has been seen to move without it. @type {number | undefined} */
  #orphanedAt;
  #looking = new AbortController();

  /**
   * @param {MediaStreamTrack} track
   * @param {boolean} overCamera whether ours is open, so that the track may be made from it
   */
  constructor(track, overCamera) {
    this.track = track;
    // A track that is piped from the camera ends with it. Nothing then shows whether the page has stopped it too.
    const { stop } = track;
    track.stop = () => {
      this.dropped = true;
      this.close();
      stop.call(track);
    };
    if (overCamera && globalThis.document) watchPicture(track, this.#looking.signal, () => this.#moved());
  }

  /** It may have stopped with the camera. */
  get doubted() {
    return this.#orphanedAt !== undefined;
  }

  cameraClosed() {
    if (performance.now() - this.#movedAt < MOVES_WITHIN_MS && !this.#looking.signal.aborted) this.#orphanedAt ??= performance.now();
    else if (!this.doubted) this.close();
  }

  /** Resolves with whether its picture has outlasted the camera. */
  async moves() {
    while (this.#orphanedAt !== undefined && performance.now() < this.#orphanedAt + SETTLES_MS + MOVES_WITHIN_MS) {
      await new Promise((later) => setTimeout(later, LOOK_EVERY_MS / 4));
    }
    return !this.doubted;
  }

  close() {
    this.#looking.abort();
  }

  #moved() {
    this.#movedAt = performance.now();
    if (this.#orphanedAt === undefined || this.#movedAt < this.#orphanedAt + SETTLES_MS) return;
    this.#orphanedAt = undefined;
    this.close();
  }
}

/**
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal
 * @param {() => void} onChange
 */
function watchPicture(track, signal, onChange) {
  const video = document.createElement("video");
  Object.assign(video, { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  const pen = /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), THUMBNAIL).getContext("2d", { willReadFrequently: true }));
  /** @type {Uint8ClampedArray | undefined} */
  let last;
  video.play().catch(() => {}); // it is then never seen to move, and never doubted
  const timer = setInterval(() => {
    if (!video.videoWidth) return;
    pen.drawImage(video, 0, 0, THUMBNAIL.width, THUMBNAIL.height);
    const { data } = pen.getImageData(0, 0, THUMBNAIL.width, THUMBNAIL.height);
    if (last?.some((value, i) => value !== data[i])) onChange();
    last = data;
  }, LOOK_EVERY_MS);
  signal.addEventListener("abort", () => {
    clearInterval(timer);
    video.srcObject = null;
  });
}
