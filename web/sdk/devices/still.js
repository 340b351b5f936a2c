// A canvas gives a frame only when it is drawn on, and Chromium's encoder needs one to answer a request for a
// keyframe. So a board that nobody draws on would stay blank for a latecomer, and for everyone after a failover.
// Firefox repeats a still track by itself, as Chromium does a screen that it captures.

import { PROCESSES_TRACKS } from "../abilities.js";
import { platform } from "../platform.js";

/** @import { Devices } from "./publisher.js" */
/** @typedef {(frame: VideoFrame) => Promise<VideoFrame>} Convert */

/** Each try at a keyframe waits this long at most, and a resume has time for several. */
const REPEAT_MS = 250;

/** Chromium's, which the DOM's types lack. @type {Record<string, any>} */
const { MediaStreamTrackProcessor, MediaStreamTrackGenerator, CanvasCaptureMediaStreamTrack } = globalThis;

/** The SDK's own event on a track, just before the SDK ends it. */
export const ENDING = "brightrelay-ending";

/** @param {MediaStreamTrack} track */
export function announceEnd(track) {
  if (!platform.native) track.dispatchEvent(new Event(ENDING));
}

/**
 * Gives a track's next frame, to be closed, or nothing if the track ends first. It needs PROCESSES_TRACKS.
 * @param {MediaStreamTrack} track
 * @returns {Promise<VideoFrame | undefined>}
 */
export async function nextFrame(track) {
  if (track.readyState === "ended") return undefined;
  const reader = new MediaStreamTrackProcessor({ track }).readable.getReader();
  const { value: frame } = await reader.read();
  reader.cancel().catch(() => {});
  return frame;
}

/** Gives the tracks to publish in place of those that may stand still. */
export class StillTracks {
  /** @type {{camera?: Repeater, screen?: Repeater}} */
  #repeaters = {};
  #convert;

  /** @param {Convert} convert prepares each of their frames */
  constructor(convert) {
    this.#convert = convert;
  }

  /**
   * @param {Devices} devices
   * @returns {Devices}
   */
  replace(devices) {
    const published = { ...devices };
    for (const source of /** @type {const} */ (["camera", "screen"])) {
      const track = devices[source];
      if (track !== this.#repeaters[source]?.original) {
        this.#repeaters[source]?.stop();
        this.#repeaters[source] = track && mayStandStill(track, source) ? new Repeater(track, { convert: this.#convert }) : undefined;
      }
      published[source] = this.#repeaters[source]?.track ?? track;
    }
    return published;
  }
}

/**
 * A camera with effects is left alone, since its frames would have to cross the page's thread.
 * @param {MediaStreamTrack} track
 * @param {"camera" | "screen"} source
 */
function mayStandStill(track, source) {
  if (!PROCESSES_TRACKS || track.readyState === "ended") return false;
  const { displaySurface, groupId } = track.getSettings();
  return source === "screen" ? !displaySurface && !groupId : track instanceof CanvasCaptureMediaStreamTrack;
}

/** Passes a track's frames on, and repeats the last while no other comes. */
export class Repeater {
  /** @type {MediaStreamTrack & {writable: WritableStream<VideoFrame>}} */
  track = new MediaStreamTrackGenerator({ kind: "video" });
  #writer = this.track.writable.getWriter();
  /** @type {ReadableStreamDefaultReader<VideoFrame>} */
  #reader;
  /** @type {VideoFrame | undefined} */
  #last;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #onFrame;
  #repeatMs;
  #convert;

  /**
   * @param {MediaStreamTrack} original
   * @param {{onFrame?: () => unknown, repeatMs?: () => number | undefined, convert?: Convert}} [options] with no time, a frame is not repeated
   */
  constructor(original, { onFrame = () => {}, repeatMs = () => REPEAT_MS, convert } = {}) {
    this.#onFrame = onFrame;
    this.#repeatMs = repeatMs;
    this.#convert = convert;
    this.original = original;
    this.track.contentHint = original.contentHint;
    this.#reader = new MediaStreamTrackProcessor({ track: original }).readable.getReader();
    this.#forward();
  }

  stop() {
    this.#reader.cancel();
  }

  async #forward() {
    for (let frame; (frame = (await this.#reader.read()).value); ) {
      if (this.#convert) frame = await this.#convert(frame);
      this.#last?.close();
      this.#last = frame;
      this.#onFrame();
      this.#send(frame);
    }
    clearTimeout(this.#timer);
    this.#last?.close();
    announceEnd(this.track);
    this.track.stop();
  }

  /** @param {VideoFrame} frame */
  #send(frame) {
    this.track.enabled = this.original.enabled;
    this.track.contentHint = this.original.contentHint;
    // The encoder drops a frame that is no newer than the last. A write fails only once the track has stopped.
    this.#writer.write(new VideoFrame(frame, { timestamp: Math.round(performance.now() * 1000) })).catch(() => {});
    clearTimeout(this.#timer);
    const repeatMs = this.#repeatMs();
    if (repeatMs) this.#timer = setTimeout(() => this.#send(frame), repeatMs);
  }
}
