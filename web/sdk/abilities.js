// What this browser can do. The rest of the SDK goes by these, and never by a browser's name. See journal/browser-abilities.md.

import { platform } from "./platform.js";

/** Each asking waits for another thread. @type {WeakMap<object, string[]>} */
const codecs = new WeakMap();

/**
 * @param {"RTCRtpReceiver" | "RTCRtpSender"} name
 * @param {string} type a MIME type
 */
function hasCodec(name, type) {
  const end = platform.webrtc[name];
  if (!end?.getCapabilities) return false;
  if (!codecs.has(end)) codecs.set(end, ["audio", "video"].flatMap((kind) => end.getCapabilities(kind)?.codecs.map(({ mimeType }) => mimeType) ?? []));
  return Boolean(codecs.get(end)?.includes(type));
}

/** A page can read a track's frames and write them to another. A polyfill, which is no kind of track, does not count. */
export const PROCESSES_TRACKS = "getSettings" in (Reflect.get(globalThis, "MediaStreamTrackGenerator")?.prototype ?? {});
/** It decodes redundant audio (RFC 2198) by itself. */
export const playsRED = () => hasCodec("RTCRtpReceiver", "audio/red");
/**
 * Its ICE, SDP and senders are libwebrtc's, as in Blink and WebKit. Gecko's differ in ways that no API shows,
 * and that only a call of several seconds would, so this one test is of the engine.
 */
export const USES_LIBWEBRTC_SESSIONS = !("mozInnerScreenX" in globalThis);
/**
 * Older libwebrtc stops its regular reports once it accepts requests for them, so the relay would see no loss.
 * Chromium 110 does and 123 does not. No API shows that, so this tests for one that came in 124.
 */
const keepsReporting = () => "jitterBufferTarget" in (platform.webrtc.RTCRtpReceiver?.prototype ?? {});

/**
 * The abilities as the relay names them.
 * @param {boolean} transforms whether the worker runs
 */
export function features(transforms) {
  const [{ page, native }, sendsAV1, red] = [platform, hasCodec("RTCRtpSender", "video/AV1"), playsRED()];
  const able = {
    adaptive: true, says_all: true, messages: true, denials: true, more_sources: true, aes_cm: native?.aesCM, playout_delay: native, fresh_lines: native?.keepsSinks,
    red, copies: transforms || (native && red), strips_red: transforms && !red, reports: USES_LIBWEBRTC_SESSIONS && keepsReporting(),
    av1: hasCodec("RTCRtpReceiver", "video/AV1"),
    // A camera keeps its encoder busy all the time, and AV1's has been measured only on a computer. See journal/av1-cameras.md.
    av1_camera: sendsAV1 && page?.isComputer(),
    av1_screen: sendsAV1 && !native && USES_LIBWEBRTC_SESSIONS, // Gecko obeys the level in the offer, and would shrink a large screen's text
  };
  return Object.entries(able).flatMap(([name, yes]) => (yes ? name : [])).join();
}
