// A microphone under a track that the page makes from it, with devices that the test plays.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Device } from "../sdk/devices/devices.js";

class Track extends EventTarget {
  kind = "audio";
  readyState = "live";
  getSettings = () => ({});
  stop = () => void (this.readyState = "ended");
}

Object.defineProperty(globalThis, "navigator", { value: { mediaDevices: { getUserMedia: async () => ({ getTracks: () => [new Track()] }) } } });

test("an unmute sends no track whose microphone has closed", async () => {
  const [device, filtered] = [new Device("microphone", () => {}), /** @type {any} */ (new Track())];
  await device.set(true);
  const bare = device.track;
  await device.set(filtered);
  device.forbid();
  assert.equal(device.track, null);
  await device.set(true);
  assert.ok(device.track === filtered && bare?.readyState === "live");

  bare.stop();
  bare.dispatchEvent(new Event("ended"));
  await device.set(true);
  const next = /** @type {any} */ (device.track);
  device.forbid();
  assert.ok(next !== filtered && next.readyState === "ended");
});
