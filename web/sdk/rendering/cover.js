import { trackOf } from "./reuse.js";
import { announceEnd } from "../devices/still.js";
import { worker } from "../worker.js";

/**
 * What the worker needs to make one video of two.
 * @typedef {object} CoverJob
 * @property {ReadableStream<VideoFrame>} large
 * @property {ReadableStream<VideoFrame>} small
 * @property {(number | undefined)[]} timed the numbers under which the worker has their frames' arrivals
 * @property {WritableStream<VideoFrame>} out
 * @property {MessagePort} port says when it is showing, and is told the offset, or to end
 */

/** A decoder hands over several frames at once after a repair. */
const BUFFERED_FRAMES = 4;

/** @type {WeakMap<RTCRtpReceiver, number>} */
const numbers = new WeakMap();
let lastNumber = 0;
/** Chromium does not end a receiver's frames when its connection closes, so the worker is told when to forget it. */
const gone = new FinalizationRegistry((number) => worker?.postMessage(number));

/**
 * Has the worker note when each of a video's frames is whole, which Chromium's decoded frames do not say. It must come before the answer.
 * @param {RTCRtpReceiver} receiver
 */
export function timeArrivals(receiver) {
  if (!worker || receiver.transform) return;
  numbers.set(receiver, ++lastNumber);
  gone.register(receiver, lastNumber);
  receiver.transform = new RTCRtpScriptTransform(worker, lastNumber);
}

/** One track made of a camera's large encoding and, while that stalls, its small one. It needs the worker. */
export class Cover {
  /** @type {MediaStreamTrack & {writable: WritableStream<VideoFrame>}} */
  track = new (Reflect.get(globalThis, "MediaStreamTrackGenerator"))({ kind: "video" });
  /** The frames that come out of `track` are newer than any that was played before it was made. */
  showing = false;
  /** @type {number | undefined} the last that `align` was given */
  offset;
  #port;

  /** @param {RTCRtpReceiver[]} receivers the large encoding's and the small one's */
  constructor(receivers) {
    const Processor = Reflect.get(globalThis, "MediaStreamTrackProcessor");
    const [large, small] = receivers.map((receiver) => new Processor({ track: trackOf(receiver), maxBufferSize: BUFFERED_FRAMES }).readable);
    const [out, { port1, port2: port }] = [this.track.writable, new MessageChannel()];
    const timed = receivers.map((receiver) => numbers.get(receiver));
    this.#port = port1;
    this.#port.onmessage = () => (this.showing = true);
    worker?.postMessage(/** @satisfies {CoverJob} */ ({ large, small, timed, out, port }), [large, small, out, port]);
  }

  /** @param {number} offset the small encoding's RTP timestamp less the large one's, which changes if their sender connects again */
  align(offset) {
    if (offset !== this.offset) this.#port.postMessage((this.offset = offset));
  }

  close() {
    announceEnd(this.track);
    this.#port.postMessage("end");
    this.#port.close();
    this.track.stop();
  }
}
