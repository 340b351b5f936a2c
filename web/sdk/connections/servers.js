import { USES_LIBWEBRTC_SESSIONS } from "../abilities.js";

const TLS_TO_AN_ADDRESS = /^turns:(?=(\[.*\]|[\d.]+):)/;

/**
 * Gecko ignores TURN over TLS to an IP address, so a node that is named by one takes TURN without TLS too. The media is encrypted either way.
 * @param {RTCIceServer[]} servers
 * @returns {RTCIceServer[]}
 */
export function usableServers(servers) {
  if (USES_LIBWEBRTC_SESSIONS) return servers;
  return servers.map((server) => ({ ...server, urls: [server.urls].flat().map((url) => url.replace(TLS_TO_AN_ADDRESS, "turn:")) }));
}
