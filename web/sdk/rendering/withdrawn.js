// Firefox keeps a receiver's last picture, and shows it in each element that is given the track. That picture may be
// of a share that has stopped, or of the person who had the m-line before. See journal/withdrawn-pictures.md.

import { latestSource } from "./reuse.js";
import { PROCESSES_TRACKS } from "../abilities.js";

/** Where a page can read a track, that is a stream of frames with no last picture. Waiting for one would only lose it, and a still screen may send no other. */
const MAY_KEEP_PICTURES = !PROCESSES_TRACKS;
/** A frame is listed among the receiver's sources a little before it is on the track, and before its wait in the buffer. */
const REACHES_TRACK_MS = 50;
/** No event tells of a frame, and a resume should not wait for the SDK's usual looks. */
const WATCH = { everyMs: 20, forMs: 3000 };

/** @type {WeakMap<RTCRtpReceiver, {frame?: number, replacedAt?: number}>} */
const withdrawn = new WeakMap();

/** @typedef {{carries: string, ended: boolean}} Lease the time in which a receiver carries one encoding of one stay */
/** @type {WeakMap<RTCRtpReceiver, Lease>} */
const leases = new WeakMap();

/**
 * Notes what an offer has on a receiver's m-line. The relay uses m-lines again, so the same track may then be someone else's.
 * @param {RTCRtpReceiver} receiver
 * @param {string} carries "" for nothing
 */
export function lease(receiver, carries) {
  const last = leases.get(receiver);
  if (last ? last.carries === carries : !carries) return;
  leases.set(receiver, { carries, ended: false });
  if (!last) return;
  last.ended = true;
  withdraw(receiver);
}

/**
 * Lets a picture from a track that has been stopped outlast the m-line's next use, of which that track can show nothing.
 * @param {RTCRtpReceiver} receiver
 */
export function renewLease(receiver) {
  const last = leases.get(receiver);
  if (last) leases.set(receiver, { ...last });
}

/** @param {RTCRtpReceiver | undefined} receiver */
export function leaseOf(receiver) {
  return receiver && leases.get(receiver);
}

/**
 * The RTP timestamp of the latest frame, if there was one in the last 10 s.
 * @param {RTCRtpReceiver} receiver
 * @returns {number | undefined}
 */
export function latestFrame(receiver) {
  return latestSource(receiver)?.rtpTimestamp;
}

/**
 * Notes that nothing which the receiver has had so far may be shown.
 * @param {RTCRtpReceiver} receiver
 */
export function withdraw(receiver) {
  if (MAY_KEEP_PICTURES && receiver.track.kind === "video") withdrawn.set(receiver, { frame: latestFrame(receiver) });
}

/**
 * Whether an element that played the receiver now might show a withdrawn picture.
 * @param {RTCRtpReceiver} receiver
 */
export function holdsWithdrawn(receiver) {
  const held = withdrawn.get(receiver);
  if (!held) return false;
  const now = performance.now();
  if ((latestFrame(receiver) ?? held.frame) !== held.frame) held.replacedAt ??= now;
  return now - (held.replacedAt ?? now) < REACHES_TRACK_MS + (receiver.jitterBufferTarget ?? 0);
}

/**
 * Calls back if a receiver's withdrawn picture is replaced soon.
 * @param {RTCRtpReceiver} receiver
 * @param {() => void} replaced
 */
export function watchWithdrawn(receiver, replaced) {
  const until = performance.now() + WATCH.forMs;
  function look() {
    if (!holdsWithdrawn(receiver)) replaced();
    else if (performance.now() < until) setTimeout(look, WATCH.everyMs);
  }
  if (holdsWithdrawn(receiver)) look();
}
