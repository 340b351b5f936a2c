const ON_REQUEST = "transport-wide-cc-02";

const sectionsOf = (/** @type {string} */ sdp) => sdp.split(/(?=^m=)/m);

/**
 * Answers the remote offer, and accepts the header extension by which the relay asks for a report at once.
 * Chromium obeys that extension, but leaves it out of its own answers.
 * @param {RTCPeerConnection} peer
 * @param {string} offer
 */
export async function answer(peer, offer) {
  if (!offer.includes(ON_REQUEST)) return peer.setLocalDescription();
  const offered = sectionsOf(offer);
  const sections = sectionsOf((await peer.createAnswer()).sdp ?? "").map((section, i) => {
    const line = offered[i].split("\r\n").find((one) => one.endsWith(ON_REQUEST));
    return line && !section.includes(ON_REQUEST) ? `${section}${line}\r\n` : section;
  });
  try {
    await peer.setLocalDescription({ type: "answer", sdp: sections.join("") });
  } catch {
    await peer.setLocalDescription(); // A browser may refuse an edited answer. The relay then never asks.
  }
}
