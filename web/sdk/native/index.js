// The SDK for a program that has libwebrtc and no DOM: React Native with react-native-webrtc, or Node.js with @roamhq/wrtc.

import { LessonCore } from "../core.js";
import { LessonError } from "../errors.js";
import { runOn } from "../platform.js";
import { inflate } from "./inflate.js";
import { peerOver } from "./peer.js";
import { StreamSeat } from "./seat.js";

export { LessonError };

/** @typedef {import("../core.js").JoinOptions} JoinOptions */
/** @typedef {import("../core.js").LessonState} LessonState */
/** @typedef {import("../core.js").Quality} Quality */
/** @typedef {import("../messages/endpoint.js").LessonMessage} LessonMessage */
/** @typedef {import("../messages/endpoint.js").SendOptions} SendOptions */
/** @typedef {import("../protocol.js").Size} Size */
/** @typedef {{RTCPeerConnection: unknown, MediaStream: new (...given: any[]) => {getTracks: () => unknown[]}}} WebRTC a binding's exports */
/**
 * @template {WebRTC} Binding
 * @typedef {InstanceType<Binding["MediaStream"]>} StreamOf
 */
/**
 * @template {WebRTC} Binding
 * @typedef {ReturnType<StreamOf<Binding>["getTracks"]>[number]} MediaTrackOf
 */
/**
 * @template {WebRTC} [Binding=typeof globalThis]
 * @typedef {import("./seat.js").Person<StreamOf<Binding>, MediaTrackOf<Binding>>} Person
 */
/**
 * @template {WebRTC} [Binding=typeof globalThis]
 * @typedef {import("./seat.js").Track<StreamOf<Binding>, MediaTrackOf<Binding>>} Track
 */

/**
 * A lesson in an app, where each person comes with streams to show.
 * @template {WebRTC} [Binding=typeof globalThis]
 * @extends {LessonCore<StreamSeat<StreamOf<Binding>, MediaTrackOf<Binding>>, MediaTrackOf<Binding>>}
 */
export class Lesson extends LessonCore {
  /**
   * @param {object} [options]
   * @param {Binding} [options.webrtc] the binding, unless it has registered its globals
   * @param {boolean} [options.aesCM] asks for SRTP's older cipher, for a binding that lacks AES-GCM. It is the default for `@roamhq/wrtc`.
   */
  constructor({ webrtc, aesCM } = {}) {
    runOnBinding(webrtc ?? globalThis, aesCM);
    super(() => ({ Seat: StreamSeat }));
  }
}

/**
 * @param {any} webrtc
 * @param {boolean} [aesCM]
 */
function runOnBinding(webrtc, aesCM) {
  if (!webrtc.RTCPeerConnection || !webrtc.MediaStream) throw new LessonError("browser_unsupported", "there is no WebRTC here: give its binding as `webrtc`");
  if (!globalThis.WebSocket) throw new LessonError("browser_unsupported", "there is no WebSocket here: use Node.js 22, or start 20 with --experimental-websocket");
  // @roamhq/wrtc has no AES-GCM, and its `setParameters` always fails.
  const isNodeWebRTC = "nonstandard" in webrtc || "_send" in (webrtc.RTCDataChannel?.prototype ?? {});
  const Peer = peerOver(webrtc.RTCPeerConnection, !isNodeWebRTC);
  runOn({
    webrtc,
    connect: (configuration) => new Peer(configuration),
    mediaDevices: () => webrtc.mediaDevices ?? globalThis.navigator?.mediaDevices,
    native: { aesCM: aesCM ?? isNodeWebRTC, setsParameters: !isNodeWebRTC, keepsSinks: isNodeWebRTC, inflate },
  });
}
