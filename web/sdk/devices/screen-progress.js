/** Finds out whether the relay lacks a picture of our screen. To a recorder, that would look like a still one. */
export class ScreenProgress {
  /** The number of the relay's newest packet, by its last word. @type {number | undefined} */
  #newest;
  /** The same, as known at the last two looks. A look's statistics may be from before it began. @type {(number | undefined)[]} */
  #known = [];
  /** A packet that the relay had before our last picture was sent. @type {number | undefined} */
  #followed;
  #frames = 0;

  /** @param {number} framesSent */
  look(framesSent) {
    if (framesSent > this.#frames) this.#followed = this.#known[1];
    [this.#frames, this.#known] = [framesSent, [this.#newest, this.#known[0]]];
  }

  /** @param {number | undefined} newest the relay's word */
  isLostAfter(newest) {
    this.#newest = newest;
    return newest !== undefined && newest === this.#followed;
  }
}
