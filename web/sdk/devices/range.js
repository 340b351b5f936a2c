// Chromium encodes a canvas in full range, and says so only in a header extension. Firefox and recordings ignore
// that, and would turn pale greys white. See journal/bugs/board-loses-light-greys.md.

/** What a decoder assumes of a picture that says nothing. Chromium picks its matrix by the primaries. */
const VIDEO_RANGE = /** @type {const} */ ({ primaries: "smpte170m", matrix: "smpte170m", fullRange: false });

/**
 * Gives a frame that the encoder converts as it does a camera's. Only a copy can have another colour space.
 * @param {VideoFrame} frame which is closed, unless it is the one that is given back
 */
export async function inVideoRange(frame) {
  const { format, visibleRect, displayWidth, displayHeight, timestamp, colorSpace } = frame;
  if (!format || !visibleRect || colorSpace.matrix !== "rgb") return frame;
  try {
    const data = new ArrayBuffer(frame.allocationSize());
    const init = {
      format, layout: await frame.copyTo(data), codedWidth: visibleRect.width, codedHeight: visibleRect.height, displayWidth, displayHeight,
      timestamp, colorSpace: { ...colorSpace.toJSON(), ...VIDEO_RANGE }, transfer: [data],
    };
    const copy = new VideoFrame(data, init);
    frame.close();
    return copy;
  } catch {
    return frame; // a picture with harder tones is better than none
  }
}
