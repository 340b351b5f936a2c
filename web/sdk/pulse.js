/** @import { Connection } from "./connection.js" */

/** Browsers cache their statistics for 50 ms, and the owner sends something every 100 ms. */
const READ_EVERY_MS = 100;

/** Measures how long the owner has been silent. A browser's own state takes 6 s to tell. */
export class Pulse {
  /** From readings alone, so that a frozen or throttled page does not blame the relay. */
  silentMs = 0;
  /** A packet has come since this Pulse began. */
  beating = false;

  #connection;
  /** @type {number | undefined} */
  #bytes;
  #heardAt = 0;
  #nextReadAt = 0;

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  /** @param {number} now */
  async read(now) {
    if (now < this.#nextReadAt) return;
    this.#nextReadAt = Infinity;
    const bytes = await this.#connection.bytesReceived().catch(() => this.#bytes);
    if (bytes !== this.#bytes) {
      this.beating = this.#bytes !== undefined;
      this.#bytes = bytes;
      this.#heardAt = performance.now();
    }
    this.silentMs = Math.max(0, now - this.#heardAt);
    this.#nextReadAt = now + READ_EVERY_MS * 0.9; // timers wobble: don't skip a tick for it
  }
}
