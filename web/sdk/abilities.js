// What this browser can do. The rest of the SDK goes by these, and never by a browser's name. See journal/browser-abilities.md.

/**
 * @param {typeof RTCRtpReceiver | typeof RTCRtpSender | undefined} end
 * @param {string} type a MIME type
 */
const hasCodec = (end, type) => Boolean(end?.getCapabilities(type.split("/")[0])?.codecs.some(({ mimeType }) => mimeType === type));

/** A page can read a track's frames and write them to another. A polyfill, which is no kind of track, does not count. */
export const PROCESSES_TRACKS = "getSettings" in (Reflect.get(globalThis, "MediaStreamTrackGenerator")?.prototype ?? {});
/** It decodes redundant audio (RFC 2198) by itself. */
export const PLAYS_RED = hasCodec(globalThis.RTCRtpReceiver, "audio/red");
/**
 * Its ICE, SDP and senders are libwebrtc's, as in Blink and WebKit. Gecko's differ in ways that no API shows,
 * and that only a call of several seconds would, so this one test is of the engine.
 */
export const USES_LIBWEBRTC_SESSIONS = !("mozInnerScreenX" in globalThis);
/**
 * Older libwebrtc stops its regular reports once it accepts requests for them, so the relay would see no loss.
 * Chromium 110 does and 123 does not. No API shows that, so this tests for one that came in 124.
 */
const KEEPS_REPORTING = "jitterBufferTarget" in (globalThis.RTCRtpReceiver?.prototype ?? {});

const LEAST_CORES_FOR_AV1 = 4;

/**
 * The abilities as the relay names them.
 * @param {boolean} transforms whether the worker runs
 */
export function features(transforms) {
  const sendsAV1 = hasCodec(globalThis.RTCRtpSender, "video/AV1");
  // A camera keeps its encoder busy all the time, and AV1's has been measured only on a computer. See journal/av1-cameras.md.
  const isComputer = () => !matchMedia("(pointer: coarse)").matches && navigator.hardwareConcurrency >= LEAST_CORES_FOR_AV1;
  const able = {
    adaptive: true, says_all: true, messages: true, denials: true, red: PLAYS_RED, copies: transforms, strips_red: transforms && !PLAYS_RED, reports: USES_LIBWEBRTC_SESSIONS && KEEPS_REPORTING,
    av1: hasCodec(globalThis.RTCRtpReceiver, "video/AV1"), av1_camera: sendsAV1 && isComputer(),
    av1_screen: sendsAV1 && USES_LIBWEBRTC_SESSIONS, // Gecko obeys the level in the offer, and would shrink a large screen's text
  };
  return Object.entries(able).flatMap(([name, yes]) => (yes ? name : [])).join();
}
