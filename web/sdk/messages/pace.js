// Keeps a page's messages from building a queue in front of its sound. journal/messages.md has what each rule gains.

/** Messages take one part in SHARE of the uplink. client/messages.go has the same limits. */
const [SHARE, LEAST_BPS, MOST_BPS, BURST] = [4, 64_000, 1_000_000, 1500];
/** What the layers below add to a frame, or to a socket's message. */
const OVERHEAD = 100;
/** After a frame of under `bytes` the next waits, so that small values and receipts share it. */
const GATHER = { bytes: 512, ms: 30 };
/** With no video there is no estimate. So the bytes in flight are held to `ms` of what the uplink has been seen to carry. */
const FLIGHT = { ms: 100, least: 1900, most: 7000 };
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
  #carriedBps = 0;
  #reading = { at: -Infinity, sent: 0 };
  #second = { from: 0, bytes: 0 };
  #busyUntil = 0;

  get #bps() {
    return Math.min(Math.max(this.#uplinkBps / SHARE, LEAST_BPS), MOST_BPS);
  }

  get flight() {
    return Math.min(Math.max((this.#carriedBps * FLIGHT.ms) / 8000, FLIGHT.least), FLIGHT.most);
  }

  /**
   * What messages leave for the camera. The relay's own limit comes a second later, and has a floor that fills a thin link.
   * @param {number} now
   */
  cameraBps(now) {
    return now < this.#busyUntil ? Math.max(Math.floor(this.#uplinkBps - this.#bps - BESIDE_BPS), LEAST_CAMERA_BPS) : Infinity;
  }

  /**
   * @param {number} now
   * @param {import("../protocol.js").LinkReport} report
   * @param {number} sent all bytes so far, on the owner's connection
   */
  follow(now, report, sent) {
    const bps = (8000 * (sent - this.#reading.sent)) / Math.max(1000, now - this.#reading.at);
    this.#reading = { at: now, sent };
    this.#uplinkBps = report.uplink_estimate_bps || this.#uplinkBps;
    this.#carriedBps = Math.min(Math.max(this.#carriedBps, bps), this.#uplinkBps);
  }

  /**
   * @param {number} now
   * @param {number} bytes
   */
  charge(now, bytes) {
    const msPerByte = 8000 / this.#bps;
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
   */
  chargeFrame(now, bytes) {
    this.charge(now, bytes);
    if (bytes < GATHER.bytes) this.due = Math.max(this.due, now + GATHER.ms);
  }
}
