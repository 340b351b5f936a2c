// The rate at which messages begin to queue on the uplink, by their own round trips. A relay estimates an uplink only while it brings video.

/** @import { Lane } from "../connections/lane.js" */

const FIRST_BPS = 128_000;
/** Each round is judged by its quickest answer, which leaves out jitter and losses. */
const ROUND = { ms: 120, answers: 2 };
/** So much over the quickest of all is a queue. The relay may hold an answer for a third of it. */
const QUEUE_MS = 60;
/** The quickest creeps up by this in each round, since the path may have changed. */
const CREEP_MS = 0.5;
/** What a round multiplies the rate by: with a queue, for `CAUTION_MS` after one, and otherwise. */
const [FALL, CAUTIOUS_RISE, RISE, CAUTION_MS] = [0.6, 1.04, 1.25, 30_000];

export class Ceiling {
  /** There is none until a frame leaves, since a socket has TCP's. */
  bps = Infinity;
  /** @type {WeakMap<Lane, {sent: number, at: number}[]>} */
  #unanswered = new WeakMap();
  #round = { from: 0, bytes: 0, answers: 0, quickestMs: Infinity };
  #quickestMs = Infinity;
  #queuedAt = -Infinity;
  #leastBps;

  /** @param {number} leastBps */
  constructor(leastBps) {
    this.#leastBps = leastBps;
  }

  /**
   * @param {number} now
   * @param {number} bytes
   * @param {Lane} lane which has just given a frame
   */
  sent(now, bytes, lane) {
    const [frames, { sent, echoed }] = [this.#unanswered.get(lane) ?? [], lane.progress];
    if (this.bps === Infinity) this.bps = FIRST_BPS;
    if (frames.length === 0 && now - this.#round.from > 2 * ROUND.ms) this.#begin(now); // it has been idle
    if (sent > (frames.at(-1)?.sent ?? echoed)) this.#unanswered.set(lane, [...frames, { sent, at: now }]);
    this.#round.bytes += bytes;
  }

  /**
   * @param {number} now
   * @param {Lane} lane
   */
  echoed(now, lane) {
    const [frames, { echoed }, round] = [this.#unanswered.get(lane) ?? [], lane.progress, this.#round];
    const answered = frames.splice(0, frames.findLastIndex(({ sent }) => sent <= echoed) + 1).at(-1);
    if (!answered) return;
    round.quickestMs = Math.min(round.quickestMs, now - answered.at);
    this.#quickestMs = Math.min(this.#quickestMs, round.quickestMs);
    if (++round.answers < ROUND.answers || now - round.from < ROUND.ms) return;
    const usedBps = Math.min(this.bps, (8000 * round.bytes) / (now - round.from));
    if (round.quickestMs > this.#quickestMs + QUEUE_MS) [this.bps, this.#queuedAt] = [Math.max(this.#leastBps, FALL * usedBps), now];
    else this.bps = Math.max(this.bps, usedBps * (now - this.#queuedAt < CAUTION_MS ? CAUTIOUS_RISE : RISE));
    this.#quickestMs += CREEP_MS;
    this.#begin(now);
  }

  /** @param {number} now */
  #begin(now) {
    this.#round = { from: now, bytes: 0, answers: 0, quickestMs: Infinity };
  }
}
