import { tcpCarries, tcpIsSteady } from "./trials.js";

/** @import { LinkReport } from "../protocol.js" */
/** @typedef {"down" | "up"} Direction */

/** No radio that carries a lesson loses so much for long, and a policer does. A shaper shows as a low estimate instead. */
const [POLICED_LOSS, TRICKLE_BPS] = [0.25, 300_000];
/** A policer that the estimate has found loses less. A radio loses as much, but leaves the estimate high. */
const FOUND = { loss: 0.1, bps: 800_000 };
/** So many reports in a row outlast a lesson's start and a link's dip. */
const REPORTS = 3;
/** TCP must carry a whole picture, and several times what UDP does. Less would not pay for its stalls. */
const [WORTH_BPS, WORTH_TIMES] = [1_000_000, 2];
/** A speed test loads a link that is really thin, so each that fails puts off the next for four times longer. */
const [FIRST_REST_MS, REST_GROWTH] = [60_000, 4];
/** Less than the reports of a browser that only listens. */
const SENDING_BPS = 2000;

/** Notices that a connection carries a trickle, and finds out whether the link is to blame or only its UDP. */
export class Starvation {
  /** @type {{at: number, received: number, sent: number} | undefined} */
  #last;
  /** By direction: the reports in a row that show it starved, and what it delivered in the last. */
  #spells = { down: { reports: 0, bps: 0 }, up: { reports: 0, bps: 0 } };
  /** @type {Direction | undefined} in which TCP has just carried more */
  #proven;
  #restsUntil = 0;
  #restMs = FIRST_REST_MS;

  /** Begins with a new connection. */
  restart() {
    this.#last = this.#proven = undefined;
    this.#spells.down.reports = this.#spells.up.reports = 0;
  }

  /** @returns {Direction | undefined} */
  get starved() {
    return /** @type {const} */ (["down", "up"]).find((direction) => this.#spells[direction].reports >= REPORTS);
  }

  /**
   * Takes each of the relay's reports, and says whether we have been sending since the last.
   * @param {{received: number, sent: number}} bytes the connection's
   * @param {LinkReport} report
   */
  measure({ received, sent }, { recent: { down = 0, up = 0 } = {}, loss = 0, uplink_loss = 0, limit_bps, uplink_estimate_bps }) {
    const [last, at] = [this.#last, performance.now()];
    this.#last = { at, received, sent };
    if (!last) return false;
    const [receivedBps, sentBps] = [received - last.received, sent - last.sent].map((bytes) => (8000 * bytes) / (at - last.at));
    this.#note("down", Math.max(down, loss), limit_bps, receivedBps);
    this.#note("up", Math.max(up, uplink_loss), uplink_estimate_bps, sentBps * (1 - up));
    return sentBps > SENDING_BPS;
  }

  /**
   * Whether TCP has lost nothing and has carried much more than UDP, which was starved both before and after that. It starts the speed test when one is due.
   * @param {import("./socket.js").Socket} socket the owner's
   * @param {LinkReport} report
   */
  tcpIsBetter(socket, { rtt_ms = 0 }) {
    const [direction, proven] = [this.starved, this.#proven];
    this.#proven = undefined;
    if (!direction || direction === proven) return direction !== undefined;
    if (performance.now() < this.#restsUntil) return false;
    this.#restsUntil = performance.now() + this.#restMs;
    const wantedBps = Math.max(WORTH_BPS, WORTH_TIMES * this.#spells[direction].bps);
    tcpIsSteady(socket).then((steady) => steady && tcpCarries(socket.url, direction, wantedBps, rtt_ms)).then((carries) => {
      if (carries) [this.#proven, this.#restsUntil] = [direction, 0];
      else this.#restMs *= REST_GROWTH;
    });
    return false;
  }

  /**
   * @param {Direction} direction
   * @param {number} loss
   * @param {number | undefined} limitBps the estimate, if the link has shown that it is a limit
   * @param {number} deliveredBps
   */
  #note(direction, loss, limitBps, deliveredBps) {
    const starved = loss >= POLICED_LOSS || (limitBps || Infinity) < (loss >= FOUND.loss ? FOUND.bps : TRICKLE_BPS);
    this.#spells[direction] = { reports: starved ? this.#spells[direction].reports + 1 : 0, bps: deliveredBps };
  }
}
