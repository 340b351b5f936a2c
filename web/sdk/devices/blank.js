/** As a camera's, and as a new encoder assumes. */
const FRAMES_PER_SECOND = 30;

/**
 * What Firefox's video senders get while their device is off. With no track, a sender would keep the last picture, and send it when it next starts.
 *
 * It must move. Firefox repeats a track that does not once a second, and the encoder counts those frames even while
 * it is inactive. It would then give each of the next camera's frames the bits of a whole second.
 */
export class Blank {
  #pen = /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width: 160, height: 90 }).getContext("2d"));
  track = this.#pen.canvas.captureStream().getTracks()[0];
  #timer = setInterval(() => this.#draw(), 1000 / FRAMES_PER_SECOND);

  constructor() {
    this.#draw();
  }

  stop() {
    clearInterval(this.#timer);
    this.track.stop();
  }

  #draw() {
    this.#pen.fillRect(0, 0, this.#pen.canvas.width, this.#pen.canvas.height);
  }
}

/** The listeners of each track that has yet to give a frame, and `true` once it has. @type {WeakMap<MediaStreamTrack, Set<() => void> | true>} */
const watched = new WeakMap();

/**
 * Whether a track is known to have given a frame.
 * @param {MediaStreamTrack} track
 * @param {() => void} onFrame if it has not, this is called when it does
 */
export function hasFrame(track, onFrame) {
  const known = watched.get(track);
  if (known === true) return true;
  const listeners = (known ?? new Set()).add(onFrame);
  if (known) return false;
  watched.set(track, listeners);
  const video = document.createElement("video");
  Object.assign(video, { muted: true, srcObject: new MediaStream([track]) });
  // This listener keeps the element for as long as the track lasts.
  track.addEventListener("ended", () => (video.srcObject = null));
  video.addEventListener("loadeddata", () => {
    watched.set(track, true);
    video.srcObject = null;
    for (const listener of listeners) listener();
  });
  video.play().catch(() => {}); // it is emptied at its first frame
  return false;
}
