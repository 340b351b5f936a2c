// A frame that a browser decodes before the SDK has followed a move is never shown. Chromium keeps none for a late
// reader, and on a kept connection it may be an earlier epoch's. A still screen sends no other, so one must be asked for.

/** @import { Description } from "../protocol.js" */

/** So long after a move, every frame reaches its element. */
const READY_MS = 30;
/** A screen that has had no further frame for so long stands still. */
const STILL_MS = 90;

/** Finds the screens of one connection whose only frame came too early. */
export class EarlyFrames {
  /** @type {Map<string, number>} by member, as of the last reading that cannot have been of a coming epoch */
  #decoded = new Map();
  /** @type {string[] | undefined} the members whose screens had a frame by the time of the move */
  #early;
  #dueAt = Infinity;

  /** The connection has been put to use. */
  moved() {
    [this.#dueAt, this.#early] = [performance.now() + READY_MS, undefined];
  }

  /**
   * Takes a reading of a connection that is in use or kept.
   * @param {Record<string, any>[]} stats
   * @param {Description} offer
   * @returns {string[]} the members whose screens must be sent again
   */
  missed(stats, { tracks = [] }) {
    const [now, before] = [performance.now(), this.#decoded];
    if (now < this.#dueAt && this.#dueAt < Infinity) return [];
    const decodedOf = (/** @type {number | undefined} */ ssrc) => stats.find((one) => one.type === "inbound-rtp" && one.ssrc === ssrc)?.framesDecoded ?? 0;
    this.#decoded = new Map(tracks.filter(({ id }) => id === "screen").map(({ member, encodings }) => [member, decodedOf(encodings[0]?.ssrc)]));
    if (now < this.#dueAt) return [];
    const advanced = [...this.#decoded].filter(([member, frames]) => frames > (before.get(member) ?? 0)).map(([member]) => member);
    const early = this.#early;
    [this.#dueAt, this.#early] = early ? [Infinity, undefined] : [now + STILL_MS, advanced];
    return early?.filter((member) => !advanced.includes(member)) ?? [];
  }
}
