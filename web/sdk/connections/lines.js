// Writes a relay's next offer from its last and the m-lines that have changed. The relay needs no answer to it.

/** @import { Description, TrackSource } from "../protocol.js" */

/**
 * An m-line on which the relay sends. See internal/control/protocol/lines.go.
 * @typedef {{mid?: string, codec?: string, payload_type?: number, ssrc?: number, rtx_ssrc?: number,
 *   member?: string, track?: TrackSource, rank?: number, stream?: string, cname?: string}} Line
 */

/** @param {string} [sdp] */
export const versionOf = (sdp) => Number(sdp?.match(/^o=\S+ \d+ (\d+)/m)?.[1] ?? 0);

/**
 * @param {Description} offer
 * @param {Line[]} lines in the order of their mids
 * @returns {Description}
 */
export function nextOffer({ sdp = "", publish, tracks = [] }, lines) {
  const [session, ...sections] = sdp.split(/(?=^m=)/m);
  const midOf = (/** @type {string} */ section) => section.match(/^a=mid:(\w+)/m)?.[1];
  for (const line of lines) {
    // Even a first offer has an m-line of each kind on which the relay sends. So the codecs are its own choice, and not this file's.
    const template = sections.findLast((section) => section.startsWith(line.codec === "opus" ? "m=audio" : "m=video") && !section.includes("\na=recvonly")) ?? "";
    const at = sections.findIndex((section) => midOf(section) === line.mid);
    sections[at < 0 ? sections.length : at] = sectionFor(line, template);
  }
  const head = session
    .replace(/^(o=\S+ \d+) \d+/m, `$1 ${versionOf(sdp) + 1}`)
    .replace(/^a=group:BUNDLE .*/m, `a=group:BUNDLE ${sections.map(midOf).join(" ")}`);
  return { sdp: head + sections.join(""), publish, tracks: nextTracks(tracks, lines) };
}

/**
 * @param {Line} line
 * @param {string} template
 */
function sectionFor({ mid, payload_type, ssrc, rtx_ssrc, member, stream = member, cname }, template) {
  let section = template
    .replace(/^a=(msid|ssrc|ssrc-group):.*\r\n/gm, "")
    .replace(/^a=mid:.*/m, `a=mid:${mid}`)
    .replace(/^a=(sendonly|inactive)/m, ssrc ? "a=sendonly" : "a=inactive");
  if (payload_type) {
    const old = section.match(/^a=rtpmap:(\d+) opus/m)?.[1];
    section = section.replace(new RegExp(`^(m=audio \\S+ \\S+ |a=(?:rtpmap|fmtp|rtcp-fb):)${old}\\b`, "gm"), (_, start) => start + payload_type);
  }
  if (!ssrc) return section;
  section += `a=msid:${stream} ${ssrc}\r\n`;
  if (rtx_ssrc) section += `a=ssrc-group:FID ${ssrc} ${rtx_ssrc}\r\n`;
  return section + (rtx_ssrc ? [ssrc, rtx_ssrc] : [ssrc]).map((one) => `a=ssrc:${one} cname:${cname}\r\n`).join("");
}

/**
 * @param {NonNullable<Description["tracks"]>} tracks
 * @param {Line[]} lines
 */
function nextTracks(tracks, lines) {
  /** @type {Line[]} */
  const before = tracks.flatMap(({ member, id, encodings }) => encodings.map((encoding, rank) => ({ ...encoding, member, track: id, rank })));
  /** @type {typeof tracks} */
  const next = [];
  for (const { member, track: id, rank = 0, mid, ssrc, rtx_ssrc } of [...before.filter((old) => !lines.some((line) => line.mid === old.mid)), ...lines]) {
    if (!ssrc || !member || !id) continue;
    let track = next.find((other) => other.member === member && other.id === id);
    if (!track) next.push((track = { member, id, encodings: [] }));
    track.encodings[rank] = { mid, ssrc, ...(rtx_ssrc && { rtx_ssrc }) };
  }
  return next;
}
