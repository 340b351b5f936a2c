// The check before a lesson, and its words for a student.

import { baseURL, isToken } from "../protocol.js";
import { checkDevice } from "./devices.js";
import { askRelay, checkMedia } from "./network.js";

/** @import { Source } from "../devices/devices.js" */

/**
 * @typedef {object} CheckOptions
 * @property {string | string[]} url as for `join`
 * @property {string} token
 * @property {Source} [microphone] the default unless you give an id or a track. `false` skips it.
 * @property {Source} [camera]
 */
/** @typedef {{code: string, message: string, blocking: boolean}} Problem `message` is for the student. One that is not `blocking` is advice. */
/**
 * @typedef {object} CheckResult
 * @property {boolean} ok no problem is blocking
 * @property {Problem[]} problems
 * @property {"udp" | "turn"} [transport] how the media would travel
 * @property {Date} [opens] if the room has yet to
 */

const ASK = "Ask whoever runs it to let this site through, or try another network.";

/** @type {Record<string, string>} a device's code has $ in place of its name */
const MESSAGES = {
  browser_unsupported: "This browser can't make video calls. Use a recent Chrome, Edge or Firefox.",
  bad_token: "This link doesn't work. It may be incomplete or too old, so ask your tutor for a new one.",
  no_room: "This lesson doesn't exist any more. Ask your tutor for a new link.",
  removed: "You are no longer in this lesson. If that seems wrong, ask your tutor for a new link.",
  closed: "This lesson has ended.",
  unavailable: "The classroom isn't ready. Your connection reaches it, so try again in a minute.",
  no_connection: "We can't reach the classroom. Check your internet connection, and that you have the whole link.",
  local_network_denied: "Your browser keeps this site from your local network. Allow that in the site's settings.",
  websocket_blocked: `This network blocks WebSockets, which a lesson needs. ${ASK}`,
  udp_blocked: `This network blocks UDP, which carries sound and video. ${ASK}`,
  media_blocked: `This network blocks both ways for sound and video, UDP and TURN. ${ASK}`,
  turn_only: "This network blocks UDP, so sound and video take a slower way. The lesson will work, but may lag.",
  weak_connection: "Your connection is slow or unsteady, so the picture may be poor. Move closer to your Wi-Fi, or use a cable.",
  $_denied: "This site may not use your $. Allow it next to the address bar, and in your system's settings.",
  $_missing: "We can't find a $. Plug one in.",
  $_busy: "Your $ didn't start. Close other apps that use it.",
  $_unsupported: "This browser can't use the $ on this page.",
  $_forbidden: "Your $ is locked in this lesson. Your tutor can unlock it.",
  camera_dark: "Your camera shows only black. Check that nothing covers it, and that the room has light.",
  camera_blank: "Your camera gives no picture. Check that it is switched on.",
  microphone_blank: "We heard nothing from your microphone. Check that it isn't muted, and say something while you try again.",
};
const ADVICE = ["turn_only", "weak_connection", "microphone_blank", "camera_dark", "microphone_forbidden", "camera_forbidden"];

/**
 * @param {CheckOptions} options
 * @returns {Promise<CheckResult>}
 */
export async function check({ url, token, microphone, camera }) {
  const urls = [url].flat().map(baseURL);
  if (urls.length === 0) throw new TypeError("url names no node");
  if (!globalThis.RTCPeerConnection) return resultOf(["browser_unsupported"]);
  if (!isToken(token)) return resultOf(["bad_token"]);
  const done = new AbortController();
  try {
    const reply = await askRelay(urls, token, done.signal);
    /** @type {(kind: "microphone" | "camera", source?: Source) => Promise<string[]>} */
    const device = async (kind, source = reply.check?.role !== "observer") =>
      source !== false && source !== null && reply.check?.denied?.includes(kind) ? [`${kind}_forbidden`] : checkDevice(kind, source);
    const [{ transport, codes }, ...devices] = await Promise.all([checkMedia(reply, urls, token, done.signal), device("microphone", microphone), device("camera", camera)]);
    const opens = reply.error?.code === "not_open" ? new Date(reply.error.at ?? 0) : undefined;
    return { ...resultOf([...(reply.error && !opens ? [reply.error.code] : []), ...codes, ...devices.flat()]), transport, opens };
  } finally {
    done.abort();
  }
}

/** @param {string[]} codes */
function resultOf(codes) {
  const problems = codes.map((code) => {
    const [device] = code.split("_");
    const message = MESSAGES[code] ?? MESSAGES[code.replace(device, "$")]?.replace("$", device) ?? `Something went wrong. (${code})`;
    return { code, message, blocking: !ADVICE.includes(code) };
  });
  return { ok: !problems.some(({ blocking }) => blocking), problems };
}
