/**
 * How long a stay has lasted. Relays order a client's dials, and a member's clients, by it. The page's own clock stands
 * still while the device sleeps, and the time of day may be set back, so each step takes the one that moved further.
 */
export class Age {
  /** How much of it the device has slept. */
  sleptMs = 0;
  #ms = 0;
  #last = [performance.now(), Date.now()];

  get ms() {
    this.advance();
    return Math.round(this.#ms);
  }

  advance() {
    // The time of day has whole milliseconds, so its small leads would add up.
    const JUMP_MS = 1000;
    const now = [performance.now(), Date.now()];
    const [own, ofDay] = now.map((time, i) => time - this.#last[i]);
    const slept = ofDay > own + JUMP_MS ? ofDay - own : 0;
    this.sleptMs += slept;
    this.#ms += own + slept;
    this.#last = now;
  }
}
