import { PageTimes } from "../rendering/buffer.js";
import { Bond } from "./bond.js";
import { usableServers } from "./servers.js";
import { CONTROL, ControlChannel } from "./channel.js";
import { EarlyFrames } from "./early-frames.js";
import { APPLIED, Envelopes, LINES } from "./envelopes.js";
import { EPOCH_CYCLE } from "./failover/kept.js";
import { nextOffer, versionOf } from "./lines.js";
import { platform } from "../platform.js";
import { Publisher } from "../devices/publisher.js";
import { filterSound } from "../rendering/redundancy.js";
import { answer } from "./reports.js";
import { setAside, takeUp, trackOf, withOtherSoundSources } from "../rendering/reuse.js";
import { helloOf } from "./ticket.js";
import { announceEnd } from "../devices/still.js";
import { lease, renewLease, watchWithdrawn, withdraw } from "../rendering/withdrawn.js";

/** @import { Envelope } from "./envelopes.js" */
/** @import { ConnectionEvent } from "./failover/state.js" */
/** @import { Description, RosterEntry, TrackSource } from "../protocol.js" */
/** @import { Devices, Output } from "../devices/publisher.js" */
/** @typedef {Partial<Record<TrackSource, RTCRtpReceiver[]>>} Receivers by track id, the largest encoding first */
/** @typedef {(kind: ConnectionEvent["kind"], cause?: unknown, epoch?: number) => void} Report */

/** A relay announces its epoch as a jitter of so many milliseconds, plus the epoch. See docs/protocol.md. */
const FIRST_ANNOUNCEMENT_MS = 100_000;
/** A kept connection renews its sound's receivers so long into its rest, since that work would hold up the next relay's first picture. */
const RENEW_AFTER_MS = 500;

/** The PeerConnection with one relay, and what that relay has said about the lesson. It reports nothing once it is closed. */
export class Connection {
  /** @type {Map<string, Receivers>} by member */
  receivers = new Map();
  /** @type {RosterEntry[] | undefined} unknown until the relay has had a socket */
  roster;
  /** @type {import("../protocol.js").RosterLesson} that came with it */
  lesson = {};
  /** When the roster was last known to be up to date. */
  rosterAt = 0;
  /** @type {Map<string, Set<TrackSource>>} by member, the ids of the tracks that are paused for bandwidth */
  paused = new Map();
  pageTimes = new PageTimes();
  /** A packet has come since the connection was put to use. */
  beating = false;
  /** It rests since a move, and its relay has not been heard to serve it again. */
  kept = false;
  /** It is kept, and its last reading showed packets all the same. */
  straying = false;
  /** @type {string[]} the relay's, as lines of SDP */
  candidates = [];
  /** When the first offer was answered. */
  answeredAt = Infinity;
  /** When it came up, was put to use or last brought a packet, and how long before the last reading that was. */
  heardAt = 0;
  silentMs = 0;
  /** As of the last reading. These count RTCP too, but not ICE checks. */
  bytes = { received: 0, sent: 0 };
  /** @type {(lane: number, value: Uint8Array) => void} takes what the control channel brings on any lane but CONTROL */
  onValue = () => {};
  /** @type {import("../messages/pace.js").Pace | undefined} of the application's messages on it */
  pace;
  /** @type {(envelope: Envelope) => void} takes what it brings for a socket */
  onEnvelope = () => {};
  /** Called when `receivers` has changed with no call of `answer`. */
  onReceivers = () => {};
  /** @type {(hello: Envelope, sdp: string) => void} takes each answer until the connection is up, if it has a control channel */
  onHello = () => {};
  /** @type {(members: string[]) => void} their screens must be sent again */
  onMissedScreens = () => {};

  #peer;
  /** @type {ControlChannel | undefined} */
  #channel;
  #envelopes = new Envelopes((value) => this.#sendControl(value), (envelope) => this.#receive(envelope));
  /** @type {Description} the last that was answered */
  #offer = {};
  /** @type {Promise<unknown>} whole offers and lines come by different ways, and take turns */
  #negotiating = Promise.resolve();
  #packets = 0;
  #earlyFrames = new EarlyFrames();
  /** @type {Report} */
  #report;
  #publisher = new Publisher();
  screen = this.#publisher.screen;
  /** @type {Output | undefined} only the owner's has any */
  #output;
  #negotiated = false;
  #closed = false;
  #renewAt = Infinity;
  /** A closed PeerConnection never settles the promises that it has given. @type {Set<(value: undefined) => void>} */
  #waiting = new Set();
  /** @type {number | undefined} */
  #bytes;
  /** That brought those bytes. */
  #datagrams = 0;
  #reading = false;
  #quiet = false;
  /** How many values the lane of messages has brought. */
  #values = 0;
  #signsOfService = 0;

  /**
   * @param {{relay: string, id: string}} name
   * @param {{iceServers: RTCIceServer[], viaTurn: boolean}} transport what the relay offers, and whether to use that and nothing else
   * @param {Report} report
   */
  constructor({ relay, id }, { iceServers, viaTurn }, report) {
    this.relay = relay;
    this.iceServers = iceServers;
    this.viaTurn = viaTurn;
    this.id = id;
    this.#report = (...event) => void (this.#closed || report(...event));
    this.bond = viaTurn ? Bond.offered(iceServers) : undefined;
    this.#peer = platform.connect({ bundlePolicy: "max-bundle", ...(viaTurn && { iceServers: this.bond?.iceServers ?? usableServers(iceServers), iceTransportPolicy: "relay" }) });
    // No other state is any use: on a lossy link Firefox calls it disconnected while media flows.
    this.#peer.addEventListener("connectionstatechange", () => {
      if (this.#peer.connectionState === "connected") {
        this.heardAt = performance.now();
        this.#report("up");
      }
      if (this.#peer.connectionState === "failed") this.#report("failed", `no media path to ${relay}`);
    });
    // No hidden tab holds this event back. Some browsers fire it with no packet, so it only prompts a reading.
    this.#peer.addEventListener("track", ({ track }) => (track.onunmute = () => this.read()));
    this.#peer.addEventListener("track", ({ receiver }) => filterSound(receiver));
  }

  get up() {
    return this.#peer.connectionState === "connected";
  }

  get hasChannel() {
    return this.up && this.#channel !== undefined;
  }

  /**
   * Queues a value on the control channel, if there is one. It throws a RangeError past that one's limits.
   * @param {number} lane
   * @param {Uint8Array} value
   */
  sendValue(lane, value) {
    this.#channel?.send(lane, value);
  }

  /**
   * About how many bytes of a lane are unconfirmed. With no channel there is no room at all.
   * @param {number} lane
   */
  backlog(lane) {
    return this.#channel?.backlog(lane) ?? Infinity;
  }

  /** @param {Envelope} envelope queued for the control channel, from the first offer on */
  send(envelope) {
    this.#envelopes.send(envelope);
  }

  /** @param {Uint8Array} value dropped if the channel has no room for it. The relay sees the gap. */
  #sendControl(value) {
    try {
      this.sendValue(CONTROL, value);
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
  }

  /** @param {Envelope} envelope */
  #receive(envelope) {
    if (this.#closed) return;
    if (envelope.kind !== LINES) return this.onEnvelope(envelope);
    this.#inTurn(async () => {
      if (envelope.number === versionOf(this.#offer.sdp) + 1) await this.#negotiate(nextOffer(this.#offer, JSON.parse(envelope.body)));
      this.#sayApplied();
      this.onReceivers();
    });
  }

  #sayApplied() {
    const declined = (this.#offer.tracks ?? []).flatMap(({ encodings }) => encodings)
      .filter(({ mid }) => this.#transceiver(mid)?.currentDirection !== "recvonly").map(({ ssrc }) => ssrc);
    this.send({ kind: APPLIED, socket: 0, number: versionOf(this.#offer.sdp), body: declined.length ? JSON.stringify(declined) : "" });
  }

  /** @param {() => Promise<unknown>} negotiation */
  #inTurn(negotiation) {
    return (this.#negotiating = this.#negotiating.then(negotiation).catch((error) => this.#report("failed", error)));
  }

  #openChannel() {
    this.#channel = new ControlChannel(this.#peer, (lane, value) => {
      this.#values += Number(lane !== CONTROL);
      if (lane === CONTROL) this.#envelopes.receive(value);
      else if (!this.#closed) this.onValue(lane, value);
    }, () => this.pace);
    this.#channel.setOverTcp(this.viaTurn);
    this.#inTurn(async () => this.#sayApplied());
  }

  /** Whether ICE has begun and has had no answer. */
  get pathless() {
    const state = this.#peer.iceConnectionState;
    // A Firefox that may use no UDP fails before its answer is ready.
    return state === "failed" || (this.#negotiated && ["new", "checking"].includes(state));
  }

  /** Whether ICE has found a path, and DTLS has yet to finish. */
  get handshaking() {
    return this.#negotiated && !this.pathless && this.#peer.connectionState === "connecting";
  }

  /** Whether the browser has found an address of its own, which on TURN is an allocation. */
  get gathered() {
    return Boolean(this.#peer.localDescription?.sdp.includes("a=candidate:"));
  }

  /**
   * @param {Description} offer
   * @returns {Promise<string | undefined>} the answer's SDP, unless the connection fails or is closed
   */
  answer(offer) {
    return new Promise((resolve) => {
      if (this.#closed) return resolve(undefined);
      this.#waiting.add(resolve);
      this.#inTurn(async () => resolve(offer.sdp && (await this.#negotiate(offer)))).finally(() => this.#waiting.delete(resolve));
    });
  }

  /** @param {Output} output */
  publish(output) {
    if (!this.#output) {
      [this.heardAt, this.silentMs] = [performance.now(), 0];
      if (this.up) this.#earlyFrames.moved();
    }
    this.#output = output;
    if (this.kept) this.#playAgain();
    if (!this.#negotiated || this.#closed) return;
    if (this.#peer.wantCopies?.(output.sound.distancesMs.length > 0)) this.#inTurn(() => this.#negotiate({ ...this.#offer, ice_servers: undefined }));
    this.#publisher.send(output).catch((error) => this.#report("failed", error));
  }

  /** Stops publishing and playing until the next `publish`, and forgets what the relay has said. */
  keep() {
    [this.kept, this.#output, this.#bytes] = [true, undefined, undefined];
    this.#renewAt = performance.now() + RENEW_AFTER_MS;
    Object.assign(this, { beating: false, roster: undefined, rosterAt: 0, paused: new Map() });
    this.rest();
    this.#peer.getReceivers().forEach(setAside);
    this.#peer.getReceivers().forEach(renewLease);
  }

  /**
   * Has a kept connection's senders let go of any device that is switched off or released.
   * @param {Devices} [devices]
   */
  rest(devices) {
    if (this.kept && !this.#closed) this.#publisher.rest(devices).catch((error) => this.#report("failed", error));
  }

  #playAgain() {
    [this.kept, this.straying, this.#bytes] = [false, false, undefined];
    for (const receiver of this.#peer.getReceivers()) {
      takeUp(receiver);
      withdraw(receiver);
      watchWithdrawn(receiver, () => this.read());
    }
  }

  /** @returns {Promise<RTCStatsReport | undefined>} nothing if the connection is closed meanwhile */
  getStats() {
    return new Promise((resolve) => {
      this.#waiting.add(resolve);
      this.#peer.getStats().then(resolve, () => resolve(undefined)).finally(() => this.#waiting.delete(resolve));
    });
  }

  /** Reports whether the owner or a kept relay has sent anything since the last reading, or a standby any media at all. */
  async read() {
    if (this.#reading || !this.#negotiated) return;
    this.#reading = true;
    const stats = await this.#peer.getStats().then((report) => [...report.values()], () => []);
    this.#reading = false;
    const epoch = announcedEpoch(stats);
    if (epoch !== undefined) this.#report("announced", undefined, epoch);
    const packets = this.#packets;
    this.#packets = stats.reduce((sum, one) => sum + (one.type === "inbound-rtp" ? (one.packetsReceived ?? 0) : 0), 0);
    const rtp = this.#packets > packets;
    const missed = this.kept || this.#output ? this.#earlyFrames.missed(stats, this.#offer) : [];
    if (missed.length > 0) this.onMissedScreens(missed);
    if (this.kept) {
      if (this.#strays(stats, rtp)) this.#report("media");
      else if (performance.now() >= this.#renewAt) this.#renewSound();
      return this.rest();
    }
    if (!this.#output) {
      // A standby sends no media and asks for no keyframe. Its bytes prove nothing, since DTLS may repeat itself.
      if (stats.some((one) => (one.type === "inbound-rtp" ? one.packetsReceived : one.pliCount) > 0)) this.#report("media");
      return;
    }
    const videos = (/** @type {string} */ type) => stats.filter((one) => one.type === type && one.kind === "video");
    this.pageTimes.observe(videos("inbound-rtp"));
    this.#publisher.observe(videos("outbound-rtp"));
    this.publish(this.#output);
    // An owner that has gone quiet may still answer on the channel, and that must not pass for the return of its media.
    const serves = this.#serves(stats);
    const [before, grown] = [this.#datagrams, this.#hasGrown(stats)];
    const explained = grown && this.#channel?.explains(Math.max(1, this.#datagrams - before)); // not every browser counts them
    const heard = grown && (rtp || serves || !this.beating || !this.#quiet || !explained);
    this.#quiet = !heard;
    this.beating ||= heard;
    if (heard) this.heardAt = performance.now();
    this.silentMs = this.up ? performance.now() - this.heardAt : 0;
    this.#report(heard ? "heard" : "quiet");
  }

  /**
   * Whether a receiver report or a member's message has come since the last reading. A class that is muted sends no RTP.
   * @param {Record<string, any>[]} stats
   */
  #serves(stats) {
    const last = this.#signsOfService;
    this.#signsOfService = stats.reduce((sum, one) => sum + (one.type === "remote-inbound-rtp" ? (one.roundTripTimeMeasurements ?? 0) : 0), this.#values);
    return this.#signsOfService > last;
  }

  /**
   * Whether a kept connection has brought SRTP or SRTCP since the last reading. The bytes count the channel's too, and a lone heartbeat's.
   * @param {Record<string, any>[]} stats
   * @param {boolean} rtp whether any has come
   */
  #strays(stats, rtp) {
    const strayed = this.straying;
    this.straying = this.#hasGrown(stats);
    return this.straying && (!this.#channel || rtp || (strayed && this.#channel.idle));
  }

  /**
   * Whether bytes have come since the last reading.
   * @param {Record<string, any>[]} stats
   */
  #hasGrown(stats) {
    const last = this.#bytes;
    const total = (/** @type {string} */ field) => stats.reduce((sum, one) => sum + (one.type === "candidate-pair" ? (one[field] ?? 0) : 0), 0);
    this.bytes = { received: total("bytesReceived"), sent: total("bytesSent") };
    [this.#bytes, this.#datagrams] = [this.bytes.received, total("packetsReceived")];
    return last !== undefined && this.#bytes !== last;
  }

  /** Ends all media at once, and leaves the control channel open until `close`. */
  stopMedia() {
    for (const { receiver } of this.#peer.getTransceivers()) announceEnd(trackOf(receiver));
    for (const transceiver of this.#peer.signalingState === "closed" ? [] : this.#peer.getTransceivers()) transceiver.stop();
  }

  close() {
    this.#closed = true;
    this.#channel?.flush();
    for (const { receiver } of this.#peer.getTransceivers()) announceEnd(trackOf(receiver));
    this.#peer.close();
    this.#publisher.close();
    for (const resolve of this.#waiting) resolve(undefined);
  }

  /** Has the browser forget how late the last epoch's sound was. The relay sees none of this. */
  #renewSound() {
    this.#renewAt = Infinity;
    this.#inTurn(async () => {
      if (!this.kept || !this.up) return; // it may have been put to use while it waited
      const { sdp: real = "" } = this.#offer;
      for (const sdp of [withOtherSoundSources(real), real]) {
        await this.#setOffer({ sdp });
        await answer(this.#peer, sdp);
      }
      await this.#publisher.answered();
    });
  }

  /** @param {Description} offer */
  #setOffer(offer) {
    return this.bond?.offer(this.#peer, offer) ?? this.#peer.setRemoteDescription({ type: "offer", sdp: offer.sdp });
  }

  /** @param {Description} offer */
  async #negotiate(offer) {
    await this.#setOffer(offer);
    if (!this.#channel && offer.sdp?.includes("\nm=application ")) this.#openChannel();
    // Chromium ignores a transform that a receiver does not get at once, and an idle m-line fires no `track` event.
    for (const receiver of this.#peer.getReceivers()) (receiver.track.kind === "video" ? platform.page?.timeArrivals : filterSound)?.(receiver);
    this.#publisher.accept(offer.publish ?? [], (mid) => this.#transceiver(mid));
    await answer(this.#peer, offer.sdp ?? "");
    // An earlier answer may have been lost with the owner that was to pass it on.
    const hello = !this.up && this.#channel && this.#peer.localDescription?.sdp;
    if (hello) this.onHello(helloOf(offer.sdp ?? "", hello), hello);
    await this.#publisher.answered();
    [this.#negotiated, this.#offer] = [true, offer];
    this.answeredAt = Math.min(this.answeredAt, performance.now());
    this.candidates = [...new Set(offer.sdp?.match(/^a=candidate:.*/gm))];
    if (this.#output) this.publish(this.#output);
    this.receivers = new Map();
    /** @type {Map<string | null | undefined, string>} by mid */
    const carried = new Map();
    for (const { member, id, encodings } of offer.tracks ?? []) {
      for (const { mid, ssrc } of encodings) carried.set(mid, `${id} of ${member} under ${ssrc}`);
      const receivers = encodings.flatMap(({ mid }) => this.#transceiver(mid)?.receiver ?? []);
      this.receivers.set(member, { ...this.receivers.get(member), [id]: receivers });
    }
    for (const { mid, receiver } of this.#peer.getTransceivers()) lease(receiver, carried.get(mid) ?? "");
    return this.#peer.localDescription?.sdp;
  }

  /** @param {string | undefined} mid */
  #transceiver(mid) {
    return this.#peer.getTransceivers().find((transceiver) => transceiver.mid === mid);
  }
}

/**
 * The epoch that the relay last announced, modulo EPOCH_CYCLE.
 * @param {Record<string, any>[]} stats
 */
function announcedEpoch(stats) {
  const reports = stats.filter(({ type, kind }) => type === "remote-inbound-rtp" && kind === "audio");
  return reports.map(({ jitter }) => Math.round(1000 * jitter) - FIRST_ANNOUNCEMENT_MS).find((epoch) => epoch >= 0 && epoch < EPOCH_CYCLE);
}
