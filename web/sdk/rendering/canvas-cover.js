import { merger } from "./merge.js";
import { Player } from "./player.js";
import { trackOf } from "./reuse.js";

/** @type {boolean | undefined} */
let supported;

/**
 * A Cover for Firefox, which cannot hand frames to a worker. Two unseen elements play the encodings, and
 * the page draws the chosen frames on a canvas. Their callbacks stop in a hidden tab.
 */
export class CanvasCover {
  static get usable() {
    supported ??= Boolean(globalThis.navigator?.userAgent.includes("Firefox/")) && "requestVideoFrameCallback" in HTMLVideoElement.prototype && canReadCanvas();
    return supported && !document.hidden;
  }

  /** As for a Cover. */
  showing = false;
  /** @type {number | undefined} the last that `align` was given */
  offset;
  #canvas = document.createElement("canvas");
  #pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d", { alpha: false }));
  track = this.#canvas.captureStream().getTracks()[0];
  #players;

  /** @param {RTCRtpReceiver[]} receivers the large encoding's and the small one's */
  constructor([large, small]) {
    const merge = merger({ now: () => performance.now(), wait: (then, ms) => void setTimeout(then, ms) });
    const madeAt = performance.now();
    this.#players = [
      play(large, (video, rtp, receivedAt) => {
        if (!merge.large(rtp, receivedAt)) return;
        const { videoWidth: width, videoHeight: height } = video;
        if (width !== this.#canvas.width || height !== this.#canvas.height) Object.assign(this.#canvas, { width, height });
        this.#draw(video);
        this.showing ||= merge.isPast(madeAt);
      }),
      play(small, (video, rtp, receivedAt) => {
        const { offset } = this;
        if (offset !== undefined) createImageBitmap(video).then((picture) => merge.small(rtp - offset, () => this.#draw(picture), receivedAt), () => {});
      }),
    ];
  }

  /** @param {number} offset as for a Cover */
  align(offset) {
    this.offset = offset;
  }

  close() {
    for (const player of this.#players) player.set(null);
    this.track.stop();
  }

  /** @param {CanvasImageSource} picture */
  #draw(picture) {
    this.#pen.drawImage(picture, 0, 0, this.#canvas.width, this.#canvas.height);
  }
}

/**
 * @param {RTCRtpReceiver} receiver
 * @param {(video: HTMLVideoElement, rtpTimestamp: number, receivedAt?: number) => void} onFrame
 */
function play(receiver, onFrame) {
  const player = new Player("video");
  const video = player.element;
  video.requestVideoFrameCallback(function presented(_, { rtpTimestamp, receiveTime }) {
    video.requestVideoFrameCallback(presented);
    if (rtpTimestamp !== undefined) onFrame(video, rtpTimestamp, receiveTime);
  });
  player.set(trackOf(receiver));
  return player;
}

/** A Firefox that resists fingerprinting gives a made-up picture in place of a canvas's. Milder settings only add a little noise. */
function canReadCanvas() {
  const [GREY, NOISE, SIDE] = [100, 8, 4];
  const pen = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
  Object.assign(pen, { fillStyle: `rgb(${GREY} ${GREY} ${GREY})` }).fillRect(0, 0, SIDE, SIDE);
  return pen.getImageData(0, 0, SIDE, SIDE).data.every((value, i) => i % 4 === 3 || Math.abs(value - GREY) < NOISE);
}
