// Keeps a microphone's RTP clock running for as long as its connection lasts. Listeners drop sound whose timestamps go back,
// and take a clock that has stood still for a delay of the network. See journal/muted-streams.md.

import { USES_LIBWEBRTC_SESSIONS } from "../abilities.js";
import { platform } from "../platform.js";
import { worker } from "../worker.js";

/** Whether the clock runs on even with no microphone open. Chromium says on the wire when it has not. */
export const keepsClockRunning = () => Boolean(worker) && !USES_LIBWEBRTC_SESSIONS;

/** What one connection's sender of sound is given: one transform for life, and silence while it is not to be heard. */
export class SoundSender {
  /** @type {MessagePort | undefined} to its transform in the worker */
  #port;
  /**
   * Firefox's clock stops without a track, and it sends a silent one even while inactive. So the worker drops its silence,
   * and this is the source when no microphone is open: the m-line's unused receiving track.
   * @type {MediaStreamTrack | undefined}
   */
  #idle;
  /** @type {MediaStreamTrack | null} the last that was switched on */
  #microphone = null;
  /** A clone that is disabled. @type {Record<"of" | "track", MediaStreamTrack> | undefined} */
  #silence;
  #sends = true;

  /**
   * Call it before the answer. Chromium ignores a later transform, and Firefox starts its timestamps again at one.
   * @param {RTCRtpTransceiver} transceiver
   */
  constructor({ sender, receiver }) {
    if (!worker) return;
    const { port1, port2 } = new MessageChannel();
    sender.transform = new RTCRtpScriptTransform(worker, port2, [port2]);
    this.#port = port1;
    if (keepsClockRunning()) this.#idle = receiver.track;
  }

  /**
   * The track to give the sender.
   * @param {MediaStreamTrack | null} microphone null while it is muted
   * @param {boolean} resting
   */
  trackFor(microphone, resting) {
    if (platform.native) return resting ? null : microphone; // it has no clones, and libwebrtc counts a pause by itself
    this.#microphone = microphone ?? this.#microphone;
    if (!this.#microphone) return null;
    const sends = Boolean(microphone) && !resting;
    if (this.#idle && sends !== this.#sends) this.#port?.postMessage((this.#sends = sends));
    const source = this.#microphone.readyState === "live" ? this.#microphone : this.#idle; // a clone must not hold a device that has been released
    return this.#silenceOf(sends ? undefined : source) ?? (sends ? microphone : null);
  }

  /** @param {number[]} distancesMs */
  addCopies(distancesMs) {
    this.#port?.postMessage(distancesMs);
  }

  close() {
    this.#microphone = null;
    this.#silenceOf(undefined);
    this.#port?.close();
  }

  /** @param {MediaStreamTrack | undefined} track */
  #silenceOf(track) {
    if (this.#silence?.of !== track) {
      this.#silence?.track.stop();
      this.#silence = track && { of: track, track: Object.assign(track.clone(), { enabled: false }) };
    }
    return this.#silence?.track;
  }
}
