/** @import { Preset } from "./protocol.js" */

/**
 * Answers the first offer so that we publish under the relay's SSRCs, which the others expect already.
 * No standard call sets them. Chromium takes them from an edited answer; a browser that does not keeps its own.
 * @param {RTCPeerConnection} peer
 * @param {Preset} preset
 * @returns {Promise<string>} the answer's SDP, with the SSRCs that the browser will really use
 */
export async function answerWithPreset(peer, preset) {
  const { sdp = "" } = await peer.createAnswer();
  const edited = withPreset(sdp, preset);
  try {
    await peer.setLocalDescription({ type: "answer", sdp: edited });
  } catch {
    await peer.setLocalDescription({ type: "answer", sdp });
    return sdp;
  }
  // Firefox accepts the edit and ignores it. An offer, which is never applied, shows the truth.
  const { sdp: truth = "" } = await peer.createOffer();
  return truth.includes(`a=ssrc:${preset.audio_ssrc} `) ? edited : sdp;
}

/**
 * @param {string} sdp an answer that sends on its first audio and video m-lines alone
 * @param {Preset} preset
 */
function withPreset(sdp, preset) {
  const [, audio] = /^a=ssrc:(\d+)/m.exec(sdp) ?? [];
  const [, video, rtx] = /^a=ssrc-group:FID (\d+) (\d+)/m.exec(sdp) ?? [];
  if (!audio || !video) return sdp;
  const replacements = { [audio]: preset.audio_ssrc, [video]: preset.video_ssrc, [rtx]: preset.video_rtx_ssrc };
  return sdp.replace(/(?<=^a=ssrc:|^a=ssrc-group:FID (?:\d+ )?)\d+/gm, (ssrc) => String(replacements[ssrc] ?? ssrc));
}
