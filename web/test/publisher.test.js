// What the senders are given, with the browser's senders played by the test.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SOUNDS } from "../sdk/copies.js";
import { Demand } from "../sdk/demand.js";
import { NO_DEVICES, Publisher, VIDEO_BPS } from "../sdk/publisher.js";

/**
 * The lines at which a new connection sends a 720p camera, as its uplink's estimate changes.
 * @param {number[]} estimates
 */
async function linesSent(...estimates) {
  const encoding = { scaleResolutionDownBy: 1 };
  const sender = { replaceTrack() {}, getParameters: () => ({ encodings: [encoding] }), setParameters() {} };
  const camera = /** @type {any} */ ({ getSettings: () => ({ width: 1280, height: 720 }) });
  const publisher = new Publisher();
  publisher.accept([{ source: "camera", encodings: [{ mid: "0" }] }], () => /** @type {any} */ ({ sender }));
  const lines = [];
  for (const uplinkBps of estimates) {
    await publisher.send({ devices: { ...NO_DEVICES, camera }, demand: new Demand(), sound: SOUNDS.plain, cameraBps: VIDEO_BPS, uplinkBps });
    lines.push(720 / encoding.scaleResolutionDownBy);
  }
  return lines;
}

test("a connection that starts on a thin uplink sends fewer lines, until that has grown", async () => {
  assert.deepEqual(await linesSent(450_000, 800_000, 1_200_000, 450_000), [360, 360, 720, 720]);
});

test("one whose uplink turns out thin is left to the browser's own scaling", async () => {
  assert.deepEqual(await linesSent(Infinity, 450_000), [720, 720]);
});

/** Like a browser's, it has its new track only a task later. */
class FakeSender {
  /** @type {object | null} */
  track = null;

  /** @param {object | null} track */
  async replaceTrack(track) {
    await new Promise(setImmediate);
    this.track = track;
  }

  getParameters() {
    return { encodings: [{}], codecs: [] };
  }

  async setParameters() {}
}

for (const source of /** @type {const} */ (["camera", "screen"])) {
  test(`the later of two quick switches of a ${source} is the one that holds`, async () => {
    const [publisher, sender, track] = [new Publisher(), new FakeSender(), { getSettings: () => ({}) }];
    publisher.accept([{ source, encodings: [{ mid: "0" }] }], () => /** @type {never} */ ({ sender }));
    const send = (/** @type {object | null} */ track) =>
      publisher.send({ devices: { ...NO_DEVICES, [source]: track }, demand: new Demand(), sound: SOUNDS.plain, cameraBps: Infinity, uplinkBps: Infinity });
    await Promise.all([send(track), send(null)]);
    assert.equal(sender.track, null);
    await send(track);
    await Promise.all([send(null), send(track)]);
    assert.equal(sender.track, track);
  });
}
