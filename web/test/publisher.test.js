// What the senders are given, with the browser's senders played by the test.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SOUNDS } from "../sdk/devices/copies.js";
import { Demand } from "../sdk/devices/demand.js";
import { NO_DEVICES, Publisher, VIDEO_BPS } from "../sdk/devices/publisher.js";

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

/**
 * A 720p camera's sender, and a way to tell its publisher of the links.
 * @param {string} mimeType
 */
async function cameraIn(mimeType) {
  /** @type {{encodings: RTCRtpEncodingParameters[], codecs: object[], degradationPreference?: string}} */
  const parameters = { encodings: [{}], codecs: [{ mimeType }] };
  const sender = { replaceTrack() {}, getParameters: () => parameters, setParameters() {} };
  const camera = /** @type {any} */ ({ getSettings: () => ({ width: 1280, height: 720, frameRate: 30 }) });
  const publisher = new Publisher();
  publisher.accept([{ source: "camera", encodings: [{ mid: "0" }] }], () => /** @type {any} */ ({ sender }));
  await publisher.answered();
  let timestamp = 0;
  /** @param {{seconds?: number, framesPerSecond?: number, targetBitrate?: number, uplinkBps?: number, heavyLoss?: boolean, quantizer?: number, stats?: object}} state */
  return async ({ seconds = 1, framesPerSecond = 30, targetBitrate, uplinkBps = Infinity, heavyLoss, quantizer = 0, stats }) => {
    for (const end = timestamp + 1000 * seconds; timestamp < end; timestamp += 250) {
      const framesEncoded = (framesPerSecond * timestamp) / 1000;
      publisher.observe([{ mid: "0", bytesSent: 1, timestamp, framesPerSecond, targetBitrate, framesEncoded, qpSum: quantizer * framesEncoded, ...stats }]);
      await publisher.send({ devices: { ...NO_DEVICES, camera }, demand: new Demand(), sound: SOUNDS.plain, cameraBps: Infinity, uplinkBps, heavyLoss });
    }
    return { bps: parameters.encodings[0].maxBitrate, keepsLines: parameters.degradationPreference === "maintain-resolution" };
  };
}

test("heavy loss lowers the rate of a camera in AV1 while it lasts, and not of one in VP8", async () => {
  const [av1, vp8] = [await cameraIn("video/AV1"), await cameraIn("video/VP8")];
  const rates = [await av1({}), await av1({ heavyLoss: true }), await av1({}), await vp8({ heavyLoss: true })].map(({ bps }) => bps);
  assert.deepEqual(rates, [VIDEO_BPS, 1_000_000, VIDEO_BPS, VIDEO_BPS]);
});

test("a camera in AV1 keeps its lines through a keyframe, but not at the lasting cost of frames", async () => {
  const [camera, uplinkBps] = [await cameraIn("video/AV1"), 750_000];
  assert.equal((await (await cameraIn("video/VP8"))({ uplinkBps })).keepsLines, false, "in VP8");
  assert.equal((await camera({ framesPerSecond: 10 })).keepsLines, true, "on an ample uplink, which may shrink");
  assert.equal((await camera({ heavyLoss: true })).keepsLines, true, "under heavy loss");
  for (let keyframes = 0; keyframes < 5; keyframes++) {
    await camera({ uplinkBps, seconds: 3, framesPerSecond: 10 });
    assert.equal((await camera({ uplinkBps, seconds: 60 })).keepsLines, true);
  }
  assert.equal((await camera({ uplinkBps, seconds: 12, framesPerSecond: 15 })).keepsLines, false);
  assert.equal((await camera({ uplinkBps, seconds: 600 })).keepsLines, false, "it must not try again and again");
  const starved = await cameraIn("video/AV1");
  assert.equal((await starved({ targetBitrate: 170_000, framesPerSecond: 22, seconds: 600 })).keepsLines, true, "at a low rate");
  assert.equal((await starved({ targetBitrate: 90_000, framesPerSecond: 10, seconds: 15 })).keepsLines, false, "at one that is too low");
});

test("a picture that has shrunk is not capped, unless the browser says that its CPU is the cause", async () => {
  /** @type {(frameWidth: number, frameHeight: number, qualityLimitationReason?: string) => Promise<unknown>} */
  const rate = async (frameWidth, frameHeight, qualityLimitationReason) =>
    (await (await cameraIn("video/VP8"))({ seconds: 20, quantizer: 10, stats: { frameWidth, frameHeight, qualityLimitationReason } })).bps;
  assert.deepEqual([await rate(1280, 720, "none"), await rate(960, 540, "cpu"), await rate(960, 540, "bandwidth")], [600_000, 600_000, VIDEO_BPS]);
  assert.deepEqual([await rate(1280, 720), await rate(960, 540), await rate(540, 960)], [600_000, VIDEO_BPS, VIDEO_BPS], "Firefox gives no cause");
});

test("a mere cover in AV1 is thinner while the large encoding is held low", async () => {
  /** @type {(mimeType: string, steps: [number, boolean][]) => Promise<unknown[]>} */
  async function smallRates(mimeType, steps) {
    /** @type {RTCRtpEncodingParameters[]} */
    const encodings = [{}, {}];
    const senders = encodings.map((encoding) => ({ replaceTrack() {}, getParameters: () => ({ encodings: [encoding], codecs: [{ mimeType }] }), setParameters() {} }));
    const [publisher, demand] = [new Publisher(), new Demand()];
    publisher.accept([{ source: "camera", encodings: [{ mid: "0" }, { mid: "1" }] }], (mid) => /** @type {never} */ ({ sender: senders[Number(mid)] }));
    await publisher.answered();
    /** @type {any} */
    const camera = { getSettings: () => ({ frameRate: 30 }), clone: () => camera, stop() {} };
    const send = () => publisher.send({ devices: { ...NO_DEVICES, camera }, demand, sound: SOUNDS.plain, cameraBps: Infinity, uplinkBps: Infinity });
    const rates = [];
    await send();
    for (const [targetBitrate, cover_only] of steps) {
      demand.tell([{ source: "camera" }, { source: "camera", encoding: 1, cover_only }]);
      publisher.observe([{ mid: "0", bytesSent: 1, timestamp: 0, framesPerSecond: 30, targetBitrate }]);
      await send();
      rates.push(encodings[1].maxBitrate);
    }
    return rates;
  }
  const av1 = await smallRates("video/AV1", [[500e3, true], [250e3, true], [250e3, false], [500e3, true], [700e3, true]]);
  assert.deepEqual(av1, [100e3, 45e3, 100e3, 45e3, 100e3]);
  assert.deepEqual(await smallRates("video/VP8", [[250e3, true]]), [100e3]);
});

test("a browser that is not Firefox is given no blank track, and a number that lifts a cover's frame rate", async (t) => {
  Object.assign(globalThis, { document: {} });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  /** @type {RTCRtpEncodingParameters} */
  const small = {};
  const senders = [new FakeSender(), Object.assign(new FakeSender(), { getParameters: () => ({ encodings: [small] }) })];
  const [publisher, demand] = [new Publisher(), new Demand()];
  publisher.accept([{ source: "camera", encodings: [{ mid: "0" }, { mid: "1" }] }], (mid) => /** @type {never} */ ({ sender: senders[Number(mid)] }));
  /** @type {any} */
  const camera = { getSettings: () => ({}), clone: () => camera, stop() {} };
  /** @type {(camera: any, cover_only: boolean) => Promise<number | undefined>} */
  async function frameRate(camera, cover_only) {
    demand.tell([{ source: "camera", encoding: 1, cover_only }]);
    await publisher.send({ devices: { ...NO_DEVICES, camera }, demand, sound: SOUNDS.plain, cameraBps: Infinity, uplinkBps: Infinity });
    return small.maxFramerate;
  }
  assert.deepEqual([await frameRate(camera, true), await frameRate(camera, false)], [15, 60]);
  await frameRate(null, false);
  assert.deepEqual(senders.map(({ track }) => track), [null, null]);
});
