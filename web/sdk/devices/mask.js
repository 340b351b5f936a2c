import { platform } from "../platform.js";

// All is counted in looks, since a page that is short of CPU sees nothing of the time between two.
export const LOOK_EVERY_MS = 200;
/** A picture that has moved is taken for a still after so many looks with no change. */
const STILL_AFTER = 15;
/** What was made from a camera may change so often after that has closed: to its last frames, and to black. */
const LAST_CHANGES = 3;
/** One that has outlasted the camera changes within so many looks. */
const MOVES_WITHIN = 7;

/**
 * The page's track in place of the camera, such as a blur. It may hide what the person does not want seen.
 *
 * A canvas that is drawn from our camera stays live when that closes. Only its picture shows that it has lost its source.
 */
export class Mask {
  /** The page has stopped the track, which is how it asks for the bare camera. */
  dropped = false;
  /** Looks since the picture changed, or since the camera closed. */
  #unchanged = Infinity;
  /** Changes since the camera closed under a moving picture, until they show that it moves without it. @type {number | undefined} */
  #orphanChanges;
  #looking = new AbortController();

  /**
   * @param {MediaStreamTrack} track
   * @param {boolean} overCamera whether ours is open, so that the track may be made from it
   */
  constructor(track, overCamera) {
    this.track = track;
    // A track that is piped from the camera ends with it. Nothing then shows whether the page has stopped it too.
    const { stop } = track;
    track.stop = () => {
      this.dropped = true;
      this.close();
      stop.call(track);
    };
    if (overCamera) platform.page?.watchPicture(track, this.#looking.signal, (changed) => this.#looked(changed));
  }

  /** It may have stopped with the camera. */
  get doubted() {
    return this.#orphanChanges !== undefined;
  }

  cameraClosed() {
    if (this.doubted) return;
    if (this.#unchanged < STILL_AFTER && !this.#looking.signal.aborted) this.#orphanChanges = this.#unchanged = 0;
    else this.close();
  }

  /** Resolves with whether its picture has outlasted the camera. */
  async moves() {
    while (this.doubted && this.#unchanged < MOVES_WITHIN && !this.#looking.signal.aborted) {
      await new Promise((later) => setTimeout(later, LOOK_EVERY_MS / 4));
    }
    return !this.doubted;
  }

  close() {
    this.#looking.abort();
  }

  /** @param {boolean} changed */
  #looked(changed) {
    this.#unchanged = changed ? 0 : this.#unchanged + 1;
    if (!changed || this.#orphanChanges === undefined || ++this.#orphanChanges <= LAST_CHANGES) return;
    this.#orphanChanges = undefined;
    this.close();
  }
}
