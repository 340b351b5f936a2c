import { Age } from "./age.js";

/** The relays' time of day, since a device's own may be set wrongly. It runs on through a sleep. */
export class RelayClock {
  #age = new Age();
  /** @type {number | undefined} the relay's time when this was made */
  #origin;

  /** A reading that `timeAt` can convert later. */
  mark() {
    return this.#age.ms;
  }

  /** @param {string | undefined} time from a relay, just now. An older one says none. */
  tell(time) {
    if (time) this.#origin = Date.parse(time) - this.mark();
  }

  /**
   * In milliseconds since 1970, once a relay has said.
   * @param {number} mark
   */
  timeAt(mark) {
    return this.#origin === undefined ? undefined : this.#origin + mark;
  }
}
