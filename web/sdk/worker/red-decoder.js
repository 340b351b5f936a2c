import { Timeline } from "../rendering/timeline.js";
import { FRAME_TICKS, isOneFrame, joinFrames, MOST_FRAMES } from "./opus.js";
import { splitRED, TICKS_PER_MS } from "./red.js";

/** @import { Clock } from "../rendering/merge.js" */
/** @typedef {{timestamp: number, opus: Uint8Array<ArrayBuffer>, dueAt: number, play: (opus: Uint8Array<ArrayBuffer>) => void}} Packet */

/** A resend must be in the browser's buffer so long before its turn. */
const MARGIN_MS = 20;
/** Any other packet waits for the last copy of the next frame, and this much for jitter. While nothing later has been passed on, the browser plays it even late. */
const JITTER_MS = 30;
/** More frames than the buffer and the oldest copy span. */
const REMEMBERED = 50;

/**
 * Plays redundant audio in a browser that only decodes Opus. A transform may change a packet or hold it back, but can neither
 * add one nor reorder them. So the packet before a gap waits for copies of the lost frames, and carries them. See journal/copies-in-firefox.md.
 */
export class REDDecoder {
  /** How long the browser buffers the sound. With zero, nothing waits. */
  bufferMs = 0;
  /** In the order of their arrival. @type {Packet[]} */
  #held = [];
  /** By timestamp: a frame's copy, or null once a packet of its own has come or another has carried it. @type {Map<number, Uint8Array<ArrayBuffer> | null>} */
  #frames = new Map();
  #timeline = new Timeline(TICKS_PER_MS);
  #newest = -Infinity;
  #clock;

  /** @param {Clock} clock */
  constructor(clock) {
    this.#clock = clock;
  }

  /**
   * @param {Uint8Array<ArrayBuffer>} payload
   * @param {number} timestamp
   * @param {Packet["play"]} play is called in the order of arrival, or never for a repeat
   */
  take(payload, timestamp, play) {
    const { primary: opus, copies } = splitRED(payload);
    for (const { age, block } of copies) {
      const at = (timestamp - age) >>> 0;
      if (!this.#frames.has(at)) this.#remember(at, block);
    }
    if (this.#frames.get(timestamp) !== null) {
      const now = this.#clock.now();
      const { time, earliest } = this.#timeline.place(timestamp, now);
      const lastCopyMs = (FRAME_TICKS + Math.max(...copies.map(({ age }) => age))) / TICKS_PER_MS;
      const waitMs = time > this.#newest ? lastCopyMs + JITTER_MS : this.bufferMs - MARGIN_MS;
      const dueAt = copies.length > 0 && this.bufferMs > 0 ? earliest + waitMs : now;
      this.#newest = Math.max(this.#newest, time);
      this.#remember(timestamp, null);
      this.#held.push({ timestamp, opus, dueAt, play });
      if (dueAt > now) this.#clock.wait(() => this.#release(dueAt), dueAt - now);
    }
    this.#release(this.#clock.now());
  }

  /**
   * @param {number} timestamp
   * @param {Uint8Array<ArrayBuffer> | null} copy
   */
  #remember(timestamp, copy) {
    this.#frames.set(timestamp, copy);
    if (this.#frames.size > REMEMBERED) this.#frames.delete(/** @type {number} */ (this.#frames.keys().next().value));
  }

  /** @param {number} now */
  #release(now) {
    while (this.#held.length > 0) {
      const [{ timestamp, opus, play }] = this.#held;
      const frames = [opus];
      const at = (/** @type {number} */ i) => (timestamp + i * FRAME_TICKS) >>> 0;
      while (isOneFrame(opus) && frames.length < MOST_FRAMES) {
        const next = this.#frames.get(at(frames.length));
        if (next === undefined && this.#held.every(({ dueAt }) => dueAt > now)) return;
        if (!next || !isOneFrame(next) || next[0] !== opus[0]) break;
        frames.push(next);
      }
      frames.forEach((_, i) => this.#remember(at(i), null));
      this.#held.shift();
      play(joinFrames(frames));
    }
  }
}
