// The cap by quality, against a model of an encoder.

import assert from "node:assert/strict";
import { test } from "node:test";
import { QualityCap } from "../sdk/devices/quality-cap.js";

const CEILING = 1_500_000;
/** The quantizer at a rate, for a picture that looks good at `needsBps`. @type {Record<string, (bps: number, needsBps: number) => number>} */
const QUANTIZERS = { "video/AV1": (bps, needsBps) => Math.max(40, 118 + 45 * Math.log2(needsBps / bps)), "video/VP8": (bps, needsBps) => (32 * needsBps) / bps };

/** @param {Parameters<QualityCap["observe"]>[1]} wanted */
function camera(wanted) {
  const [cap, encoded] = [new QualityCap(), { timestamp: 0, framesEncoded: 1, keyFramesEncoded: 1, qpSum: 0 }];
  const rate = () => Math.min(cap.bps, CEILING);
  /** Films for a time, and gives the rate at its end. @type {(needsBps: number, seconds?: number) => number} */
  const film = (needsBps, seconds = 30) => {
    for (let i = 0; i < 10 * seconds; i++) {
      encoded.timestamp += 100;
      encoded.framesEncoded += 3;
      encoded.qpSum += 3 * (QUANTIZERS[wanted.codec ?? ""]?.(rate(), needsBps) ?? 20) || 0;
      cap.observe(encoded, wanted);
    }
    return rate();
  };
  return { film, encoded };
}

for (const codec of Object.keys(QUANTIZERS)) {
  test(`in ${codec}, a camera gets the rate that its picture needs, between a floor and the ceiling`, () => {
    const { film } = camera({ codec });
    const [still, lively, wild] = [film(200e3), film(900e3), film(4e6)];
    assert.deepEqual([wild, still < 620e3 && still >= 500e3, lively > 750e3 && lively < 1e6], [1_320_000, true, true], `${[still, lively, wild]}`);
  });

  test(`in ${codec}, thrifty and half-sized tiles take less, and best takes all`, () => {
    const [best, balanced, thrifty, half] = /** @type {const} */ ([{ setting: "best" }, {}, { setting: "thrifty" }, { halfSize: true }])
      .map((wanted) => camera({ codec, ...wanted }).film(1e6));
    assert.deepEqual([best, thrifty < 0.9 * balanced, half < 0.9 * balanced], [CEILING, true, true], `${[balanced, thrifty, half]}`);
  });
}

test("a movement raises the rate within half a second, and a keyframe gets all of it", () => {
  const { film, encoded } = camera({ codec: "video/AV1" });
  const still = film(500e3);
  assert.ok(film(2e6, 0.5) > 1.3 * still);
  assert.ok(film(200e3) < 620e3);
  encoded.keyFramesEncoded++;
  assert.equal(film(200e3, 4), CEILING);
});

test("an encoder that reports no quantizer, or has an unknown codec, is not capped", () => {
  assert.deepEqual([camera({ codec: "video/AV1" }).film(NaN), camera({ codec: "video/H264" }).film(200e3)], [CEILING, CEILING]);
});
