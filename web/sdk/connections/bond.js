// Several TURN connections as one path, so that a loss holds up only one of them.
// It begins with one, and the relay asks for more. See journal/bonded-turn.md and journal/growing-a-bond.md.

import { USES_LIBWEBRTC_SESSIONS } from "../abilities.js";

/** @typedef {RTCIceServer & {bond?: {connections: number, username: string, credential: string}}} Server */

/** A browser refuses more URLs. */
const MOST_SERVERS = 32;

/** One PeerConnection's bond. */
export class Bond {
  /**
   * A bond, if the relay offers one and this browser's ICE follows its steering.
   * @param {Server[]} servers
   */
  static offered([server]) {
    return USES_LIBWEBRTC_SESSIONS && server?.bond ? new Bond(server) : undefined;
  }

  /** @param {Server} server */
  constructor({ urls, bond }) {
    /** @type {RTCIceServer[]} for its first connection */
    this.iceServers = [{ urls, username: bond?.username, credential: bond?.credential }];
  }

  /**
   * Sets an offer as the remote description. If it asks for more connections, its answer opens them.
   * @param {RTCPeerConnection} peer
   * @param {{type?: string, sdp?: string, ice_servers?: Server[]}} offer
   */
  async offer(peer, { type, sdp = "", ice_servers: [server] = [] }) {
    // Without `ice-lite` the browser is ICE's controlled agent, which sends by the connection that last brought it data.
    const full = sdp.replace(/^a=ice-lite\r\n/m, "");
    // A standby's part of an offer has no type, and always names its servers.
    if (type && server?.bond) {
      const { connections, username, credential } = server.bond;
      const urls = await workingURL(peer, [server.urls].flat());
      peer.setConfiguration({ ...peer.getConfiguration(), iceServers: Array(Math.min(connections, MOST_SERVERS)).fill({ urls, username, credential }) });
      // A browser gathers again only if it takes an offer for an ICE restart. The real offer then puts the relay's credentials back.
      await peer.setRemoteDescription({ type: "offer", sdp: full.replace(/^a=ice-ufrag:/gm, "$&+").replace(/^a=candidate:.*\r\n/gm, "") });
    }
    await peer.setRemoteDescription({ type: "offer", sdp: full });
  }
}

/**
 * The one that the present connections came by.
 * @param {RTCPeerConnection} peer
 * @param {string[]} urls
 */
async function workingURL(peer, urls) {
  const candidates = urls.length > 1 ? [...(await peer.getStats()).values()].filter(({ type }) => type === "local-candidate") : [];
  // A browser may spell the host in another way.
  const schemeAndPort = (url = "") => url.replace(/:.*:/, ":");
  return urls.find((url) => candidates.some((candidate) => schemeAndPort(candidate.url) === schemeAndPort(url))) ?? urls[0];
}
