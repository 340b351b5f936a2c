/**
 * Runs in a page of Chromium before the SDK. It takes away what react-native-webrtc 155, React Native 0.86 and Hermes lack, and adds
 * their quirks, as read in their source. It is a stand-in: the engine is still Chromium's.
 */
export function likeReactNative() {
  /** @type {[object, ...string[]][]} */
  const lacking = [
    [window, "matchMedia", "RTCRtpScriptTransform", "MediaStreamTrackProcessor", "MediaStreamTrackGenerator", "CustomEvent", "FinalizationRegistry",
      "MessageChannel", "Worker", "TextDecoder", "CompressionStream", "DecompressionStream", "ReadableStream", "crypto", "reportError", "AudioContext",
      "ResizeObserver", "IntersectionObserver", "OffscreenCanvas", "VideoFrame", "structuredClone"],
    [Navigator.prototype, "permissions", "sendBeacon", "hardwareConcurrency", "maxTouchPoints", "connection"],
    [AbortSignal, "timeout", "any"],
    [AbortSignal.prototype, "throwIfAborted", "reason"],
    [Array.prototype, "toReversed", "toSorted"],
    [RTCPeerConnection.prototype, "getConfiguration"],
    [RTCRtpSender.prototype, "transform"],
    [RTCRtpReceiver.prototype, "getSynchronizationSources", "getContributingSources", "jitterBufferTarget", "playoutDelayHint", "transform"],
    [MediaStreamTrack.prototype, "contentHint"],
  ];
  for (const [owner, ...names] of lacking) for (const name of names) Reflect.deleteProperty(owner, name);
  MediaStreamTrack.prototype.clone = MediaStream.prototype.clone = () => {
    throw new Error("Not implemented.");
  };
  const released = new WeakSet();
  Object.assign(MediaStreamTrack.prototype, { release() { released.add(this); } });
  Object.assign(MediaStream.prototype, {
    /** On Android this ends the app. @this {MediaStream} */
    release() {
      if (this.getTracks().some((track) => released.has(track))) setTimeout(() => { throw new Error("MediaStreamTrack has been disposed."); });
    },
  });
  for (const name of /** @type {const} */ (["getUserMedia", "getDisplayMedia"])) {
    const open = navigator.mediaDevices[name].bind(navigator.mediaDevices);
    // What it rejects with is no Error, and has the reason as its message.
    navigator.mediaDevices[name] = (wish) => open(wish).catch(({ name: reason }) => Promise.reject({ name: "DOMException", message: reason === "NotFoundError" ? "AbortError" : reason }));
  }
  const { setParameters } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.setParameters = async function (parameters) {
    if ("degradationPreference" in parameters && !parameters.degradationPreference) throw new TypeError("Cannot read property 'toUpperCase' of undefined");
    for (const encoding of parameters.encodings) Reflect.deleteProperty(encoding, "scaleResolutionDownTo");
    return setParameters.call(this, parameters);
  };
  window.URL = class extends URL {
    get origin() {
      return this.protocol.startsWith("http") ? super.origin : "";
    }
  };
  window.URLSearchParams = class extends URLSearchParams {
    /** @param {any} given */
    constructor(given) {
      super(given?.append ? "" : given);
    }
  };
}
