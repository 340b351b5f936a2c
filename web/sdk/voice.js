/** About -35 dBov, which is above a quiet room. */
const SPEAKING_LEVEL = 0.02;
/** Bridges the gaps between words. */
const SPEAKING_HOLD_MS = 600;
/** What a relay forwarded before it told of a mute has been played by then. */
const IN_FLIGHT_MS = 1000;

/** What someone's sound says about them. A receiver lists its last packet for 10 s, so only a new one counts. */
export class Voice {
  /** @type {number | undefined} the RTP timestamp at the last look */
  #packet;
  #lookedAt = 0;
  #spokeAt = -Infinity;
  /** The look before the latest two that both found new sound. One alone may be a packet that only keeps SRTP in step. */
  #soundedAfter = -Infinity;
  #sounded = false;

  /**
   * @param {RTCRtpReceiver | undefined} receiver
   * @param {number} now
   */
  listen(receiver, now) {
    const { rtpTimestamp, audioLevel = 0 } = receiver?.getSynchronizationSources()[0] ?? {};
    const level = rtpTimestamp === this.#packet ? 0 : audioLevel;
    if (level >= SPEAKING_LEVEL) this.#spokeAt = now;
    if (level > 0 && this.#sounded) this.#soundedAfter = this.#lookedAt;
    [this.#packet, this.#lookedAt, this.#sounded] = [rtpTimestamp, now, level > 0];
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
