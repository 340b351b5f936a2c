import assert from "node:assert/strict";
import { test } from "node:test";
import { StreamSeat } from "../sdk/native/seat.js";
import { runOn } from "../sdk/platform.js";
import { certainBug } from "./lib/known-bug.js";

runOn({ webrtc: /** @type {any} */ ({ MediaStream: class {} }) });

/** What a program is given as a member's voice, from the receiver of an m-line. @param {string} member @param {object} receiver */
function voiceOf(member, receiver) {
  const seat = new StreamSeat(false, () => {}, () => {});
  const entry = /** @type {any} */ ({ member, role: "student", tracks: [{ id: "microphone", source: "microphone", sending: true }] });
  seat.identify(entry);
  seat.describe(entry, 0);
  seat.receive(/** @type {any} */ ({ microphone: [receiver] }), { loss: 0 });
  const { track } = seat.person.tracks.microphone;
  seat.clear();
  return track;
}

const receiver = { track: { kind: "audio" }, getSynchronizationSources: () => [] };
const [anns, bobs] = ["ann", "bob"].map((member) => voiceOf(member, receiver));
assert.ok(anns && bobs);

test("the track of someone who has left does not carry the next person", certainBug("node-hears-one-child-as-another", () => {
  assert.notEqual(anns, bobs);
}));
