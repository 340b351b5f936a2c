// Received sound passes the worker, which catches up with what is late, or withholds it where the browser takes no new timestamp.
// In a browser that cannot play redundant audio, it also turns that into Opus.

import { playsRED } from "../abilities.js";
import { worker } from "../worker.js";

/** @type {WeakMap<RTCRtpReceiver, {port: MessagePort, bufferMs: number, wantedMs: number, keepsStale: boolean, restamps: boolean}>} */
const filters = new WeakMap();

/**
 * It must come before the answer.
 * @param {RTCRtpReceiver} receiver
 */
export function filterSound(receiver) {
  if (!worker || receiver.track.kind !== "audio" || receiver.transform || filters.has(receiver)) return;
  const [{ port1, port2 }, streams] = [new MessageChannel(), playsRED() ? encodedStreams(receiver) : undefined];
  if (streams) worker.postMessage({ ...streams, sound: port2 }, [streams.readable, streams.writable, port2]);
  else receiver.transform = new RTCRtpScriptTransform(worker, { sound: port2, playsRED: playsRED() }, [port2]);
  const filter = { port: port1, bufferMs: 0, wantedMs: 0, keepsStale: false, restamps: Boolean(streams) };
  port1.onmessage = ({ data }) => (filter.wantedMs = data);
  filters.set(receiver, filter);
}

/**
 * The buffer that a receiver's sound needs for the frames that others overtake.
 * @param {RTCRtpReceiver} receiver
 */
export const overtakenBuffer = (receiver) => filters.get(receiver)?.wantedMs ?? 0;

/**
 * @param {RTCRtpReceiver} receiver
 * @returns {{readable: ReadableStream, writable: WritableStream} | undefined} Chromium's
 */
function encodedStreams(receiver) {
  try {
    return Reflect.get(receiver, "createEncodedStreams")?.call(receiver);
  } catch {
    return undefined; // The receiver is older than the worker.
  }
}

/**
 * Tells the worker how long the browser buffers a receiver's sound.
 * @param {RTCRtpReceiver} receiver
 * @param {number} bufferMs
 */
export function noteBuffer(receiver, bufferMs) {
  const filter = filters.get(receiver);
  if (filter && filter.bufferMs !== bufferMs) filter.port.postMessage((filter.bufferMs = bufferMs));
}

/**
 * On TCP each loss is a stall, so late sound is the rule. Withholding it would cost a fifth of the words, and the picture stalls anyway.
 * @param {RTCRtpReceiver} receiver
 * @param {boolean} keeps
 */
export function keepStaleSound(receiver, keeps) {
  const filter = filters.get(receiver);
  if (filter && !filter.restamps && filter.keepsStale !== keeps) filter.port.postMessage((filter.keepsStale = keeps));
}
