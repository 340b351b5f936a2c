// Which encodings of a camera are sent and shown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { becomes, call, clean, CORES, growth, LARGE, plays, school, SMALL } from "./lib/clock-lesson.js";
import { closeWithoutErrors } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { until } from "./lib/support.js";

/** @import { Shown } from "./lib/clock-page.js" */

test("encodings", async (t) => {
  const { cluster, chrome, enter } = await school(t);

  await t.test("a camera in AV1 with no content hint shows only what was drawn", knownBug("av1-wrong-blocks"), async (t) => {
    const { members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true, hint: "", rows: 1 }, CORES.AV1), await enter(chrome, members[1], { rows: 1 })];
    t.after(() => closeWithoutErrors([tutor, student]));
    await plays(student, "AV1");
    let frames = 0;
    await until("200 frames", async () => {
      /** @type {[Shown[], number[]]} */
      const [shown, drawn] = [await call(student, "shown"), await call(tutor, "drawn")];
      assert.deepEqual(shown.filter(({ captured }) => !drawn.includes(captured)), []);
      return (frames += shown.length) >= 200;
    });
  });

  await t.test("an observer who lacks AV1 sees the small encoding, and the class keeps AV1", async () => {
    const { id, members } = await cluster.room({}, {}, {});
    await cluster.api("PUT", `rooms/${id}/members/${members[2].id}`, { role: "observer" });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES.AV1), await enter(chrome, members[1])];
    const observer = await enter(chrome, members[2], { safari: true });
    await becomes(observer, "moving", SMALL);
    await plays(student, "AV1");
    await closeWithoutErrors([tutor, student, observer]);
  });

  await t.test("a tile's size chooses the encoding, and one that nobody needs is not sent", async () => {
    const { id, members } = await cluster.room({ link: clean }, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1])];
    await becomes(student, "moving", LARGE);
    await call(student, "style", "width: 160px");
    await Promise.all([becomes(student, "moving", SMALL), becomes(tutor, "sending", "100")]);
    await call(tutor, "blank", true);
    await until("a black picture", async () => (await call(student, "shown")).at(-1)?.captured === 0);
    await call(tutor, "blank", false);
    await call(tutor, "shrink", true); // so it has no smaller picture
    await becomes(tutor, "sending", "1500");
    await call(tutor, "shrink", false);

    await call(tutor, "limit", 240_000);
    await call(student, "style", "width: 600px");
    await becomes(tutor, "sending", "240");
    await assert.rejects(call(tutor, "limit", 240), /at least 100000 bits a second/);
    await call(tutor, "limit", 1e9);

    await call(student, "style", "display: none");
    await becomes(tutor, "sending", "");
    assert.equal((await growth(tutor, "outbound-rtp", "video"))("framesSent"), 0);

    // With no style it takes its picture's size. The request for a keyframe alone must start the camera.
    await members[0].stall((await cluster.node(id, "owner")).url);
    await call(student, "style", "");
    await becomes(student, "moving", LARGE);
    await closeWithoutErrors([tutor, student]);
  });
});
