// How the API client for Node.js repeats its calls, at nodes that the test plays.
// No test here may open a socket: while timers are mocked, fetch cannot cancel its own, which then throw.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { API } from "../sdk/server/index.js";

/** @import { TestContext } from "node:test" */

/**
 * Removes a member at nodes that the test plays, in virtual time. Their clocks are an hour ahead.
 * @param {TestContext} t
 * @param {Record<string, (signal: AbortSignal) => Response | Promise<Response>>} nodes how each answers a change
 */
async function removeAt(t, nodes) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  /** @type {{node: string, at: number, deadline: number}[]} */
  const tries = [];
  const api = new API({
    urls: Object.keys(nodes).map((node) => `http://${node}`), key: "key",
    async fetch(url, init) {
      const { host: node, pathname } = new URL(String(url));
      if (pathname === "/v1/time") return new Response(null, { status: 204, headers: { "Brightrelay-Time": new Date(Date.now() + 3_600_000).toISOString() } });
      tries.push({ node, at: Date.now(), deadline: Date.parse(String(new Headers(init?.headers).get("Brightrelay-Deadline"))) - 3_600_000 });
      return nodes[node](/** @type {AbortSignal} */ (init?.signal));
    },
  });
  let code;
  api.removeMember("room", "ann").then(() => (code = "ok"), (error) => (code = error.code));
  for (await settle(); !code; await settle()) t.mock.timers.tick(100);
  return { code, tries, took: Date.now() };
}

const done = () => new Response(null, { status: 204 });
const refuse = (/** @type {string} */ code) => () => Response.json({ code, message: code }, { status: 503 });
const fail = (/** @type {string} */ syscall) => () => Promise.reject(new TypeError("fetch failed", { cause: { syscall } }));

test("a room is settled before it is read after a change that failed", async () => {
  /** @type {string[]} */
  const calls = [];
  const api = new API({
    urls: ["http://a"], key: "key", waitMs: 0,
    async fetch(url, init) {
      const path = String(url).slice("http://a/v1/".length);
      if (path === "time") return new Response(null, { status: 204, headers: { "Brightrelay-Time": new Date().toISOString() } });
      if (init?.method === "DELETE") return refuse("unavailable")();
      if (init?.method === "PATCH") return refuse("not_found")();
      calls.push(`${init?.method} ${path}`);
      return Response.json({ rooms: [] });
    },
  });
  for (const room of ["read", "listed", "changed"]) await assert.rejects(api.removeMember(room, "ann"), { code: "unavailable" });
  await assert.rejects(api.setPermissions("read", "nobody"), { code: "not_found" }); // it writes nothing
  for (const room of ["other", "read", "read"]) await api.room(room);
  await api.putRoom("changed");
  await api.rooms().next();
  assert.deepEqual(calls, [
    "GET rooms/other", "GET rooms/read?settle=true", "GET rooms/read", "GET rooms/read", "PUT rooms/changed", "GET rooms/listed?settle=true", "GET rooms?after=&limit=1000",
  ]);
});

test("a change that no node can have taken holds up no later read", async () => {
  /** @type {string[]} */
  const reads = [];
  const api = new API({
    urls: ["http://a"], key: "key", waitMs: 0,
    async fetch(url, init) {
      const path = String(url).slice("http://a/v1/".length);
      if (path === "time") return new Response(null, { status: 204, headers: { "Brightrelay-Time": new Date().toISOString() } });
      if (init?.method !== "GET") return refuse(init?.method === "PUT" ? "invalid" : "unavailable")();
      reads.push(path);
      return path.startsWith("rooms?") ? Response.json({ rooms: [] }) : refuse(path.includes("%20") ? "invalid" : "forbidden")();
    },
  });
  await assert.rejects(api.putRoom("refused"), { code: "invalid" });
  for (const room of ["no id", "read-only"]) await assert.rejects(api.deleteRoom(room), { code: "unavailable" });
  await api.rooms().next();
  await api.rooms().next();
  assert.deepEqual(reads, ["rooms/no%20id?settle=true", "rooms/read-only?settle=true", "rooms?after=&limit=1000", "rooms?after=&limit=1000"]);
});

test("all tries to end a lesson have one name, so that none ends the next", async () => {
  /** @type {(string | undefined)[]} */
  const names = [];
  const api = new API({
    urls: ["http://a"], key: "key",
    async fetch(_, init) {
      if (init?.method === "GET") return new Response(null, { status: 204, headers: { "Brightrelay-Time": new Date().toISOString() } });
      return names.push(new Headers(init?.headers).get("Brightrelay-Call")?.split(" ")[0]) > 1 ? done() : refuse("unavailable")();
    },
  });
  await api.endLesson("room");
  assert.ok(names[0] && names[0] === names[1], `${names}`);
});

test("a change goes from node to node, each time with a deadline by that node's clock", async (t) => {
  const silent = (/** @type {AbortSignal} */ signal) => new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  const { code, tries, took } = await removeAt(t, { a: refuse("pending"), b: refuse("unavailable"), c: fail("connect"), d: silent, e: done });
  assert.deepEqual([code, tries.map(({ node }) => node).join(""), took], ["ok", "abcde", 7400]);
  assert.deepEqual(new Set(tries.map(({ at, deadline }) => deadline - at)), new Set([7000]));
});

for (const [what, a] of Object.entries({ "whose connection broke": fail("read"), "that a proxy gave up on": () => new Response("<h1>", { status: 504 }) })) {
  test(`a change ${what} is not acknowledged while that try could still land`, async (t) => {
    const { code, tries, took } = await removeAt(t, { a, b: done });
    assert.deepEqual([code, tries[1].at, took], ["ok", 100, tries[0].deadline]);
  });
}

test("what JSON would change is refused before any call, and so is a password in a URL", async () => {
  const api = new API({ urls: ["http://node.invalid"], key: "key", fetch: () => assert.fail("a call was made") });
  await assert.rejects(api.token("room", "ann", { ttl_seconds: NaN }), { code: "invalid", field: "ttl_seconds" });
  await assert.rejects(api.putMember("room", { id: "ann", name: "\ud83d" }), { code: "invalid", field: "name" });
  assert.throws(() => new API({ urls: ["https://user:secret@node.invalid"], key: "key" }), TypeError);
});

test("a change that stays pending says so", async (t) => {
  const { code, took } = await removeAt(t, { a: refuse("pending"), b: fail("connect"), c: fail("connect"), d: fail("connect"), e: fail("connect"), f: fail("connect"), g: fail("connect") });
  assert.deepEqual([code, took], ["pending", 30_000]);
});

for (const status of [200, 302]) {
  test(`a proxy's ${status} is no acknowledgement`, async (t) => {
    assert.equal((await removeAt(t, { a: () => new Response("{}", { status }), b: done })).code, "bad_answer");
  });
}
