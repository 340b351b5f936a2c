// A tutor's controls and the API client's repeats, at nodes that the test plays, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { API } from "../sdk/server/index.js";
import { TutorCalls } from "../sdk/tutor.js";

/** @typedef {{node: string, at: number, method: string, name: string, since: string, brief: boolean}} Try */

const headers = () => ({ "Brightrelay-Time": new Date(Date.now() + 1000).toISOString(), "Brightrelay-Version": "3" });
const done = () => new Response(null, { status: 204, headers: headers() });
const refuse = (/** @type {string} */ code, more = {}) => Response.json({ code, message: code, ...more }, { status: 503, headers: headers() });
const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * @param {import("node:test").TestContext} t
 * @param {(one: Try, count: number) => Response | Promise<Response>} answer
 */
function play(t, answer) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const device = { sleptMs: 0 };
  t.mock.method(performance, "now", () => Date.now() - device.sleptMs);
  /** @type {Try[]} */
  const tries = [];
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url, /** @type {RequestInit} */ init) => {
    if (init.method === "GET") return done();
    const [name, since, brief] = String(new Headers(init.headers).get("Brightrelay-Call")).split(" ");
    const one = { node: new URL(url).host, at: Date.now(), method: String(init.method), name, since, brief: Boolean(brief) };
    return answer(one, tries.push(one));
  });
  const calls = new TutorCalls(() => ({ urls: ["http://a", "http://b"], token: "token", room: "maths" }));
  /** @param {Promise<void>} call */
  const outcome = async (call) => {
    let code;
    call.then(() => (code = "ok"), (error) => (code = error.code));
    for (await settle(); !code; await settle()) t.mock.timers.tick(50);
    return code;
  };
  return { calls, tries, outcome, device };
}

test("all tries have one name, and the date of the first that may be stored", async (t) => {
  const answers = [() => refuse("busy", { unstored: true }), () => refuse("unavailable"), () => refuse("pending"), done];
  const { calls, tries, outcome } = play(t, (_, count) => answers[count - 1]());
  assert.equal(await outcome(calls.make("DELETE", "ann")), "ok");
  assert.deepEqual(tries.map(({ name, since }) => [name, Date.parse(since) >= 0 ? Date.parse(since) : since]), [1000, 1100, 1100, "stored"].map((since) => [tries[0].name, since]));
});

test("a call that the room has forgotten fails only if a try may be stored", async (t) => {
  const { calls, tries, outcome } = play(t, (_, count) => refuse("unavailable", count === 2 ? {} : { unstored: true, spent: true }));
  assert.deepEqual([await outcome(calls.make("DELETE", "ann")), tries.length], ["unavailable", 3]);
});

test("no control is tried after a sleep, though the page's own clock stood still", async (t) => {
  const { calls, tries, outcome, device } = play(t, () => refuse("unavailable"));
  const both = Promise.allSettled([calls.make("PATCH", "ann", {}), calls.make("DELETE", "ann")]);
  await settle();
  t.mock.timers.tick((device.sleptMs = 59_000));
  await outcome(both.then(() => {}));
  assert.deepEqual([tries.length, (await both).map(({ status }) => status)], [1, ["rejected", "rejected"]]);
});

test("a removal follows pending mutes within seconds, and fails after 30 s of its own", async (t) => {
  const { calls, tries, outcome } = play(t, ({ brief }) => sleep(brief ? 250 : 3000).then(() => refuse("pending")));
  for (let i = 0; i < 12; i++) calls.make("PATCH", "ann", { may_publish: [] }).catch(() => {});
  assert.equal(await outcome(calls.make("DELETE", "ann")), "pending");
  const firsts = tries.filter(({ since }) => since !== "stored");
  assert.deepEqual([firsts.length, firsts[12].method, firsts[12].at], [13, "DELETE", 3000]);
  assert.ok(Date.now() <= 33_100, `it took ${Date.now()} ms`);
});

test("a token is bad only if every node refuses it", async (t) => {
  const { calls, tries, outcome } = play(t, ({ node, method }) => (node === "b" && method === "DELETE" ? done() : refuse("unauthorized")));
  assert.deepEqual([await outcome(calls.make("DELETE", "ann")), await outcome(calls.make("PATCH", "ann", {})), tries.length], ["ok", "bad_token", 4]);
});

test("a list of rooms ends by naming the damaged ones", async () => {
  const rooms = new API({ urls: ["http://a"], key: "key", fetch: async () => Response.json({ rooms: [{ id: "art" }], unreadable: ["maths"] }) }).rooms();
  assert.deepEqual((await rooms.next()).value, { id: "art" });
  await assert.rejects(rooms.next(), { code: "internal", message: /maths/ });
});
