import { Merger } from "./merge.js";
import { Player } from "./player.js";
import { trackOf } from "./reuse.js";
import { Timeline } from "./timeline.js";

/** @import { Timing } from "./timeline.js" */
/** @import { MergeSettings, OnScreen } from "./merge.js" */
/** @typedef {{receiver: RTCRtpReceiver}} Encoding */

/** @type {boolean | undefined} */
let supported;

/**
 * A Cover for a browser that cannot hand frames to a worker with their RTP timestamps. Two unseen elements play the encodings, and
 * the page draws the chosen frames on a canvas. Their callbacks stop in a hidden tab.
 */
export class CanvasCover {
  static get usable() {
    supported ??= "requestVideoFrameCallback" in (globalThis.HTMLVideoElement?.prototype ?? {}) && "captureStream" in HTMLCanvasElement.prototype && canReadCanvas();
    return supported && !document.hidden;
  }

  #canvas = document.createElement("canvas");
  #pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d", { alpha: false }));
  track = this.#canvas.captureStream().getTracks()[0];
  #merger;
  #stops;

  /**
   * As for a Cover.
   * @param {Encoding[]} encodings
   * @param {OnScreen} onScreen
   * @param {(rank: number) => void} onShow
   */
  constructor([large, small], onScreen, onShow) {
    const clock = { now: () => performance.now(), wait: (/** @type {() => void} */ then, /** @type {number} */ ms) => void setTimeout(then, ms) };
    this.#merger = new Merger(clock, onScreen, (rank) => this.track.readyState === "live" && onShow(rank));
    /** A small picture is drawn at the large one's size. @type {{width: number, height: number} | undefined} */
    let size;
    this.#stops = [
      play(large, (video, timing) => {
        this.#merger.large(timing, () => this.#draw(video, (size = { width: video.videoWidth, height: video.videoHeight })));
      }),
      play(small, (video, timing) => {
        // It fails only if the element has been emptied meanwhile.
        createImageBitmap(video).then((picture) => this.#merger.small(timing, () => this.#draw(picture, size ?? picture)), () => {});
      }),
    ];
  }

  /** @param {MergeSettings} settings */
  configure(settings) {
    this.#merger.configure(settings);
  }

  close() {
    for (const stop of this.#stops) stop();
    this.track.stop();
  }

  /**
   * @param {CanvasImageSource} picture
   * @param {{width: number, height: number}} size
   */
  #draw(picture, { width, height }) {
    if (width !== this.#canvas.width || height !== this.#canvas.height) Object.assign(this.#canvas, { width, height });
    this.#pen.drawImage(picture, 0, 0, width, height);
  }
}

/**
 * @param {Encoding} encoding
 * @param {(video: HTMLVideoElement, timing: Timing) => void} onFrame
 * @returns {() => void} stops it
 */
function play({ receiver }, onFrame) {
  const [player, timeline] = [new Player("video"), new Timeline()];
  const video = player.element;
  // Firefox can stop drawing the whole page if a captured canvas is drawn within a frame callback, so each frame gets a task.
  const { port1, port2 } = new MessageChannel();
  const awaitFrame = () => video.requestVideoFrameCallback((_, { rtpTimestamp, receiveTime }) => port2.postMessage([rtpTimestamp, receiveTime]));
  let awaited = awaitFrame();
  port1.onmessage = ({ data: [rtpTimestamp, receiveTime] }) => {
    awaited = awaitFrame();
    if (rtpTimestamp !== undefined) onFrame(video, timeline.place(rtpTimestamp, receiveTime ?? performance.now()));
  };
  player.set(trackOf(receiver));
  return () => {
    video.cancelVideoFrameCallback(awaited);
    port1.onmessage = null;
    port1.close();
    player.set(null);
  };
}

/** A browser that resists fingerprinting gives a made-up picture in place of a canvas's. Milder settings only add a little noise. */
function canReadCanvas() {
  const [GREY, NOISE, SIDE] = [100, 8, 4];
  const pen = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
  Object.assign(pen, { fillStyle: `rgb(${GREY} ${GREY} ${GREY})` }).fillRect(0, 0, SIDE, SIDE);
  return pen.getImageData(0, 0, SIDE, SIDE).data.every((value, i) => i % 4 === 3 || Math.abs(value - GREY) < NOISE);
}
