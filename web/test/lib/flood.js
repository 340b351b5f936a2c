import assert from "node:assert/strict";
import { sleep } from "./support.js";

/** @import { Tab } from "./tab.js" */

/** Twice what a camera may send. An encoder that had got used to a frame a second sent over 5 Mbit/s. */
const FLOOD_BPS = 3_000_000;

/** Runs in a page. Gives it `grainyCamera`, a green track that is costly to encode. */
export function lendGrainyCamera() {
  const newPen = (width = 640, height = 360) => /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width, height }).getContext("2d"));
  const [pen, grain] = [newPen(), newPen(740, 460)];
  const pixels = new Uint8ClampedArray(4 * 740 * 460).map((_, i) => [0, 192 + 64 * Math.random(), 0, 255][i % 4]);
  grain.putImageData(new ImageData(pixels, 740), 0, 0);
  const draw = () => pen.drawImage(grain.canvas, -Math.floor(100 * Math.random()), -Math.floor(100 * Math.random()));
  draw();
  setInterval(draw, 50);
  Object.assign(window, { grainyCamera: pen.canvas.captureStream().getTracks()[0] });
}

/**
 * Checks the rate of a tab's video over the next second and a half, and returns it.
 * @param {Tab} tab
 * @param {string} when
 */
export async function sendsNoFlood(tab, when) {
  const read = async () => (await tab.stats("outbound-rtp", "video")).reduce((sum, { bytesSent = 0 }) => sum + bytesSent, 0);
  const [began, before] = [Date.now(), await read()];
  await sleep(1500);
  const bps = Math.round((8000 * ((await read()) - before)) / (Date.now() - began));
  assert.ok(bps > 0 && bps < FLOOD_BPS, `${when}, Firefox sends ${bps} bit/s`);
  return bps;
}
