import { LOOK_EVERY_MS } from "./mask.js";

const THUMBNAIL = { width: 32, height: 18 };

/**
 * Says at each look whether a track's picture has changed.
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal
 * @param {(changed: boolean) => void} onLook
 */
export function watchPicture(track, signal, onLook) {
  const video = document.createElement("video");
  Object.assign(video, { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  const pen = /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), THUMBNAIL).getContext("2d", { willReadFrequently: true }));
  /** @type {Uint8ClampedArray | undefined} */
  let last;
  video.play().catch(() => {}); // it is then never seen to move, and never doubted
  const timer = setInterval(() => {
    if (!video.videoWidth) return onLook(false);
    pen.drawImage(video, 0, 0, THUMBNAIL.width, THUMBNAIL.height);
    const { data } = pen.getImageData(0, 0, THUMBNAIL.width, THUMBNAIL.height);
    onLook(Boolean(last?.some((value, i) => value !== data[i])));
    last = data;
  }, LOOK_EVERY_MS);
  signal.addEventListener("abort", () => {
    clearInterval(timer);
    video.srcObject = null;
  });
}
