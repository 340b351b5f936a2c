// Each runs in a page of Chromium before the SDK.

/** The device says that it encodes H.264 efficiently, as a tablet does. */
export function efficientH264() {
  const { encodingInfo } = MediaCapabilities.prototype;
  MediaCapabilities.prototype.encodingInfo = async function (wanted) {
    return { ...(await encodingInfo.call(this, wanted)), powerEfficient: Boolean(wanted.video?.contentType.includes("H264")) };
  };
}

/** It has no such codec, like Firefox without its plug-in. */
export function lackingH264() {
  for (const end of [RTCRtpSender, RTCRtpReceiver]) {
    const { getCapabilities } = end;
    end.getCapabilities = (kind) => {
      const all = getCapabilities(kind);
      return all && { ...all, codecs: all.codecs.filter(({ mimeType }) => mimeType !== "video/H264") };
    };
  }
}
