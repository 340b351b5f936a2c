// What the worker does to encoded frames.

import { Arrivals } from "./arrivals.js";
import { copier, newestFrame } from "./red.js";

/** @typedef {{transformer: {readable: ReadableStream<RTCEncodedAudioFrame>, writable: WritableStream, options: MessagePort | "strip" | number}}} Transform */

const RED_PAYLOAD_TYPE = 63;

/** By the number of each video receiver. @type {Map<number | undefined, Arrivals>} */
export const arrivals = new Map();
/** Chromium may collect a new transformer that nothing refers to, and then no frame ever passes. @type {Map<unknown, object>} */
const transformers = new Map();

/** @param {Transform} event */
export function transformFrames({ transformer }) {
  const { readable, writable, options } = transformer;
  const key = typeof options === "number" ? options : transformer;
  transformers.set(key, transformer);
  /** @type {(frame: RTCEncodedAudioFrame) => "drop" | void} */
  const take = typeof options === "number" ? arrivalNoter(options) : options === "strip" ? stripCopies : soundSender(options);
  let failed = false;
  const frames = new TransformStream({
    transform(frame, out) {
      try {
        if (take(frame) === "drop") return;
      } catch (error) {
        // The frame goes on as it is, since an error in the stream would end the media for good.
        if (!failed) reportError(error);
        failed = true;
      }
      out.enqueue(frame);
    },
  });
  // Only the browser ends these streams, by closing or by aborting them.
  const ended = () => forget(key);
  readable.pipeThrough(frames).pipeTo(writable).then(ended, ended);
}

/** @param {unknown} key of a transformer whose frames have ended, or a receiver's number */
export function forget(key) {
  transformers.delete(key);
  if (typeof key === "number") arrivals.delete(key);
}

/** @param {number} receiver */
function arrivalNoter(receiver) {
  const own = new Arrivals();
  arrivals.set(receiver, own);
  return (/** @type {RTCEncodedAudioFrame} */ frame) => void own.note(frame.getMetadata().rtpTimestamp ?? frame.timestamp);
}

/** @param {MessagePort} port tells the distances of the copies, and whether to send at all */
function soundSender(port) {
  const withCopies = copier();
  /** @type {number[]} */
  let distances = [];
  let sends = true;
  port.onmessage = ({ data }) => (typeof data === "boolean" ? (sends = data) : (distances = data));
  return (/** @type {RTCEncodedAudioFrame} */ frame) => {
    if (!sends) return "drop";
    const { mimeType, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (mimeType === "audio/red") frame.data = withCopies(new Uint8Array(frame.data), rtpTimestamp, distances).buffer;
  };
}

/** @param {RTCEncodedAudioFrame} frame which the browser takes for Opus, whatever its payload type */
function stripCopies(frame) {
  if (frame.getMetadata().payloadType === RED_PAYLOAD_TYPE) frame.data = newestFrame(new Uint8Array(frame.data)).frame.buffer;
}
