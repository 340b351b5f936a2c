// The API client for Node.js, over real sockets. Its repeats are in caller.test.js.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { API, verifyWebhook } from "../sdk/server/index.js";
import { clusterFor } from "./lib/fixtures.js";

test("each call works on a cluster whose first node is dead", async (t) => {
  const { info: { nodes, api_key, read_only_key } } = await clusterFor(t);
  const urls = nodes.map(({ url }) => `${url}/`);
  process.kill(nodes[0].pid, "SIGKILL");
  const api = new API({ urls, key: `\uFEFF${api_key}\r\n` });

  const name = "Zoë \"</b>\"";
  const made = await api.putRoom("a.b:c", { members: [{ id: "t", role: "tutor" }], budget: { ratio: 0.4 } });
  const added = { id: "token", name, role: "student", may_publish: ["microphone", "camera", "screen"], waiting: false };
  const { version: first, ...put } = await api.putMember(made.id, { id: "token", name });
  const { version: second, ...muted } = await api.setPermissions(made.id, "token", { may_publish: [] });
  assert.deepEqual([put, muted], [added, { ...added, may_publish: [] }]);
  assert.ok(first && second && first !== second);
  assert.equal((await api.putRoom(made.id, { closes: new Date("2099-01-01T01:00+01:00") })).closes, "2099-01-01T00:00:00Z");
  await assert.rejects(api.putRoom(made.id, { closes: new Date("soon") }), { code: "invalid", field: "closes" });
  assert.deepEqual(await api.setBudget(made.id, { max_age_ms: 300 }), { ...made.budget, ratio: 0.4, max_age_ms: 300 });
  assert.ok(Date.parse((await api.token(made.id, "token", { ttl_seconds: 60 })).expires) < Date.now() + 62_000);
  assert.equal((await api.stats(made.id)).people.length, 2);
  for (const id of ["..", ".", "", "../..", "t/token", "\ud800", /** @type {any} */ (undefined)]) {
    await assert.rejects(api.removeMember(made.id, id), { name: "APIError", code: "invalid" });
  }
  await api.removeMember(made.id, "t");
  assert.deepEqual((await api.room(made.id)).members.map(({ id }) => id), ["token"]);
  await assert.rejects(api.putMember(made.id, /** @type {any} */ ({ id: "x", role: "boss" })), { code: "invalid", field: "role" });

  assert.deepEqual((await api.putRoom(made.id, { metadata: { name } })).metadata, { name });
  await api.endLesson(made.id);
  assert.deepEqual(await api.attendance(made.id, { from: new Date(0) }), { members: [] });
  assert.ok((await api.lessons(made.id, { until: "2099-01-01T01:00:00+01:00" }).next()).done);
  await assert.rejects(api.lesson(`${made.id}:1`), { code: "not_found", message: /no such lesson/ });

  await api.drain(nodes[1].id);
  await api.drain(nodes[1].id, false);
  const reader = new API({ urls, key: read_only_key, fetch: (url, init) => fetch(String(url).replace("limit=1000", "limit=1"), init) });
  assert.equal((await reader.relays()).length, 3);
  await api.putRoom("z");
  const ids = [];
  for await (const { id } of reader.rooms()) ids.push(id);
  assert.deepEqual([ids[0], ids.at(-1), new Set(ids).size], [made.id, "z", ids.length]);
  await assert.rejects(reader.token(made.id, "token"), { code: "forbidden" });
  await assert.rejects(api.erase({ room: made.id, member: undefined }), { code: "invalid", field: "member" });
  const erasure = await api.erase({ room: made.id, member: "t" });
  assert.deepEqual([erasure.member, (await reader.erasure(erasure.id)).room], ["t", made.id]);
  assert.deepEqual((await reader.lessonReport(`${made.id}:12`)).members, []);
  await api.deleteRoom(made.id);
  await assert.rejects(api.room(made.id), { code: "not_found" });
});

test("a busy client's connections do not last, so that it follows a name that moves", async (t) => {
  let connections = 0;
  const node = createServer((_, response) => response.setHeader("Brightrelay-Time", new Date().toISOString()).end("{}")).on("connection", () => connections++);
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close().closeAllConnections());
  const api = new API({ urls: [`http://127.0.0.1:${Object(node.address()).port}`], key: "key" });
  for (let i = 0; i < 2000; i++) await api.room("a");
  assert.ok(connections > 10 && connections < 100, `${connections} connections`);
});

test("a webhook is taken only with its signature, and while it is fresh", async (t) => {
  // The example of the specification's own libraries.
  const [secret, body] = ["whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n", "{\"test\": 2432232314}"];
  const headers = { "webhook-id": "msg_p5jXN8AQM9LWM0D4loKWxJek", "Webhook-Timestamp": "1614265330", "webhook-signature": `v1,${"A".repeat(43)}= v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=` };
  await assert.rejects(verifyWebhook(secret, headers, body), /five minutes/);
  t.mock.timers.enable({ apis: ["Date"], now: 1614265340_000 });
  assert.deepEqual(await verifyWebhook(secret, headers, body), { id: headers["webhook-id"], test: 2432232314 });
  assert.ok(await verifyWebhook(secret, new Headers(headers), Buffer.from(body)));
  await assert.rejects(verifyWebhook(secret, headers, `${body} `), /signature/);
  await assert.rejects(verifyWebhook(secret, { ...headers, "webhook-id": "other" }, body), /signature/);
  await assert.rejects(verifyWebhook(secret, {}, body), /headers/);
  await assert.rejects(verifyWebhook(secret, headers, JSON.parse(body)), /not parsed/);
  await assert.rejects(verifyWebhook("", headers, body), /webhook.key/);
});

test("a link needs its own key, and takes no missing member for everyone", async (t) => {
  const { info: { api, api_key, recordings_key } } = await clusterFor(t);
  const links = new API({ urls: [api], key: recordings_key });
  const { state, url } = await links.link("a.b:c:1", { member: "ben", ttl_seconds: 60 });
  assert.deepEqual([state, (await fetch(url)).status], ["none", 404]);
  await assert.rejects(links.link("a.b:c:1", { member: undefined }), TypeError);
  await assert.rejects(new API({ urls: [api], key: api_key }).link("a.b:c:1"), { code: "unauthorized" });
});
