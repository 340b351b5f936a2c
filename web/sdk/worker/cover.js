// Writes the frames that a Merger chooses from two decoded videos to one.

import { LARGE, SMALL } from "../rendering/frame-order.js";
import { Merger } from "../rendering/merge.js";
import { Arrivals } from "./arrivals.js";
import { arrivals } from "./transforms.js";

/** @import { CoverJob } from "../rendering/cover.js" */

const now = () => performance.now();
const timestamp = () => Math.round(1000 * now());

/** @param {CoverJob} job */
export function cover({ inputs, timed, onScreen, out, port }) {
  const writer = out.getWriter();
  const ending = new AbortController();
  const timings = timed.map((receiver) => arrivals.get(receiver) ?? new Arrivals());
  const clock = { now, wait: (/** @type {() => void} */ then, /** @type {number} */ ms) => void setTimeout(() => attempt(then), ms) };
  const merger = new Merger(clock, onScreen, (shows) => port.postMessage(shows));
  /** The longer side of the large picture, which a small one is shown at. */
  let side = 0;
  /** A write fails only once the page has stopped the track. @param {VideoFrame} frame */
  const write = (frame) => void writer.write(frame).catch(() => frame.close());

  /**
   * After an error the page plays the receivers' own tracks again.
   * @param {() => unknown} step
   */
  async function attempt(step) {
    try {
      if (!ending.signal.aborted) await step();
    } catch (error) {
      ending.abort();
      port.postMessage("failed");
      reportError(error);
    }
  }

  /** @type {(frame: VideoFrame, rtp: number) => void} */
  function takeLarge(frame, rtp) {
    side = Math.max(frame.displayWidth, frame.displayHeight);
    merger.large(timings[LARGE].of(rtp), () => write(new VideoFrame(frame, { timestamp: timestamp() })));
  }

  /**
   * A copy holds none of the decoder's buffers, and no time of rendering, which would be past by the time it is shown.
   * @type {(frame: VideoFrame, rtp: number) => Promise<void>}
   */
  async function takeSmall(frame, rtp) {
    const { width, height } = /** @type {DOMRectReadOnly} */ (frame.visibleRect);
    // A hardware decoder's frames may have no format of their own.
    const options = frame.format ? {} : { format: /** @type {const} */ ("RGBX") };
    const init = { format: frame.format ?? "RGBX", colorSpace: frame.format ? frame.colorSpace : undefined, codedWidth: width, codedHeight: height };
    const pixels = new Uint8Array(frame.allocationSize(options));
    const layout = await frame.copyTo(pixels, options);
    merger.small(timings[SMALL].of(rtp), () => {
      const scale = side / Math.max(width, height) || 1;
      const [displayWidth, displayHeight] = [Math.round(scale * width), Math.round(scale * height)];
      write(new VideoFrame(pixels, { ...init, layout, displayWidth, displayHeight, timestamp: timestamp() }));
    });
  }

  port.onmessage = ({ data }) => (data === "end" ? ending.abort() : merger.configure(data));
  [takeLarge, takeSmall].forEach((take, rank) => {
    /** @param {VideoFrame} frame */
    const each = (frame) => attempt(() => take(frame, Reflect.get(frame, "metadata").call(frame).rtpTimestamp)).finally(() => frame.close());
    inputs[rank].pipeTo(new WritableStream({ write: each }), { signal: ending.signal }).catch((error) => attempt(() => Promise.reject(error)));
  });
}
