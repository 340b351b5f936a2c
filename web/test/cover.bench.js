// A figure with its bound. It needs a quiet machine, since a starved encoder lowers its target as a thin link does.

import assert from "node:assert/strict";
import { test } from "node:test";
import { becomes, clean, CORES, hears, LARGE, lossy, plays, school, sendsCover } from "./lib/clock-lesson.js";
import { closeWithoutErrors } from "./lib/fixtures.js";

test("a cover has its full rate in AV1", async (t) => {
  const { cluster, chrome, enter } = await school(t);
  const { members } = await cluster.room({}, { link: clean });
  const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES.AV1), await enter(chrome, members[1])];
  await Promise.all([hears(student, tutor, false), becomes(student, "moving", LARGE), becomes(tutor, "sending", "1500"), plays(student, "AV1")]);
  await members[1].setLink(lossy);
  const { sending } = await sendsCover(tutor, false);
  t.diagnostic(`the encodings have ${sending} kbit/s`);
  assert.equal(sending, "1400,100");
  await closeWithoutErrors([tutor, student]);
});
