// Received sound passes the worker, which withholds what is stale. In a browser that cannot play redundant audio, it also turns that into Opus.

import { PLAYS_RED } from "../abilities.js";
import { worker } from "../worker.js";

/** @type {WeakMap<RTCRtpReceiver, {port: MessagePort, bufferMs: number}>} */
const decoders = new WeakMap();

/**
 * It must come before the answer.
 * @param {RTCRtpReceiver} receiver
 */
export function filterSound(receiver) {
  if (!worker || receiver.track.kind !== "audio" || receiver.transform) return;
  const { port1, port2 } = new MessageChannel();
  receiver.transform = new RTCRtpScriptTransform(worker, { sound: port2, playsRED: PLAYS_RED }, [port2]);
  if (!PLAYS_RED) decoders.set(receiver, { port: port1, bufferMs: 0 });
}

/**
 * Tells a receiver's decoder, if it has one, how long it may wait for copies.
 * @param {RTCRtpReceiver} receiver
 * @param {number} bufferMs
 */
export function waitForCopies(receiver, bufferMs) {
  const decoder = decoders.get(receiver);
  if (decoder && decoder.bufferMs !== bufferMs) decoder.port.postMessage((decoder.bufferMs = bufferMs));
}
