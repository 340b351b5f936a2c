// The document camera, with devices that the test plays.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RelayClock } from "../sdk/connections/clock.js";
import { LocalDevices } from "../sdk/devices/local.js";
import { People } from "../sdk/people/people.js";
import { SOURCES } from "../sdk/protocol.js";
import { FURTHER } from "../sdk/sources.js";

/** @type {{deviceId: string, facingMode?: string}[]} */
let cameras = [];
/** @type {Track[]} */
let opened = [];

class Track extends EventTarget {
  kind = "video";
  readyState = "live";
  stop = () => void (this.readyState = "ended");

  /** @param {any} wanted */
  constructor({ deviceId, facingMode }) {
    super();
    this.getSettings = () => cameras.find((one) => (deviceId ? one.deviceId === deviceId.exact : facingMode && one.facingMode === facingMode)) ?? cameras[0];
    opened.push(this);
  }
}

const mediaDevices = {
  enumerateDevices: async () => [{ kind: "audioinput", deviceId: "microphone" }, ...cameras.map(({ deviceId }) => ({ kind: "videoinput", deviceId }))],
  getUserMedia: async (/** @type {any} */ { video }) => ({ getTracks: ((track) => () => [track])(new Track(video)) }),
};
Object.defineProperty(globalThis, "navigator", { value: { mediaDevices } });

test("a paper's default camera is not the face's, if there is another", async () => {
  const laptop = [{ deviceId: "lid" }, { deviceId: "usb" }];
  const tablet = [{ deviceId: "front", facingMode: "user" }, { deviceId: "wide" }, { deviceId: "back", facingMode: "environment" }];
  /** @type {[typeof cameras, (boolean | string)[], boolean | string, string][]} the cameras, the calls for the face and for the paper, and the paper's */
  const cases = [
    [laptop, [true], true, "usb"], [laptop, [true, false], true, "usb"], [laptop, [], true, "usb"],
    [laptop, ["usb"], true, "lid"], [laptop, ["usb", false], true, "lid"], [laptop, [false, "usb"], true, "lid"], [laptop, [true], "lid", "lid"],
    [tablet, [true], true, "back"], [tablet, ["back"], true, "back"], [laptop.slice(0, 1), [true], true, "lid"],
  ];
  for (const [all, face, paper, wanted] of cases) {
    [cameras, opened] = [all, []];
    const local = new LocalDevices(new RelayClock(), () => {}, assert.fail);
    for (const source of face) await local.set("camera", source, SOURCES);
    await local.set("document", paper, SOURCES);
    assert.equal(local.tracks.document?.getSettings().deviceId, wanted, `after ${face}`);
    local.close();
    assert.ok(opened.every(({ readyState }) => readyState === "ended"));
  }
});

test("a paper that the relay cannot carry goes off, and says why", async () => {
  cameras = [{ deviceId: "lid" }];
  /** @type {string[]} */
  const errors = [];
  const local = new LocalDevices(new RelayClock(), () => {}, ({ code }) => errors.push(code));
  await local.set("document", true, SOURCES);
  const roster = { me: { waiting: false, mayPublish: SOURCES }, denials: [], unlocked: [] };
  local.followPermissions({ ...roster, unavailable: [] });
  assert.ok(local.tracks.document);
  for (let i = 0; i < 2; i++) local.followPermissions({ ...roster, unavailable: ["document"] });
  assert.deepEqual([local.tracks.document, errors], [null, ["document_unavailable"]]);
  await assert.rejects(local.set("document", true, SOURCES), { code: "document_unavailable" });
  local.followPermissions({ ...roster, unavailable: [] });
  await local.set("document", true, SOURCES);
  assert.ok(local.tracks.document);
});

test("a screen whose sound the relay cannot carry goes on without it, and says why", async () => {
  for (const knownBefore of [true, false]) {
    /** @type {string[]} */
    const errors = [];
    const local = new LocalDevices(new RelayClock(), () => {}, ({ code }) => errors.push(code));
    const hear = () => local.followPermissions({ me: { waiting: false, mayPublish: SOURCES }, denials: [], unlocked: [], unavailable: ["screen_audio"] });
    const [picture, sound] = /** @type {any[]} */ ([new Track({}), Object.assign(new Track({}), { kind: "audio" })]);
    if (knownBefore) hear();
    await local.set("screen", picture, SOURCES, sound);
    for (let i = 0; i < (knownBefore ? 0 : 2); i++) hear();
    assert.deepEqual([local.tracks.screen, local.tracks.screen_audio, errors, sound.readyState], [picture, null, ["screen_audio_unavailable"], "live"]);
  }
});

test("a source that needs an m-line is unavailable unless the roster says that it may be added", () => {
  const Seat = /** @type {any} */ (class { person = {}; relinked() {} identify() {} });
  for (const [said, unavailable] of [[{}, FURTHER], [{ may_add: ["document", "later"] }, ["screen_audio"]], [{ may_add: FURTHER }, []]]) {
    const people = new People(Seat, () => {}, () => {});
    people.update(/** @type {any} */ ({ rosterAt: 1, roster: [{ member: "ann", ...said }] }), "ann", /** @type {any} */ ({}));
    assert.deepEqual(people.unavailable, unavailable);
  }
});
