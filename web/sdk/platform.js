// What the core takes from the place where it runs: a page, React Native or Node.js. A program is in only one of them.

/**
 * @typedef {object} Platform
 * @property {{MediaStream: typeof MediaStream, RTCRtpSender?: typeof RTCRtpSender, RTCRtpReceiver?: typeof RTCRtpReceiver}} webrtc
 * @property {(configuration?: RTCConfiguration) => RTCPeerConnection & {wantCopies?: (wanted: boolean) => boolean}} connect
 * @property {() => MediaDevices | undefined} mediaDevices
 * @property {PageParts} [page] only a page has these
 * @property {NativeTraits} [native] only libwebrtc with no browser around it has these
 */
/**
 * @typedef {object} PageParts
 * @property {() => boolean} isComputer
 * @property {() => {track: MediaStreamTrack, stop: () => void}} blank
 * @property {(track: MediaStreamTrack, onFrame: () => void) => boolean} hasFrame
 * @property {(track: MediaStreamTrack, enough: number) => Promise<number | undefined>} peakOf
 * @property {(track: MediaStreamTrack, signal: AbortSignal, onLook: (changed: boolean) => void) => void} watchPicture
 * @property {(receiver: RTCRtpReceiver) => void} timeArrivals
 */
/**
 * @typedef {object} NativeTraits
 * @property {boolean} aesCM it may lack AES-GCM
 * @property {boolean} setsParameters a sender's size and rate can be changed
 * @property {boolean} keepsSinks a program's sink hangs on a receiver, and gets whoever that carries next
 * @property {(bytes: Uint8Array) => Uint8Array} inflate
 */

/** @type {Platform} */
const STANDARD = {
  webrtc: globalThis,
  connect: (configuration) => new RTCPeerConnection(configuration),
  mediaDevices: () => navigator.mediaDevices,
};

export let platform = STANDARD;

/** @param {Partial<Platform>} differences */
export function runOn(differences) {
  platform = { ...STANDARD, ...differences };
}
