// How long a receiver holds what it gets before it plays it, so that copies and resends come in time.

/** @import { TrackSource } from "./protocol.js" */

/** A voice waits for its last copy, and longer the more is lost. Its camera waits as long, which keeps the lips in step. */
const VOICE_MS = { base: 100, perLoss: 730, least: 190, most: 270, step: 10 };
/** A new page of slides takes this long to arrive whole. */
const SCREEN_MS = { clean: 180, lossy: 400 };
/** A picture stands still for as long as its buffer grows, so it grows by less than a frame at a time. */
const [GROWTH_MS, GROW_EVERY_MS] = [25, 90];

/** @type {WeakMap<RTCRtpReceiver, number>} */
const grownAt = new WeakMap();

/**
 * The buffer for a source in milliseconds, or null for the browser's own.
 * @param {TrackSource} source
 * @param {number} loss as `Paths.lossFrom` gives it
 */
export function bufferFor(source, loss) {
  if (source === "screen") return loss ? SCREEN_MS.lossy : SCREEN_MS.clean;
  if (!loss) return null;
  const { base, perLoss, least, most, step } = VOICE_MS;
  return step * Math.round(Math.min(most, Math.max(least, base + perLoss * loss)) / step);
}

/**
 * Moves a receiver's buffer toward a target. Call it again and again.
 * @param {RTCRtpReceiver} receiver
 * @param {number | null} target
 */
export function buffer(receiver, target) {
  const present = receiver.jitterBufferTarget;
  if (present === target || present === undefined) return; // undefined in a browser that has no such setting
  const now = performance.now();
  if (target !== null && target > (present ?? 0) && receiver.track.kind === "video") {
    // A first picture, as after a failover, must not wait.
    if (receiver.getSynchronizationSources().length === 0) return;
    if (now - (grownAt.get(receiver) ?? -Infinity) < GROW_EVERY_MS) return;
    target = Math.min(target, (present ?? 0) + GROWTH_MS);
    grownAt.set(receiver, now);
  }
  receiver.jitterBufferTarget = target;
}
