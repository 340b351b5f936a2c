/** @import { Need, TrackSource } from "../protocol.js" */

const nameOf = (/** @type {TrackSource} */ source, /** @type {number} */ rank) => `${source} ${rank}`;

/** After a failover, the viewers need this long to reach the new relay. */
const MOVE_HOLDS_MS = 3000;

/** Which of our video encodings someone needs. It outlasts a failover, so that the same ones go on at once. */
export class Demand {
  /** Nobody watches the camera's small encoding but in a stall of the large one. */
  coverOnly = false;
  /** Nobody shows the camera at more than half its size. */
  halfSize = false;
  /** @type {Set<string>} */
  #needed = new Set();
  /** @type {Set<string>} */
  #beforeMove = new Set();
  #movedAt = 0;
  /** @type {Set<string>} those whose keyframe has been asked for since the last `quality` message */
  #requested = new Set();

  /** @param {Need[]} needs the owner's latest word */
  tell(needs) {
    this.coverOnly = needs.some(({ cover_only }) => cover_only);
    this.halfSize = needs.some(({ half_size }) => half_size);
    this.#needed = new Set(needs.map(({ source, encoding = 0 }) => nameOf(source, encoding)));
  }

  /** The owner's socket is not stalled, so its word on each earlier request has come. */
  settle() {
    this.#requested.clear();
  }

  /** There is a new owner, whose socket may take long to say anything. */
  moved() {
    this.#beforeMove = new Set(this.#needed.add(nameOf("camera", 0)).add(nameOf("screen", 0)));
    this.#movedAt = performance.now();
  }

  /**
   * The relay has asked for a keyframe, so someone waits for it. That comes by UDP, also while the socket is stalled.
   * @param {TrackSource} source
   * @param {number} rank
   */
  requested(source, rank) {
    this.#requested.add(nameOf(source, rank));
  }

  /**
   * @param {TrackSource} source
   * @param {number} rank
   */
  has(source, rank) {
    const name = nameOf(source, rank);
    const moving = performance.now() - this.#movedAt < MOVE_HOLDS_MS;
    return this.#needed.has(name) || this.#requested.has(name) || (moving && this.#beforeMove.has(name));
  }
}
