// Received sound passes the worker, which withholds what is stale. In a browser that cannot play redundant audio, it also turns that into Opus.

import { playsRED } from "../abilities.js";
import { worker } from "../worker.js";

/** @type {WeakMap<RTCRtpReceiver, {port: MessagePort, bufferMs: number, keepsStale: boolean}>} */
const filters = new WeakMap();

/**
 * It must come before the answer.
 * @param {RTCRtpReceiver} receiver
 */
export function filterSound(receiver) {
  if (!worker || receiver.track.kind !== "audio" || receiver.transform) return;
  const { port1, port2 } = new MessageChannel();
  receiver.transform = new RTCRtpScriptTransform(worker, { sound: port2, playsRED: playsRED() }, [port2]);
  filters.set(receiver, { port: port1, bufferMs: 0, keepsStale: false });
}

/**
 * Tells a receiver's decoder, if it has one, how long it may wait for copies.
 * @param {RTCRtpReceiver} receiver
 * @param {number} bufferMs
 */
export function waitForCopies(receiver, bufferMs) {
  const filter = filters.get(receiver);
  if (filter && filter.bufferMs !== bufferMs && !playsRED()) filter.port.postMessage((filter.bufferMs = bufferMs));
}

/**
 * On TCP each loss is a stall, so late sound is the rule. Withholding it would cost a fifth of the words, and the picture stalls anyway.
 * @param {RTCRtpReceiver} receiver
 * @param {boolean} keeps
 */
export function keepStaleSound(receiver, keeps) {
  const filter = filters.get(receiver);
  if (filter && filter.keepsStale !== keeps) filter.port.postMessage((filter.keepsStale = keeps));
}
