// What the worker does to encoded frames.

import { RED_PAYLOAD_TYPE } from "../devices/copies.js";
import { Arrivals } from "./arrivals.js";
import { REDDecoder } from "./red-decoder.js";
import { asRED, copier } from "./red.js";
import { StaleSound } from "./stale.js";

/** @typedef {{transformer: {readable: ReadableStream<RTCEncodedAudioFrame>, writable: WritableStream, options: MessagePort | {sound: MessagePort, playsRED: boolean} | number}}} Transform */
/** @typedef {(frame: RTCEncodedAudioFrame, pass: () => void) => "withheld" | void} Step a frame that is withheld goes on only if the step passes it */

/** By the number of each video receiver. @type {Map<number | undefined, Arrivals>} */
export const arrivals = new Map();
/** Chromium may collect a new transformer that nothing refers to, and then no frame ever passes. @type {Map<unknown, object>} */
const transformers = new Map();

/** @param {Transform} event */
export function transformFrames({ transformer }) {
  const { readable, writable, options } = transformer;
  const key = typeof options === "number" ? options : transformer;
  transformers.set(key, transformer);
  /** @type {Step} */
  const take = typeof options === "number" ? arrivalNoter(options) : "sound" in options ? soundReceiver(options) : soundSender(options);
  let [failed, open] = [false, true];
  const frames = new TransformStream({
    transform(frame, out) {
      try {
        if (take(frame, () => open && out.enqueue(frame)) === "withheld") return;
      } catch (error) {
        // The frame goes on as it is, since an error in the stream would end the media for good.
        if (!failed) reportError(error);
        failed = true;
      }
      out.enqueue(frame);
    },
  });
  // Only the browser ends these streams, by closing or by aborting them.
  function ended() {
    open = false;
    forget(key);
  }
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

/**
 * @param {MessagePort} port tells the distances of the copies, and whether to send at all
 * @returns {Step}
 */
function soundSender(port) {
  const withCopies = copier();
  /** @type {number[]} */
  let distances = [];
  let sends = true;
  port.onmessage = ({ data }) => (typeof data === "boolean" ? (sends = data) : (distances = data));
  return (frame) => {
    if (!sends) return "withheld";
    const { payloadType, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    const payload = asRED(new Uint8Array(frame.data), payloadType);
    if (payload) frame.data = withCopies(payload, rtpTimestamp, distances).buffer;
  };
}

/**
 * @param {{sound: MessagePort, playsRED: boolean}} options the port tells how long the browser buffers the sound, and whether to keep what is stale
 * @returns {Step}
 */
function soundReceiver({ sound, playsRED }) {
  const decoder = new REDDecoder({ now: () => performance.now(), wait: (then, ms) => void setTimeout(then, ms) });
  const decode = playsRED ? undefined : decodingBy(decoder);
  let keepsStale = false;
  sound.onmessage = ({ data }) => (typeof data === "boolean" ? (keepsStale = data) : (decoder.bufferMs = data));
  /** A freed m-line serves another speaker. @type {{ssrc?: number, stale: StaleSound}} */
  let source = { stale: new StaleSound() };
  return (frame, pass) => {
    const { synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (ssrc !== source.ssrc) source = { ssrc, stale: new StaleSound() };
    return source.stale.withholds(rtpTimestamp, performance.now()) && !keepsStale ? "withheld" : decode?.(frame, pass);
  };
}

/**
 * For a browser that takes every frame for Opus, whatever its payload type.
 * @param {REDDecoder} decoder
 * @returns {Step}
 */
function decodingBy(decoder) {
  return (frame, pass) => {
    const { payloadType, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (payloadType !== RED_PAYLOAD_TYPE) return;
    decoder.take(new Uint8Array(frame.data), rtpTimestamp, (opus) => {
      frame.data = opus.buffer;
      pass();
    });
    return "withheld";
  };
}
