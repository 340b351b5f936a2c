// Gives the bindings of libwebrtc what the core uses of a browser's RTCPeerConnection. See journal/native-sdk.md.

import { RED_PAYLOAD_TYPE } from "../devices/copies.js";
import { VIDEO_BPS } from "../devices/publisher.js";

/** As a browser lists a source. */
const LISTED_FOR_MS = 10_000;
const RED_FIRST = new RegExp(`^(m=audio \\S+ \\S+) ${RED_PAYLOAD_TYPE} (\\d+)`, "gm");

/**
 * @param {typeof RTCPeerConnection} Binding
 * @param {boolean} setsParameters
 * @returns {new (configuration?: RTCConfiguration) => RTCPeerConnection}
 */
export function peerOver(Binding, setsParameters) {
  return class Peer extends Binding {
    /** @type {RTCConfiguration} */
    #configuration;
    #copies = false;
    #offersRED = false;
    /** By the receiver's track. A count stands for the timestamp. @type {Map<string, RTCRtpSynchronizationSource>} */
    #sources = new Map();

    /** @param {RTCConfiguration} [configuration] */
    constructor(configuration = {}) {
      super(configuration);
      this.#configuration = configuration;
    }

    getConfiguration() {
      return this.#configuration;
    }

    /**
     * libwebrtc's own RED always has its copies, so it is sent only while a path is lossy. Clean links then pay nothing.
     * @param {boolean} wanted
     * @returns {boolean} whether the last offer must be answered again
     */
    wantCopies(wanted) {
      const differs = wanted !== this.#copies;
      this.#copies = wanted;
      return differs && this.#offersRED;
    }

    /** @param {RTCSessionDescriptionInit} description */
    async setRemoteDescription({ type, sdp = "" }) {
      // An m-line sends the first codec that it lists.
      this.#offersRED = sdp.search(RED_FIRST) >= 0;
      const ordered = this.#copies ? sdp : sdp.replace(RED_FIRST, `$1 $2 ${RED_PAYLOAD_TYPE}`);
      await super.setRemoteDescription({ type, sdp: setsParameters ? ordered : ordered.split(/(?=^m=)/m).map(capped).join("") });
      for (const receiver of this.getReceivers()) {
        Object.defineProperty(receiver, "getSynchronizationSources", { configurable: true, value: () => this.#sourcesOf(receiver) });
      }
    }

    /** @param {RTCLocalSessionDescriptionInit} [description] */
    async setLocalDescription(description) {
      return super.setLocalDescription(description ?? (await (this.signalingState === "have-remote-offer" ? this.createAnswer() : this.createOffer())));
    }

    async getStats() {
      const report = await super.getStats();
      for (const { type, kind, trackIdentifier, ssrc, framesReceived, packetsReceived, audioLevel } of report.values()) {
        const count = kind === "video" ? framesReceived : packetsReceived;
        if (type !== "inbound-rtp" || !count || count === this.#sources.get(trackIdentifier)?.rtpTimestamp) continue;
        this.#sources.set(trackIdentifier, { source: ssrc, rtpTimestamp: count, timestamp: performance.now(), audioLevel });
      }
      return report;
    }

    /** @param {RTCRtpReceiver} receiver */
    #sourcesOf(receiver) {
      const source = this.#sources.get(receiver.track.id);
      return source && performance.now() - source.timestamp < LISTED_FOR_MS ? [source] : [];
    }
  };
}

/** @param {string} section of an offer, for a sender whose rate nothing else can limit */
function capped(section) {
  return section.startsWith("m=video") ? section.replace(/^c=.*\r\n/m, `$&b=AS:${VIDEO_BPS / 1000}\r\n`) : section;
}
