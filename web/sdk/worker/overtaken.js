// On a bond of TURN connections, one stalls while the others go on. Its frames are then overtaken, and catching up cannot
// save them: their place has been played. Only a longer buffer can. journal/stale-sound.md has the price.

/** A buffer may miss this share of the last `ms` of sound, about half of which the copies fill. */
const BORNE = { share: 0.04, ms: 20_000 };
/** A longer one would cost a conversation more than the words do. Its `step` keeps it from changing with every frame. */
const BUFFER_MS = { most: 600, step: 20 };

/** Finds the buffer that one source's overtaken frames need. */
export class Overtaken {
  /** The latest first. @type {{at: number, ms: number, lateMs: number}[]} */
  #frames = [];

  /**
   * @param {number} at
   * @param {number} ms how long the frame lasts
   * @param {number} lateMs
   */
  add(at, ms, lateMs) {
    this.#frames.splice(this.#frames.findLastIndex((other) => other.lateMs >= lateMs) + 1, 0, { at, ms, lateMs });
  }

  /** It is zero while they are few. @param {number} now */
  bufferMs(now) {
    this.#frames = this.#frames.filter(({ at }) => now - at < BORNE.ms);
    let missedMs = 0;
    const first = this.#frames.find(({ ms }) => (missedMs += ms) > BORNE.share * BORNE.ms);
    return Math.min(BUFFER_MS.most, BUFFER_MS.step * Math.ceil(Math.max(0, first?.lateMs ?? 0) / BUFFER_MS.step));
  }
}
