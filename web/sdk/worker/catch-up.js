// A browser sizes its buffer for the sound that came latest, forgets that over a minute, and holds the picture back to match.
// So late sound gets later timestamps, under which it looks on time. What then comes in a rush is held, and shortened until
// the listener has caught up. journal/stale-sound.md has the figures, and the other ways.

import { FRAME_TICKS } from "./opus.js";
import { Overtaken } from "./overtaken.js";
import { TICKS_PER_MS } from "./red.js";

/** @import { Clock } from "../rendering/merge.js" */
/**
 * @typedef {object} Frame
 * @property {number} timestamp
 * @property {number} ms how long it lasts
 * @property {number} [level] from 0 to 1
 * @property {boolean} silent it begins a pause with no packets (DTX), which the browser would otherwise conceal
 * @property {(shiftMs: number, copiesMs: number) => void} play under a timestamp so much later, and with no copy older than that
 */

const FRAME_MS = FRAME_TICKS / TICKS_PER_MS;
/** The browser judges a frame by the quickest of so long. It takes a step back of `NEW_CLOCK_MS` for a new clock. */
const [MEMORY_MS, NEW_CLOCK_MS] = [2000, 5000];
/** It buffers for about the third worst of the last sixty half seconds. That is its room. */
const SAMPLES = { everyMs: 500, kept: 60, ignored: 2 };
/**
 * A spell of lateness begins so far `beyond` the room, or at `most`, and is `over` when no frame has slipped for so long.
 * Within one, nothing may look later than the room. So one dip leaves no trace, and a link that is full of them gets a buffer.
 */
const SPELL_MS = { beyond: 110, most: 300, over: 1000 };
/** The browser itself plays so much of a rush faster, at this rate. */
const [AHEAD_MS, HASTE] = [40, 0.02];
/** Of the rest, pauses are left out. With `hurry` held, so is one frame in three of the words, which leaves each syllable in. Beyond `most`, all is. */
const [HELD_MS, KEPT_IN_A_ROW] = [{ hurry: 80, most: 1500 }, 2];
/** A pause is 20 dB under the recent peak, which halves in a second and a half. */
const PAUSE = { under: 0.1, peakKeeps: 0.99 };

const wholeFrames = (/** @type {number} */ ms) => FRAME_MS * Math.floor(ms / FRAME_MS);

/** Passes on the frames of one source. A frame's `time` is by the speaker's clock, and its `transit` is as the browser sees it. */
export class CatchUp {
  /** The least that the browser buffers. */
  bufferMs = 0;
  /** The buffer that overtaken frames need. */
  wantedMs = 0;
  #overtaken = new Overtaken();
  /** In the order of their times. @type {(Frame & {time: number, pause: boolean})[]} */
  #held = [];
  /** Each that is quicker than all since. @type {{stamp: number, transit: number}[]} */
  #quickest = [];
  /** @type {{timestamp: number, time: number} | undefined} */
  #previous;
  #shift = 0;
  /** The time of the last frame that was played or left out, and of the last that had another shift. */
  #last = -Infinity;
  #shiftedAfter = -Infinity;
  /** How long that last frame lasts. */
  #lastMs = FRAME_MS;
  /** The transit for which the browser's buffer is just full. */
  #line = -Infinity;
  /** The most lateness that was tolerated in each recent sample. */
  #lateness = [0];
  #sampledAt = -Infinity;
  #room = FRAME_MS;
  #slippedAt = -Infinity;
  #inARow = 0;
  #peak = 0;
  #waits = false;
  #clock;

  /** @param {Clock} clock */
  constructor(clock) {
    this.#clock = clock;
  }

  /** @param {Frame} frame */
  take(frame) {
    const [{ timestamp, level = NaN }, now] = [frame, this.#clock.now()];
    const previous = this.#previous ?? { timestamp, time: 0 };
    let time = previous.time + ((timestamp - previous.timestamp) | 0) / TICKS_PER_MS;
    if (time < this.#last - NEW_CLOCK_MS) [time, this.#held, this.#quickest, this.#line] = [this.#last + this.#lastMs, [], [], -Infinity];
    this.#previous = { timestamp, time };
    if (time <= this.#last) return this.#fillIn(frame, time, now);
    this.#peak = Math.max(level || 0, PAUSE.peakKeeps * this.#peak);
    const place = this.#held.findLastIndex((other) => other.time <= time);
    if (this.#held[place]?.time !== time) this.#held.splice(place + 1, 0, { ...frame, time, pause: level < PAUSE.under * this.#peak });
    this.#release(now);
  }

  /**
   * A frame that others have overtaken can only fill its own gap.
   * @param {Frame} frame
   * @param {number} time
   * @param {number} now
   */
  #fillIn({ ms, play }, time, now) {
    const late = now - time - this.#shift - this.#quickest[0].transit;
    this.#overtaken.add(now, ms, late);
    if (late <= Math.max(SPELL_MS.most, this.bufferMs) && time > this.#shiftedAfter) play(this.#shift, time - this.#shiftedAfter);
  }

  /** @param {number} now */
  #release(now) {
    for (; this.#held.length > 0; this.#held.shift()) {
      const [{ time, ms, pause, silent, play }, next] = this.#held;
      const early = () => this.#line - AHEAD_MS - (now - time - this.#shift);
      // What was not sent, or was lost, is the first to be left out.
      const gapMs = Math.min(time - this.#last - this.#lastMs, early());
      this.#lastMs = ms;
      if (gapMs >= FRAME_MS) this.#skip(wholeFrames(gapMs), time - ms);
      const behind = early() >= ms || (next && early() > 0);
      const heldMs = ms * (this.#held.length - 1); // Silence between them costs nothing.
      const spare = !silent && (pause || (heldMs >= HELD_MS.hurry && this.#inARow >= KEPT_IN_A_ROW));
      if (heldMs > HELD_MS.most || (behind && spare)) {
        this.#skip(ms, time);
        continue;
      }
      if (early() >= 1) return this.#wait(early());
      this.#stamp(time, now);
      play(this.#shift, time - this.#shiftedAfter);
    }
  }

  /**
   * @param {number} ms to leave out
   * @param {number} upTo the time at which that ends
   */
  #skip(ms, upTo) {
    this.#shift -= ms;
    [this.#last, this.#shiftedAfter, this.#inARow] = [upTo, upTo, 0];
  }

  /**
   * Gives a frame a later timestamp if it is too late, and notes what the browser will make of it.
   * @param {number} time
   * @param {number} now
   */
  #stamp(time, now) {
    const late = () => now - time - this.#shift - (this.#quickest[0]?.transit ?? Infinity);
    const room = Math.max(this.#room, this.bufferMs);
    const beginsSpell = Math.max(Math.min(this.#room + SPELL_MS.beyond, SPELL_MS.most), this.bufferMs + 2 * FRAME_MS);
    const tolerated = now - this.#slippedAt < SPELL_MS.over ? room : beginsSpell;
    this.#sample(Math.min(late(), tolerated), now);
    if (late() > tolerated) {
      this.#shift -= wholeFrames(room - late());
      [this.#shiftedAfter, this.#slippedAt] = [this.#last, now];
    }
    const [stamp, transit] = [time + this.#shift, now - time - this.#shift];
    this.#quickest = [...this.#quickest.filter((other) => other.transit < transit && stamp - other.stamp <= MEMORY_MS), { stamp, transit }];
    this.#line = Math.max(this.#quickest[0].transit, this.#line - HASTE * (time - this.#last));
    this.#last = time;
    this.#inARow++;
  }

  /**
   * @param {number} late
   * @param {number} now
   */
  #sample(late, now) {
    if (now - this.#sampledAt > SAMPLES.everyMs) {
      this.#room = Math.max(FRAME_MS, [...this.#lateness].sort((a, b) => b - a)[SAMPLES.ignored] ?? 0);
      [this.#lateness, this.#sampledAt] = [[0, ...this.#lateness.slice(0, SAMPLES.kept - 1)], now];
      this.wantedMs = this.#overtaken.bufferMs(now);
    }
    this.#lateness[0] = Math.max(this.#lateness[0], late);
  }

  /** @param {number} ms */
  #wait(ms) {
    if (this.#waits) return;
    this.#waits = true;
    this.#clock.wait(() => {
      this.#waits = false;
      this.#release(this.#clock.now());
    }, ms);
  }
}
