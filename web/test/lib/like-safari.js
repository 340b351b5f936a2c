/**
 * Runs in a page of Chromium before the SDK, and takes away what Safari 27 lacks by MDN's compatibility data, and AV1,
 * which Safari has only with a decoder in hardware. It is a stand-in: the engine is still Chromium's.
 */
export function likeSafari() {
  /** @type {[object, ...string[]][]} */
  const lacking = [
    [window, "MediaStreamTrackProcessor", "MediaStreamTrackGenerator", "chrome"],
    [Navigator.prototype, "userAgentData", "connection"],
    [VideoFrame.prototype, "metadata", "rotation", "flip"],
    [MediaStreamTrack.prototype, "stats"],
    [RTCRtpSender.prototype, "createEncodedStreams"],
    [RTCRtpReceiver.prototype, "createEncodedStreams", "playoutDelayHint"],
    [RTCRtpTransceiver.prototype, "getHeaderExtensionsToNegotiate", "getNegotiatedHeaderExtensions", "setHeaderExtensionsToNegotiate"],
  ];
  for (const [owner, ...names] of lacking) for (const name of names) Reflect.deleteProperty(owner, name);
  Object.defineProperty(navigator, "userAgent", { value: "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/27.0 Safari/605.1.15" });
  for (const end of [RTCRtpSender, RTCRtpReceiver]) {
    const { getCapabilities } = end;
    end.getCapabilities = (kind) => {
      const all = getCapabilities(kind);
      return all && { ...all, codecs: all.codecs.filter(({ mimeType }) => mimeType !== "video/AV1") };
    };
  }
  const { getSynchronizationSources } = RTCRtpReceiver.prototype;
  RTCRtpReceiver.prototype.getSynchronizationSources = function () {
    return getSynchronizationSources.call(this).map(({ source, timestamp, rtpTimestamp, audioLevel }) => ({ source, timestamp, rtpTimestamp, audioLevel }));
  };
}
