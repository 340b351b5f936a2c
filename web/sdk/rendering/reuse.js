// A kept connection has the same receivers in each epoch. This makes them look like a closed connection's
// while it rests, and like a new one's when it serves again.

import { announceEnd } from "../devices/still.js";

/** The clone that stands in for a video receiver's own track, once that has been stopped. @type {WeakMap<RTCRtpReceiver, MediaStreamTrack>} */
const clones = new WeakMap();
/** The RTP timestamp of the last that a receiver had in earlier epochs. @type {WeakMap<RTCRtpReceiver, number | undefined>} */
const earlier = new WeakMap();
/** Clones that may have had no frame. Unlike a new connection's tracks, they are not muted. @type {WeakSet<MediaStreamTrack>} */
export const unstarted = new WeakSet();

/** @param {RTCRtpReceiver} receiver */
export function trackOf(receiver) {
  return clones.get(receiver) ?? receiver.track;
}

/**
 * The latest packet or frame of this epoch, if there was one in the last 10 s.
 * @param {RTCRtpReceiver} receiver
 * @returns {RTCRtpSynchronizationSource | undefined}
 */
export function latestSource(receiver) {
  const [source] = receiver.getSynchronizationSources();
  return earlier.has(receiver) && source?.rtpTimestamp === earlier.get(receiver) ? undefined : source;
}

/**
 * Lets nothing more of a receiver play, since its relay may not know of the move.
 * @param {RTCRtpReceiver} receiver
 */
export function setAside(receiver) {
  const track = trackOf(receiver);
  if (receiver.jitterBufferTarget) receiver.jitterBufferTarget = null; // a first picture must not wait
  if (track.kind === "audio") return void (track.enabled = false);
  // A disabled video would turn the last picture black, and an ended one does not.
  const clone = track.clone();
  clones.set(receiver, clone);
  unstarted.add(clone);
  announceEnd(track);
  track.stop();
}

/** @param {RTCRtpReceiver} receiver one that was set aside */
export function takeUp(receiver) {
  earlier.set(receiver, receiver.getSynchronizationSources()[0]?.rtpTimestamp);
  trackOf(receiver).enabled = true;
}

/**
 * An offer with other SSRCs for its sound. A receiver remembers how late its packets were, and would buffer as long in the next epoch.
 * No call clears that, but a browser starts afresh when the SSRC changes. Video is spared, since it could lose a still screen's only keyframe.
 * @param {string} offer
 */
export function withOtherSoundSources(offer) {
  const shift = Math.ceil(Math.random() * 2 ** 31);
  const shifted = (/** @type {string} */ ssrc) => (Number(ssrc) + shift) % 2 ** 32;
  return offer.split(/(?=^m=)/m).map((section) => (section.startsWith("m=audio") ? section.replace(/^a=ssrc:(\d+)/gm, (_, ssrc) => `a=ssrc:${shifted(ssrc)}`) : section)).join("");
}
