import { trackOf } from "./reuse.js";
import { PROCESSES_TRACKS } from "../abilities.js";
import { announceEnd } from "../devices/still.js";
import { worker } from "../worker.js";

/** @import { MergeSettings, OnScreen } from "./merge.js" */

/**
 * What the worker needs to make one video of two.
 * @typedef {object} CoverJob
 * @property {ReadableStream<VideoFrame>[]} inputs the large encoding's frames, and the small one's
 * @property {(number | undefined)[]} timed the numbers under which the worker has their frames' arrivals
 * @property {OnScreen} onScreen
 * @property {WritableStream<VideoFrame>} out
 * @property {MessagePort} port says what it shows, and is told its settings, or to end
 */

/** A decoder hands over several frames at once after a repair. */
const BUFFERED_FRAMES = 4;

/** @type {WeakMap<RTCRtpReceiver, number>} */
const numbers = new WeakMap();
let lastNumber = 0;
/** Chromium does not end a receiver's frames when its connection closes, so the worker is told when to forget it. @type {FinalizationRegistry<number> | undefined} */
let gone;

/**
 * Has the worker note when each of a video's frames is whole, which Chromium's decoded frames do not say. It must come before the answer.
 * @param {RTCRtpReceiver} receiver
 */
export function timeArrivals(receiver) {
  if (!worker || !Cover.usable || receiver.transform) return;
  numbers.set(receiver, ++lastNumber);
  (gone ??= new FinalizationRegistry((number) => worker?.postMessage(number))).register(receiver, lastNumber);
  receiver.transform = new RTCRtpScriptTransform(worker, lastNumber);
}

/** One track made of a camera's two encodings, by a Merger in the worker. */
export class Cover {
  static get usable() {
    return PROCESSES_TRACKS && Boolean(worker);
  }

  /** @type {MediaStreamTrack & {writable: WritableStream<VideoFrame>}} */
  track = new (Reflect.get(globalThis, "MediaStreamTrackGenerator"))({ kind: "video" });
  #port;
  #settings = "";

  /**
   * @param {{receiver: RTCRtpReceiver}[]} encodings the large one and the small one
   * @param {OnScreen} onScreen
   * @param {(shows: number | "failed") => void} onShow is told the rank of the encoding in `track`
   */
  constructor(encodings, onScreen, onShow) {
    const Processor = Reflect.get(globalThis, "MediaStreamTrackProcessor");
    const inputs = encodings.map(({ receiver }) => new Processor({ track: trackOf(receiver), maxBufferSize: BUFFERED_FRAMES }).readable);
    const [out, { port1, port2: port }] = [this.track.writable, new MessageChannel()];
    const timed = encodings.map(({ receiver }) => numbers.get(receiver));
    this.#port = port1;
    this.#port.onmessage = ({ data }) => onShow(data);
    worker?.postMessage(/** @satisfies {CoverJob} */ ({ inputs, timed, onScreen, out, port }), [...inputs, out, port]);
  }

  /** @param {MergeSettings} settings */
  configure(settings) {
    const text = JSON.stringify(settings);
    if (text !== this.#settings) this.#port.postMessage(settings);
    this.#settings = text;
  }

  close() {
    announceEnd(this.track);
    this.#port.onmessage = null;
    this.#port.postMessage("end");
    this.#port.close();
    this.track.stop();
  }
}
