import { answerWithPreset } from "./preset.js";
import { AUDIO_MID, VIDEO_MID } from "./protocol.js";

/** @import { Offer } from "./protocol.js" */
/** @typedef {{audio: MediaStreamTrack | null, video: MediaStreamTrack | null}} Tracks */
/** @typedef {{audio?: RTCRtpReceiver, video?: RTCRtpReceiver}} Receivers */

/** What relays are sized for. */
const PUBLISHED = /** @type {const} */ ([
  { kind: "audio", mid: AUDIO_MID, maxBitrate: 64_000 },
  { kind: "video", mid: VIDEO_MID, maxBitrate: 1_500_000 },
]);

/** The PeerConnection of one session. */
export class Connection {
  /** @type {Map<string, Receivers>} by member */
  receivers = new Map();
  #peer;
  /** @type {Tracks} */
  #tracks = { audio: null, video: null };
  #negotiated = false;

  /**
   * @param {RTCConfiguration} config
   * @param {() => void} onStateChange
   */
  constructor(config, onStateChange) {
    this.#peer = new RTCPeerConnection({ ...config, bundlePolicy: "max-bundle" });
    this.#peer.addEventListener("connectionstatechange", onStateChange);
  }

  get state() {
    return this.#peer.connectionState;
  }

  /** Whether ICE is under way and has had no answer. */
  get pathless() {
    return this.#negotiated && ["new", "checking"].includes(this.#peer.iceConnectionState);
  }

  /**
   * @param {Offer} offer
   * @returns {Promise<string | undefined>} the answer's SDP
   */
  async answer(offer) {
    await this.#peer.setRemoteDescription({ type: "offer", sdp: offer.sdp });
    for (const { mid } of PUBLISHED) {
      const transceiver = this.#transceiver(mid);
      if (transceiver) transceiver.direction = "sendonly";
    }
    const sdp = offer.preset
      ? await answerWithPreset(this.#peer, offer.preset)
      : await this.#peer.setLocalDescription().then(() => this.#peer.localDescription?.sdp);
    if (!this.#negotiated) {
      await this.#capBitrates();
      this.#negotiated = true;
      await this.publish(this.#tracks);
    }
    this.receivers = new Map(
      (offer.streams ?? []).map(({ member, audio_mid, video_mid }) => [
        member,
        { audio: this.#transceiver(audio_mid)?.receiver, video: this.#transceiver(video_mid)?.receiver },
      ]),
    );
    return sdp;
  }

  /** @param {Tracks} tracks */
  async publish(tracks) {
    this.#tracks = tracks;
    if (!this.#negotiated) return;
    await Promise.all(PUBLISHED.map(({ kind, mid }) => this.#transceiver(mid)?.sender.replaceTrack(tracks[kind])));
  }

  getStats() {
    return this.#peer.getStats();
  }

  /** Counts every packet from the relay, RTCP included. */
  async bytesReceived() {
    const report = await this.#peer.getStats();
    let bytes = 0;
    report.forEach((stats) => {
      if (stats.type === "candidate-pair") bytes += stats.bytesReceived ?? 0;
    });
    return bytes;
  }

  /** Whether the relay has sent media or asked for a keyframe, which a standby never does. */
  async isActive() {
    const report = await this.#peer.getStats();
    return [...report.values()].some((stats) => (stats.type === "inbound-rtp" ? stats.packetsReceived : stats.pliCount) > 0);
  }

  close() {
    this.#peer.close();
  }

  async #capBitrates() {
    for (const { mid, maxBitrate } of PUBLISHED) {
      const sender = this.#transceiver(mid)?.sender;
      if (!sender) continue;
      const parameters = sender.getParameters();
      for (const encoding of parameters.encodings) encoding.maxBitrate = maxBitrate;
      await sender.setParameters(parameters);
    }
  }

  /** @param {string | undefined} mid */
  #transceiver(mid) {
    return this.#peer.getTransceivers().find((transceiver) => transceiver.mid === mid);
  }
}
