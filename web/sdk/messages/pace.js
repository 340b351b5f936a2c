// Keeps a page's messages from building a queue in front of its sound. journal/messages.md has what each rule gains.

import { Ceiling } from "./ceiling.js";

/** @import { Lane } from "../connections/lane.js" */

/** Messages take one part in SHARE of the uplink. client/messages.go has the same limits. */
const [SHARE, LEAST_BPS, MOST_BPS, BURST] = [4, 64_000, 1_000_000, 1500];
/** One part in this of what the uplink already carries beside the sound needs no Ceiling, which takes some bursts of loss for a queue. */
const SAFE_SHARE = 2;
/** What the layers below add to a frame, or to a socket's message. */
const OVERHEAD = 100;
/** After a frame that leaves nothing due, the next waits, so that small values and receipts share it. */
const GATHER_MS = 20;
/** So many bytes in a second make the camera yield for `ms`. */
const BUSY = { bytes: 1500, ms: 4000 };
/** For the sound, and for the feedback on all that is received. */
const BESIDE_BPS = 130_000;
const LEAST_CAMERA_BPS = 30_000;

export class Pace {
  /** When it next allows a send. It is a token bucket that one send may overdraw. */
  due = 0;
  /** Called when `cameraBps` falls. */
  onBusy = () => {};
  #uplinkBps = MOST_BPS;
  #ceiling = new Ceiling(LEAST_BPS);
  #carriedBps = 0;
  #reading = { at: -Infinity, sent: 0 };
  #second = { from: 0, bytes: 0 };
  #busyUntil = 0;

  get #shareBps() {
    return Math.min(Math.max(this.#uplinkBps / SHARE, LEAST_BPS), MOST_BPS);
  }

  /**
   * What messages leave for the camera. The relay's own limit comes a second later, and has a floor that fills a thin link.
   * @param {number} now
   */
  cameraBps(now) {
    return now < this.#busyUntil ? Math.max(Math.floor(this.#uplinkBps - this.#shareBps - BESIDE_BPS), LEAST_CAMERA_BPS) : Infinity;
  }

  /**
   * @param {number} now
   * @param {import("../protocol.js").LinkReport} report
   * @param {number} sent all bytes so far, on the owner's connection
   */
  follow(now, report, sent) {
    if (now - this.#reading.at > 1000) [this.#carriedBps, this.#reading] = [(8000 * (sent - this.#reading.sent)) / (now - this.#reading.at), { at: now, sent }];
    this.#uplinkBps = report.uplink_estimate_bps || this.#uplinkBps;
  }

  /**
   * @param {number} now
   * @param {Lane} lane which may have had an answer
   */
  echoed(now, lane) {
    this.#ceiling.echoed(now, lane);
  }

  /**
   * @param {number} now
   * @param {number} bytes
   */
  charge(now, bytes) {
    const msPerByte = 8000 / Math.min(this.#shareBps, Math.max(this.#ceiling.bps, (this.#carriedBps - BESIDE_BPS) / SAFE_SHARE));
    this.due = Math.max(this.due, now - BURST * msPerByte) + (bytes + OVERHEAD) * msPerByte;
    if (now > this.#second.from + 1000) this.#second = { from: now, bytes: 0 };
    if ((this.#second.bytes += bytes + OVERHEAD) < BUSY.bytes) return;
    const wasBusy = now < this.#busyUntil;
    this.#busyUntil = now + BUSY.ms;
    if (!wasBusy) this.onBusy();
  }

  /**
   * @param {number} now
   * @param {number} bytes of a frame of the control channel
   * @param {Lane} lane
   */
  chargeFrame(now, bytes, lane) {
    this.#ceiling.sent(now, bytes + OVERHEAD, lane);
    this.charge(now, bytes);
    if (lane.due > now) this.due = Math.max(this.due, now + GATHER_MS);
  }
}
