import { AUDIO_MID, VIDEO_MID } from "./protocol.js";

/** @import { ConnectionEvent } from "./failover.js" */
/** @import { RosterEntry, Stream } from "./protocol.js" */
/** @typedef {{audio: MediaStreamTrack | null, video: MediaStreamTrack | null}} Tracks */
/** @typedef {{audio?: RTCRtpReceiver, video?: RTCRtpReceiver}} Receivers */
/** @typedef {(kind: ConnectionEvent["kind"], cause?: unknown) => void} Report */

const PUBLISHED = /** @type {const} */ ([{ kind: "audio", mid: AUDIO_MID }, { kind: "video", mid: VIDEO_MID }]);
/** What relays are sized for. */
const [AUDIO_BPS, VIDEO_BPS] = [64_000, 1_500_000];
/**
 * Holds until the first frame is sent. A small keyframe is through sooner, and meets fewer bursts of loss.
 * With less than 500 kbit/s, Chromium would start at a lower resolution.
 */
const OPENING_VIDEO_BPS = 550_000;

/** The PeerConnection with one relay, and what that relay has said about the lesson. It reports nothing once it is closed. */
export class Connection {
  /** @type {Map<string, Receivers>} by member */
  receivers = new Map();
  /** @type {RosterEntry[] | undefined} unknown until the relay has had a socket */
  roster;
  /** @type {Set<string>} members whose video is paused for bandwidth */
  paused = new Set();
  /** A packet has come since the connection was put to use. */
  beating = false;

  #peer;
  /** @type {Report} */
  #report;
  /** @type {Tracks | undefined} only the owner's has any */
  #tracks;
  #negotiated = false;
  #opening = true;
  #closed = false;
  /** A closed PeerConnection never settles the promises that it has given. @type {Set<(value: undefined) => void>} */
  #waiting = new Set();
  /** @type {number | undefined} */
  #bytes;
  #reading = false;

  /**
   * @param {{relay: string, id: string}} name
   * @param {RTCConfiguration} config
   * @param {Report} report
   */
  constructor({ relay, id }, config, report) {
    this.relay = relay;
    this.id = id;
    this.#report = (kind, cause) => void (this.#closed || report(kind, cause));
    this.#peer = new RTCPeerConnection({ ...config, bundlePolicy: "max-bundle" });
    // No other state is any use: on a lossy link Firefox calls it disconnected while media flows.
    this.#peer.addEventListener("connectionstatechange", () => {
      if (this.#peer.connectionState === "connected") this.#report("up");
      if (this.#peer.connectionState === "failed") this.#report("failed", `no media path to ${relay}`);
    });
    // No hidden tab holds this event back. Some browsers fire it with no packet, so it only prompts a reading.
    this.#peer.addEventListener("track", ({ track }) => (track.onunmute = () => this.read()));
  }

  /** Whether ICE is under way and has had no answer. */
  get pathless() {
    return this.#negotiated && ["new", "checking"].includes(this.#peer.iceConnectionState);
  }

  /**
   * @param {{sdp?: string, streams?: Stream[]}} offer
   * @returns {Promise<string | undefined>} the answer's SDP, unless the connection fails or is closed
   */
  answer({ sdp, streams = [] }) {
    return new Promise((resolve) => {
      if (this.#closed || !sdp) return resolve(undefined);
      this.#waiting.add(resolve);
      this.#negotiate(sdp, streams).then(resolve, (error) => this.#report("failed", error)).finally(() => this.#waiting.delete(resolve));
    });
  }

  /** @param {Tracks} tracks */
  publish(tracks) {
    this.#tracks = tracks;
    if (!this.#negotiated) return;
    for (const { kind, mid } of PUBLISHED) {
      this.#transceiver(mid)?.sender.replaceTrack(tracks[kind]).catch((error) => this.#report("failed", error));
    }
  }

  getStats() {
    return this.#peer.getStats();
  }

  /** Reports whether the owner has sent anything since the last reading, or a standby any media at all. */
  async read() {
    if (this.#reading || !this.#negotiated) return;
    this.#reading = true;
    const stats = await this.#peer.getStats().then((report) => [...report.values()], () => []);
    this.#reading = false;
    if (!this.#tracks) {
      // A standby sends no media and asks for no keyframe. Its bytes prove nothing, since DTLS may repeat itself.
      if (stats.some((one) => (one.type === "inbound-rtp" ? one.packetsReceived : one.pliCount) > 0)) this.#report("media");
      return;
    }
    if (this.#opening && stats.some((one) => one.type === "outbound-rtp" && one.kind === "video" && one.packetsSent > 0)) {
      this.#opening = false;
      this.#cap(VIDEO_MID, VIDEO_BPS).catch(() => (this.#opening = true));
    }
    // These count RTCP too, but not ICE checks.
    const bytes = stats.reduce((sum, one) => sum + (one.type === "candidate-pair" ? (one.bytesReceived ?? 0) : 0), 0);
    const heard = bytes !== (this.#bytes ?? bytes);
    this.#bytes = bytes;
    this.beating ||= heard;
    this.#report(heard ? "heard" : "quiet");
  }

  close() {
    this.#closed = true;
    this.#peer.close();
    for (const resolve of this.#waiting) resolve(undefined);
  }

  /**
   * @param {string} sdp
   * @param {Stream[]} streams
   */
  async #negotiate(sdp, streams) {
    await this.#peer.setRemoteDescription({ type: "offer", sdp });
    for (const { mid } of PUBLISHED) {
      const transceiver = this.#transceiver(mid);
      if (transceiver) transceiver.direction = "sendonly";
    }
    await this.#peer.setLocalDescription();
    if (!this.#negotiated) {
      await Promise.all([this.#cap(AUDIO_MID, AUDIO_BPS), this.#cap(VIDEO_MID, OPENING_VIDEO_BPS)]);
      this.#negotiated = true;
      if (this.#tracks) this.publish(this.#tracks);
    }
    this.receivers = new Map(streams.map(({ member, audio_mid, video_mid }) => [
      member,
      { audio: this.#transceiver(audio_mid)?.receiver, video: this.#transceiver(video_mid)?.receiver },
    ]));
    return this.#peer.localDescription?.sdp;
  }

  /**
   * @param {string} mid
   * @param {number} bps
   */
  async #cap(mid, bps) {
    const sender = this.#transceiver(mid)?.sender;
    if (!sender) return;
    const parameters = sender.getParameters();
    for (const encoding of parameters.encodings) encoding.maxBitrate = bps;
    await sender.setParameters(parameters);
  }

  /** @param {string | undefined} mid */
  #transceiver(mid) {
    return this.#peer.getTransceivers().find((transceiver) => transceiver.mid === mid);
  }
}
