// How long a receiver holds what it gets before it plays it, so that copies and resends come in time.

import { noteBuffer } from "./redundancy.js";
import { latestSource } from "./reuse.js";

/** @import { TrackSource } from "../protocol.js" */

/** A voice waits for its last copy, and longer the more is lost. Its camera waits about as long, which keeps the lips in step. */
const VOICE_MS = { base: 100, perLoss: 730, least: 190, most: 270, step: 10 };
/** A screen waits for a new page to be encoded and to arrive whole, and as long as it may if that needs repairs. */
const SCREEN_MS = { least: 180, encoding: 70, most: 400 };
/** A slide is seldom up for longer than `keptMs`. Any other frame arrives within about `frameMs`. */
const PAGES = { keptMs: 120_000, frameMs: 30 };
/** A picture stands still for as long as its buffer grows, so it grows by less than a frame at a time. */
const [GROWTH_MS, GROW_EVERY_MS] = [25, 90];

/** @type {WeakMap<RTCRtpReceiver, number>} */
const grownAt = new WeakMap();

/**
 * The buffer for a source in milliseconds, or null for the browser's own.
 * @param {TrackSource} source
 * @param {number} loss as `Paths.lossFrom` gives it
 * @param {number} [pageMs] as `PageTimes` gives it
 */
export function bufferFor(source, loss, pageMs = 0) {
  if (source === "screen" || source === "screen_audio") {
    const { least, encoding, most } = SCREEN_MS;
    return loss ? most : pageMs > least ? Math.min(most, pageMs + encoding) : least;
  }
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
  noteBuffer(receiver, present ?? 0);
  if (present === target || present === undefined) return; // undefined in a browser that has no such setting
  const now = performance.now();
  if (target !== null && target > (present ?? 0) && receiver.track.kind === "video") {
    // A first picture, as after a failover, must not wait.
    if (!latestSource(receiver)) return;
    if (now - (grownAt.get(receiver) ?? -Infinity) < GROW_EVERY_MS) return;
    target = Math.min(target, (present ?? 0) + GROWTH_MS);
    grownAt.set(receiver, now);
  }
  receiver.jitterBufferTarget = target;
}

/** How long the slowest recent frame of each video took from its first packet to its last. On a thin link, a page of slides does. */
export class PageTimes {
  /** By track. @type {Map<string, {stats: Record<string, any>, ms: number, at: number}>} */
  #videos = new Map();

  /** @param {Record<string, any>[]} videos the statistics of the video receivers */
  observe(videos) {
    const now = performance.now();
    for (const stats of videos) {
      const last = this.#videos.get(stats.trackIdentifier) ?? { stats, ms: 0, at: now };
      const gain = (/** @type {string} */ field) => stats[field] - last.stats[field] || 0;
      // A keyframe may be twice a page, and no buffer hides the stall that it ends.
      const ms = gain("keyFramesDecoded") ? 0 : 1000 * gain("totalAssemblyTime") - PAGES.frameMs * Math.max(0, gain("framesAssembledFromMultiplePackets") - 1);
      const slowest = ms > last.ms || now - last.at > PAGES.keptMs ? { ms: Math.round(ms), at: now } : last;
      this.#videos.set(stats.trackIdentifier, { ...slowest, stats });
    }
  }

  /** @param {RTCRtpReceiver | undefined} receiver */
  of(receiver) {
    return receiver && this.#videos.get(receiver.track.id)?.ms;
  }
}
