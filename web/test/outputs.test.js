// A headset that comes and goes, with the browser played by the test as Chromium 156 behaves.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Device } from "../sdk/devices/devices.js";
import { Player } from "../sdk/rendering/player.js";

/** @type {{kind: string, deviceId: string}[]} */
let listed = [];
const has = (/** @type {string} */ id) => listed.some(({ deviceId }) => !id || deviceId === id);
const mediaDevices = Object.assign(new EventTarget(), {
  enumerateDevices: async () => listed,
  /** @param {Record<string, {deviceId?: {exact: string}}>} constraints */
  async getUserMedia({ audio, video }) {
    const deviceId = (audio ?? video).deviceId?.exact ?? listed[0]?.deviceId;
    if (!has(deviceId)) throw new DOMException("", "NotFoundError");
    const track = Object.assign(new EventTarget(), { readyState: "live", label: deviceId, getSettings: () => ({ deviceId }), stop: () => (track.readyState = "ended") });
    return { getTracks: () => [track] };
  },
});

class FakeAudio extends EventTarget {
  sinkId = "";
  /** @type {object | null} */
  error = null;
  /** @type {object | null} */
  #stream = null;

  get srcObject() {
    return this.#stream;
  }

  set srcObject(stream) {
    [this.#stream, this.error] = [stream, stream && !has(this.sinkId) ? { code: 3 } : null];
  }

  /** @param {string} id */
  async setSinkId(id) {
    if (this.error) throw new DOMException("", "AbortError");
    this.sinkId = id;
  }

  async play() {}
}

Object.defineProperty(globalThis, "navigator", { value: { mediaDevices } });
Object.assign(globalThis, { document: { createElement: () => new FakeAudio() }, MediaStream: class {} });

/**
 * Returns a function that changes the list of devices, and lets two seconds pass.
 * @param {import("node:test").TestContext} t
 * @param {string} kind
 */
function plugs(t, kind) {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  return async (/** @type {string[]} */ ids, meanwhile = () => {}) => {
    listed = ids.map((deviceId) => ({ kind, deviceId }));
    meanwhile();
    mediaDevices.dispatchEvent(new Event("devicechange"));
    for (let i = 0; i < 4; i++) await settle(t.mock.timers.tick(500));
  };
}

test("a voice plays whenever there is an output, and on the chosen one whenever that is there", async (t) => {
  const [plug, player] = [plugs(t, "audiooutput"), new Player("audio")];
  const element = /** @type {FakeAudio} */ (/** @type {unknown} */ (player.element));
  const move = () => player.set(/** @type {MediaStreamTrack} */ ({ kind: "audio" }));
  const heardOn = () => (element.error || !element.srcObject ? "nothing" : element.sinkId || "the default");
  await plug(["headset"], move);
  await plug([], () => (element.error = { code: 3 }));
  assert.deepEqual([heardOn(), player.fault], ["nothing", "sound_failed"]);
  await plug(["headset", "speakers"]);
  assert.deepEqual([heardOn(), player.fault], ["the default", undefined]);
  await element.setSinkId("headset");
  await plug(["speakers"], move);
  assert.equal(heardOn(), "the default");
  await plug(["headset", "speakers"]);
  assert.equal(heardOn(), "headset");
  player.set(null);
});

test("a device that drops out comes back, unless it was switched off or only another camera is there", async (t) => {
  /** @type {["microphone" | "camera", string[][], string | undefined, ((device: Device) => void)?][]} */
  const cases = [
    ["microphone", [["laptop"]], "laptop"], ["microphone", [[], ["usb"]], "usb"], ["camera", [["laptop"], ["laptop", "usb"]], "usb"],
    ["camera", [["laptop"]], undefined], ["microphone", [["usb"]], undefined],
    ["microphone", [[], ["usb"]], undefined, (device) => device.set(false)], ["microphone", [[], ["usb"]], undefined, (device) => device.forbid()],
  ];
  for (const [kind, [after, ...later], label, meanwhile] of cases) {
    t.mock.timers.reset();
    const [plug, device] = [plugs(t, kind === "camera" ? "videoinput" : "audioinput"), new Device(kind, () => {})];
    await plug(["usb"], () => device.set(true));
    await plug(after, () => {
      device.track?.stop();
      device.noticeEnd();
    });
    meanwhile?.(device);
    for (const ids of later) await plug(ids);
    assert.equal(device.track?.label, label, `${kind} ${after} ${later}`);
    device.close();
  }
});
