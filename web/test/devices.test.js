// What switches a device on and off, with the browser's capture played by the test.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Device } from "../sdk/devices/devices.js";

class FakeTrack extends EventTarget {
  readyState = "live";
  contentHint = "";

  /**
   * @param {string} label
   * @param {string} kind
   */
  constructor(label, kind) {
    super();
    this.label = label;
    this.kind = kind;
  }

  getSettings() {
    return {};
  }

  stop() {
    this.readyState = "ended";
  }
}

/** As the browser ends a track whose source has gone. @param {unknown} track */
const end = (track) => void Object.assign(/** @type {FakeTrack} */ (track), { readyState: "ended" }).dispatchEvent(new Event("ended"));

const ownTrack = (device = "screen") => /** @type {MediaStreamTrack} */ (/** @type {unknown} */ (new FakeTrack("own", device === "microphone" ? "audio" : "video")));
const unplugged = new Set(["gone"]);

/** @type {FakeTrack[]} */
const opened = [];
Object.defineProperty(globalThis, "navigator", { value: { mediaDevices: {
  /** @param {Record<string, {deviceId?: {exact: string}}>} constraints */
  async getUserMedia({ audio, video }) {
    const track = new FakeTrack((audio ?? video).deviceId?.exact ?? "default", audio ? "audio" : "video");
    if (unplugged.has(track.label)) throw new DOMException("", "OverconstrainedError");
    const isSecondOnPhone = navigator.maxTouchPoints && opened.some(({ readyState }) => readyState === "live");
    if (track.label === "busy" || isSecondOnPhone) throw new DOMException("", "NotReadableError");
    opened.push(track);
    return { getTracks: () => [track] };
  },
} } });

/** A device that sends a track which the page has made from it. @param {"microphone" | "camera"} kind */
async function withEffect(kind) {
  opened.length = 0;
  /** @type {string[]} */
  const errors = [];
  const [device, own] = [new Device(kind, (lost) => lost && errors.push(lost.code)), ownTrack(kind)];
  for (const source of [true, own]) await device.set(source);
  return { device, raw: opened[0], own, errors };
}

for (const kind of /** @type {const} */ (["microphone", "camera"])) {
  /** @type {Record<string, (device: Device) => Promise<unknown>>} */
  const waysOff = {
    "was muted": (device) => device.set(true).then(() => device.set(false)),
    "was muted while it opened": (device) => Promise.all([device.set(true), device.set(false)]),
    "was off at the join": async (device) => device.joining(),
    "failed to open after the join": async (device) => {
      const opening = device.set("gone");
      device.joining();
      await assert.rejects(opening);
    },
    "was set to null": (device) => device.set(true).then(() => device.set(null)),
    "was unplugged": async (device) => {
      await device.set(true);
      const track = /** @type {MediaStreamTrack} */ (device.track);
      track.stop();
      track.dispatchEvent(new Event("ended"));
    },
  };
  for (const [way, turnOff] of Object.entries(waysOff)) {
    test(`a ${kind} that ${way} stays off when another is chosen, and is that one when it goes on`, async () => {
      opened.length = 0;
      const device = new Device(kind, () => {});
      await turnOff(device);
      await device.set("second");
      assert.deepEqual([device.track, opened.filter(({ readyState }) => readyState === "live")], [null, []]);
      await device.set(true);
      assert.equal(device.track?.label, "second");
    });
  }

  test(`an id opens a ${kind} in the first calls before the join, and switches one that is on`, async () => {
    const device = new Device(kind, () => {});
    await assert.rejects(device.set("gone"), { code: `${kind}_missing` });
    for (const id of ["second", "third"]) {
      await device.set(id);
      device.joining();
      assert.equal(device.track?.label, id);
    }
    await assert.rejects(device.set("gone"), { code: `${kind}_missing` });
    assert.equal(device.track?.label, "third");
    for (const source of [false, "gone", true]) await device.set(source);
    assert.equal(device.track?.label, "default");
  });

  test(`the ${kind} that was chosen last is sent, whether or not the page waits for its calls`, async () => {
    /** @type {[(string | boolean)[], string | undefined][]} */
    const cases = [
      [["second", true], "second"], [["second", false, true], "second"], [["second", "third"], "third"],
      [["gone", true], "first"], [["second", "gone"], "first"], [["second", false], undefined], [[false, "second"], undefined],
    ];
    for (const [calls, label] of cases) {
      opened.length = 0;
      const device = new Device(kind, () => {});
      await device.set("first");
      await Promise.allSettled(calls.map((source) => device.set(source)));
      assert.equal(device.track?.label, label, String(calls));
      assert.deepEqual(opened.filter(({ readyState }) => readyState === "live"), device.track ? [device.track] : []);
    }
  });

  test(`a ${kind} that has come back can be picked again`, async () => {
    const device = new Device(kind, () => {});
    device.joining();
    unplugged.add("headset");
    for (const source of ["headset", true]) await device.set(source);
    assert.equal(device.track?.label, "default");
    unplugged.delete("headset");
    await device.set("headset");
    assert.equal(device.track?.label, "headset");
  });

  test(`the ${kind} stays open under a track that the page may have made from it`, async () => {
    const device = new Device(kind, () => {});
    await device.set(true);
    const raw = device.track;
    await device.set(ownTrack(kind));
    assert.equal(raw?.readyState, "live");
    device.release();
    assert.equal(raw?.readyState, "ended");
  });

  test(`after a mute, the ${kind} takes the place of the page's own track only once the page has stopped that`, async () => {
    const [device, own] = [new Device(kind, () => {}), ownTrack(kind)];
    for (const source of [true, own, false, true]) await device.set(source);
    assert.equal(device.track, own);
    await device.set(false);
    own.stop();
    await device.set(true);
    assert.deepEqual([device.track?.label, device.track?.readyState], ["default", "live"]);
  });

  test(`a ${kind} that cannot be opened leaves the page's track on the air, and the device under it open`, async () => {
    const { device, raw, own, errors } = await withEffect(kind);
    for (const [id, problem] of [["gone", "missing"], ["busy", "busy"]]) {
      await assert.rejects(device.set(id), { code: `${kind}_${problem}` });
      assert.deepEqual([device.track === own, raw.readyState, errors], [true, "live", []]);
    }
    await device.set("second");
    assert.deepEqual([device.track?.label, raw.readyState], ["second", "ended"]);
  });

  test(`a ${kind} that is unplugged under the page's track goes off, and says so`, async () => {
    for (const switching of [false, true]) {
      const { device, raw, errors } = await withEffect(kind);
      const switched = switching && assert.rejects(device.set("gone"));
      end(raw);
      await switched;
      assert.deepEqual([device.track, errors], [null, [`${kind}_missing`]]);
    }
  });

  test(`what is no source of a ${kind} is refused, and switches nothing on`, async () => {
    const device = new Device(kind, () => {});
    for (const source of [undefined, 0, {}, ownTrack(kind === "camera" ? "microphone" : "camera")]) {
      await assert.rejects(device.set(/** @type {any} */ (source)), { code: `${kind}_unsupported` });
    }
    assert.equal(device.track, null);
  });
}

for (const kind of /** @type {const} */ (["microphone", "camera", "screen"])) {
  test(`the page's own ${kind} track goes off when it ends, and cannot be set again`, async () => {
    /** @type {(string | undefined)[]} */
    const changes = [];
    const device = new Device(kind, (lost) => changes.push(lost?.code));
    const track = ownTrack(kind);
    await device.set(track);
    track.stop();
    track.dispatchEvent(new Event("ended"));
    assert.deepEqual([device.track, changes], [null, [undefined, kind === "screen" ? undefined : `${kind}_missing`]]);
    await assert.rejects(device.set(track), { code: `${kind}_missing` });
  });
}

test("a picker that is cancelled leaves the page's own screen shared, and is not opened again", async () => {
  let pickers = 0;
  navigator.mediaDevices.getDisplayMedia = () => Promise.reject(new DOMException(`picker ${++pickers}`, "NotAllowedError"));
  const [device, track] = [new Device("screen", () => {}), ownTrack()];
  await device.set(track);
  await assert.rejects(device.set(true), { code: "screen_denied" });
  assert.deepEqual([pickers, device.track === track], [1, true]);
});

test("a blur that has ended with the camera gives way to the bare camera only once the page has stopped it", async () => {
  for (const muted of [true, false]) {
    const { device, own } = await withEffect("camera");
    if (muted) await device.set(false);
    end(own);
    for (const id of ["", "second"]) {
      await device.set(id);
      await assert.rejects(device.set(true), { code: "camera_missing" });
      assert.deepEqual([device.track, opened.length], [null, 1]);
    }
    own.stop();
    await device.set(true);
    assert.equal(device.track?.label, "second");
  }
});

test("the camera comes back after a capture that stood in for it has ended", async () => {
  for (const settings of [{ displaySurface: "browser" }, { groupId: "usb" }]) {
    const [device, own] = [new Device("camera", () => {}), Object.assign(ownTrack("camera"), { getSettings: () => settings })];
    await device.set(own);
    end(own);
    await device.set(true);
    assert.equal(device.track?.label, "default", JSON.stringify(settings));
  }
});

test("a blur outlasts a camera that is picked while it is off, or that never came on", async () => {
  for (const calls of [[false, "second", true], ["gone", false, true], ["gone", "busy", false, true]]) {
    const { device, own } = await withEffect("camera");
    await Promise.allSettled(calls.map((source) => device.set(source)));
    assert.equal(device.track, own, String(calls));
  }
});

test("a phone switches cameras under a blur, and says so if that has cost the old one", async (t) => {
  Object.assign(navigator, { maxTouchPoints: 5 });
  t.after(() => Object.assign(navigator, { maxTouchPoints: 0 }));
  const switched = await withEffect("camera");
  await switched.device.set("second");
  assert.deepEqual([switched.device.track?.label, switched.errors], ["second", []]);
  const failed = await withEffect("camera");
  await assert.rejects(failed.device.set("busy"), { code: "camera_busy" });
  assert.deepEqual([failed.device.track, failed.errors], [null, ["camera_missing"]]);
});
