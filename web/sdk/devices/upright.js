// Chromium sends no frame that is marked as rotated, unless the connection has the extension for that mark. Firefox
// lacks it, and would show such a picture on its side. So the page turns those frames itself. See journal/lost-paths.md.

import { nextFrame } from "./still.js";
import { PROCESSES_TRACKS } from "../abilities.js";

/** A camera that is turned stands still for this long at most, the first time. */
const LOOK_EVERY_MS = 400;

/** Chromium's, which the DOM's types lack. @type {Record<string, any>} */
const { MediaStreamTrackProcessor, MediaStreamTrackGenerator } = globalThis;

/** Gives the camera track to publish. That is the camera's own until it is first seen turned, so that others pay nothing. */
export class Upright {
  /** @type {MediaStreamTrack | null} */
  #original = null;
  /** @type {MediaStreamTrack | undefined} */
  #turned;
  #ending = new AbortController();
  #onChange;

  /** @param {() => void} onChange `replace` now gives another track */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** @param {MediaStreamTrack | null} track */
  replace(track) {
    if (track !== this.#original) {
      this.#ending.abort();
      this.#turned?.stop();
      [this.#original, this.#turned, this.#ending] = [track, undefined, new AbortController()];
      if (track && PROCESSES_TRACKS) this.#watch(track, this.#ending.signal).catch(() => {}); // it was replaced, or has ended
    }
    return this.#turned ?? track;
  }

  /**
   * @param {MediaStreamTrack} track
   * @param {AbortSignal} signal
   */
  async #watch(track, signal) {
    while (!signal.aborted && !(await isTurned(track))) await new Promise((later) => setTimeout(later, LOOK_EVERY_MS));
    signal.throwIfAborted();
    const turned = (this.#turned = new MediaStreamTrackGenerator({ kind: "video" }));
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext("2d", { alpha: false }));
    const redraw = new TransformStream({
      /** @param {VideoFrame} frame */
      transform(frame, out) {
        Object.assign(turned, { enabled: track.enabled, contentHint: track.contentHint });
        if (!Reflect.get(frame, "rotation")) return out.enqueue(frame);
        const { displayWidth: width, displayHeight: height, timestamp } = frame;
        if (pen.canvas.width !== width || pen.canvas.height !== height) Object.assign(pen.canvas, { width, height });
        pen.drawImage(frame, 0, 0);
        frame.close();
        out.enqueue(new VideoFrame(pen.canvas, { timestamp }));
      },
    });
    this.#onChange();
    await new MediaStreamTrackProcessor({ track }).readable.pipeThrough(redraw, { signal }).pipeTo(turned.writable, { signal });
  }
}

/**
 * Looks at the next frame. It rejects if the track has ended.
 * @param {MediaStreamTrack} track
 */
async function isTurned(track) {
  const frame = await nextFrame(track);
  if (!frame) throw new Error("the track has ended");
  const rotation = Reflect.get(frame, "rotation");
  frame.close();
  return Boolean(rotation);
}
