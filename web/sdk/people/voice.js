import { latestSource } from "../rendering/reuse.js";

/** About -35 dBov, which is above a quiet room. */
const SPEAKING_LEVEL = 0.02;
/** Bridges the gaps between words. */
const SPEAKING_HOLD_MS = 600;
/** What a relay forwarded before it told of a mute has been played by then. */
const IN_FLIGHT_MS = 1000;
/** Spans two looks in a hidden tab. Packets that only keep SRTP in step are over a minute apart. */
const RUN_MS = 2500;

/** What someone's sound says about them. A receiver lists its last packet for 10 s, so only a new one counts. */
export class Voice {
  /** @type {number | undefined} the RTP timestamp at the last look */
  #packet;
  #lookedAt = 0;
  #spokeAt = -Infinity;
  /** The last look that found new sound. The next may come too soon to find more. */
  #soundedAt = -Infinity;
  /** The look before the last one that found a run of sound. */
  #soundedAfter = -Infinity;

  /**
   * @param {RTCRtpReceiver | undefined} receiver
   * @param {number} now
   */
  listen(receiver, now) {
    const { rtpTimestamp, audioLevel = 0 } = (receiver && latestSource(receiver)) ?? {};
    const level = rtpTimestamp === this.#packet ? 0 : audioLevel;
    if (level >= SPEAKING_LEVEL) this.#spokeAt = now;
    if (level > 0 && now - this.#soundedAt < RUN_MS) this.#soundedAfter = this.#lookedAt;
    if (level > 0) this.#soundedAt = now;
    [this.#packet, this.#lookedAt] = [rtpTimestamp, now];
  }

  get speaking() {
    return this.#lookedAt - this.#spokeAt < SPEAKING_HOLD_MS;
  }

  /**
   * Whether they have unmuted since a roster. A relay forwards nobody who is muted, and sound does not wait for a stalled socket.
   * @param {number} rosterAt when the roster was last known to be up to date
   */
  heardSince(rosterAt) {
    return this.#soundedAfter > rosterAt + IN_FLIGHT_MS;
  }
}
