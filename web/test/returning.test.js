import assert from "node:assert/strict";
import { test } from "node:test";
import { Encodings } from "../sdk/rendering/encodings.js";

test("a screen that was off has no buffer until its first frame is back", (t) => {
  let [now, rtpTimestamp] = [0, 1];
  t.mock.method(performance, "now", () => now);
  const receiver = /** @type {any} */ ({ track: { kind: "video" }, jitterBufferTarget: null, getSynchronizationSources: () => [{ rtpTimestamp }] });
  const encodings = new Encodings("screen");
  /** @type {(size: "large" | "off") => number | null} after three seconds */
  function bufferAt(size) {
    for (const until = now + 3000; now < until; now += 100) encodings.update([receiver], size, { loss: 0.15 }, () => true);
    return receiver.jitterBufferTarget;
  }
  assert.deepEqual([bufferAt("large"), bufferAt("off"), bufferAt("large")], [400, null, null]);
  rtpTimestamp++;
  assert.equal(bufferAt("large"), 400);
});
