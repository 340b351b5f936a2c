// A worker that records how loud each track is, so that what is heard can be matched in time with what was said.

/** @type {Record<string, import("../record.js").Level[]>} */
const levels = {};

/**
 * @param {AsyncIterable<AudioData>} sound
 * @param {string} name
 */
async function measure(sound, name) {
  levels[name] ??= []; // A reconnect announces the track again.
  for await (const chunk of sound) {
    const at = Math.round(performance.timeOrigin + performance.now());
    const samples = new Float32Array(chunk.numberOfFrames);
    chunk.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    chunk.close();
    levels[name].push([at, Math.round(1000 * Math.sqrt(samples.reduce((sum, x) => sum + x * x, 0) / samples.length))]);
  }
}

onmessage = ({ data }) => (data.sound ? measure(data.sound, data.name) : postMessage(levels));

export {};
