// A screen's sound on a relay that cannot carry it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { RelayClock } from "../sdk/connections/clock.js";
import { LocalDevices } from "../sdk/devices/local.js";
import { People } from "../sdk/people/people.js";
import { SOURCES } from "../sdk/protocol.js";
import { FURTHER } from "../sdk/sources.js";

class Track extends EventTarget {
  kind = "video";
  readyState = "live";
  stop = () => void (this.readyState = "ended");
  getSettings = () => ({});
}

test("a screen whose sound the relay cannot carry goes on without it, and says why", async () => {
  for (const knownBefore of [true, false]) {
    /** @type {string[]} */
    const errors = [];
    const local = new LocalDevices(new RelayClock(), () => {}, ({ code }) => errors.push(code));
    const hear = () => local.followPermissions({ me: { waiting: false, mayPublish: SOURCES }, denials: [], unlocked: [], unavailable: ["screen_audio"] });
    const [picture, sound] = /** @type {any[]} */ ([new Track(), Object.assign(new Track(), { kind: "audio" })]);
    if (knownBefore) hear();
    await local.set("screen", picture, SOURCES, sound);
    for (let i = 0; i < (knownBefore ? 0 : 2); i++) hear();
    assert.deepEqual([local.tracks.screen, local.tracks.screen_audio, errors, sound.readyState], [picture, null, ["screen_audio_unavailable"], "live"]);
  }
});

test("a source that needs an m-line is available unless the roster says that it cannot be added, since release 0.7 says nothing", () => {
  const Seat = /** @type {any} */ (class { person = {}; relinked() {} identify() {} });
  for (const [said, unavailable] of [[{}, []], [{ cannot_add: FURTHER }, FURTHER]]) {
    const people = new People(Seat, () => {}, () => {});
    people.update(/** @type {any} */ ({ rosterAt: 1, roster: [{ member: "ann", ...said }] }), "ann", /** @type {any} */ ({}));
    assert.deepEqual(people.unavailable, unavailable);
  }
});
