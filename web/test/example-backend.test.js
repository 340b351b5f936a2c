// The example's backend, with no cluster: bad input, and webhooks as the manual lets them come.

import assert from "node:assert/strict";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { backend } from "../../examples/tutoring/backend.mjs";
import { parseBooking } from "../../examples/tutoring/booking.mjs";
import { School } from "../../examples/tutoring/school.mjs";
import { scratch } from "./lib/support.js";

const KEY = randomBytes(32);
const FORM = { subject: "Maths", starts: "2999-01-01T16:00:00+01:00", minutes: 60, tutor: "Tom", students: ["Ann", "Bob"] };

/** @param {import("node:test").TestContext} t */
async function start(t, directory = mkdtempSync(join(scratch, "school"))) {
  /** @type {string[]} */
  const bills = [];
  /** @type {string[]} */
  const rooms = [];
  const api = /** @type {any} */ ({ putRoom: async (/** @type {string} */ room) => rooms.push(room), token: async () => ({}) });
  const school = new School({ api, directory, print: (bill) => bills.push(bill) });
  await school.open();
  const server = createServer({ keepAliveTimeout: 0 }, backend({ api, school, webhookKey: KEY.toString("base64") }));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  /** @type {(path: string, body: string, headers?: object) => Promise<{status: number, error: string, room: string, people: {link: string}[]}>} */
  const post = async (path, body, headers) => {
    const response = await fetch(origin + path, { method: "POST", body, headers: { "Content-Type": "application/json", ...headers } });
    return { status: response.status, ...(await response.json()) };
  };
  /** @type {(id: string, event: object, key?: Buffer) => Promise<number>} */
  const deliver = async (id, event, key = KEY) => {
    const [body, now] = [JSON.stringify(event), Math.round(Date.now() / 1000)];
    const signature = createHmac("sha256", key).update(`${id}.${now}.${body}`).digest("base64");
    return (await post("/webhooks", body, { "webhook-id": id, "webhook-timestamp": now, "webhook-signature": `v1,${signature}` })).status;
  };
  return { origin, directory, rooms, bills, post, deliver };
}

/** @param {Record<string, [number, number][]>} stays each member's, in minutes */
function ended(stays) {
  const time = (/** @type {number} */ minute) => new Date(minute * 60_000);
  const members = Object.entries(stays).map(([id, spans]) => ({ id, stays: spans.map(([from, until]) => ({ from: time(from), until: time(until) })) }));
  return { type: "lesson.ended", data: { attendance: { members } } };
}

test("the bill is the same for any order of events, with repeats, and without a forged one", async (t) => {
  const { bills, post, deliver } = await start(t);
  const events = [
    ended({ tutor: [[0, 20]], "student-1": [[5, 10], [15, 25]] }),
    ended({ tutor: [[30, 40]], "student-1": [[28, 35]] }),
    { type: "recording.ready", data: { location: "/archive/x" } },
    { type: "something.new", data: {} },
  ];
  for (const [n, order] of [[0, 1, 2, 3], [3, 2, 1, 0], [1, 1, 2, 0, 2, 3, 1, 0]].entries()) {
    const { room } = await post("/lessons", JSON.stringify({ ...FORM, minutes: 60 + n }));
    const event = (/** @type {number} */ i) => ({ ...events[i], data: { ...events[i].data, room } });
    assert.equal(await deliver("forged", event(0), randomBytes(32)), 401);
    assert.equal(await deliver("foreign", { ...events[0], data: { room: "another" } }), 200);
    for (const i of order) assert.equal(await deliver(`${room}-${i}`, event(i)), 200);
    const printed = bills.splice(0);
    assert.equal(new Set(printed).size, printed.length, "a bill was printed twice");
    assert.deepEqual(printed.at(-1)?.split("\n  "), [
      `Bill for Maths (${room})`, "Tutor Tom: 1800 s", "Student Ann: 900 s, $9.00", "Student Bob: 0 s, $0.00", "Recording: /archive/x",
    ]);
  }
});

test("each student who came gets an export of their own, under a name of its own", async (t) => {
  const { bills, post, deliver } = await start(t);
  const { room } = await post("/lessons", JSON.stringify({ ...FORM, students: ["Ann", "Bob", "Cy"] }));
  const { type, data } = ended({ tutor: [[0, 20]], "student-1": [[5, 10]], "student-3": [[0, 20]] });
  await deliver("ended", { type, data: { ...data, room, lesson: "first" } });
  await deliver("ready", { type: "recording.ready", data: { room, lesson: "first", location: `/archive/rooms/${room}` } });
  assert.deepEqual(bills.at(-1)?.split("\n  ").filter((line) => line.startsWith("Export")), [["Ann", "student-1"], ["Cy", "student-3"]].map(([name, id]) =>
    `Export for ${name}: bin/brightrelay recordings export --archive '/archive' --lesson first --member ${id} ${room} ${room}-${id}.mp4`));
});

test("a lesson is booked once, and its links and its bill outlast a restart", async (t) => {
  const first = await start(t);
  const [booked, twin] = await Promise.all([1, 2].map(() => first.post("/lessons", JSON.stringify(FORM))));
  const { room, people } = booked;
  assert.deepEqual([twin, first.rooms], [booked, [room]]);
  const event = ended({ tutor: [[0, 20]], "student-1": [[5, 10]] });
  await first.deliver("end", { ...event, data: { ...event.data, room } });
  await first.deliver("ready", { type: "recording.ready", data: { room, location: `/my archive/rooms/${room}/recordings` } });
  for (const id of ["start", "next start"]) await first.deliver(id, { type: "lesson.started", data: { room } });

  const second = await start(t, first.directory);
  assert.equal(second.bills[0], first.bills.at(-1));
  assert.match(second.bills.join("\n"), /Ann: 300 s[^]*--archive '\/my archive' --member student-1 lesson-[^]*is not billed/);
  assert.deepEqual([await second.post("/lessons", JSON.stringify(FORM)), second.rooms], [booked, [room]]);
  assert.equal((await second.post("/join", JSON.stringify({ secret: people[1].link.split("#")[1] }))).status, 200);
});

test("a bill has an export for each lesson of its booking", async (t) => {
  const school = await start(t);
  const { room } = await school.post("/lessons", JSON.stringify(FORM));
  const event = ended({ tutor: [[0, 20]], "student-1": [[0, 20]] });
  await school.deliver("lost", { type: "lesson.started", data: { room, lesson: `${room}:1` } });
  await school.deliver("end", { ...event, data: { ...event.data, room, lesson: `${room}:2` } });
  await school.deliver("ready", { type: "recording.ready", data: { room, lesson: `${room}:2`, location: `/archive/rooms/${room}/recordings` } });
  assert.match(String(school.bills.at(-1)), /--lesson \S+:1 --member student-1 \S+ \S+-student-1.mp4\n.*--lesson \S+:2 --member student-1 \S+ \S+-student-1-2.mp4/);
});

test("a lesson whose cluster is killed is billed once, from its last attendance", async (t) => {
  const directory = mkdtempSync(join(scratch, "school"));
  const { attendance } = ended({ tutor: [[0, 5], [10, 20]], "student-1": [[0, 5], [10, 20]] }).data;
  Object.assign(attendance.members[1].stays[1], { ongoing: true });
  const school = new School({ api: /** @type {any} */ ({ putRoom() {}, attendance: async () => attendance }), directory, print() {} });
  await school.open();
  const { room } = await school.book(parseBooking(FORM));
  await school.saveAttendance();
  const { type, data } = ended({ tutor: [[0, 5]], "student-1": [[0, 5]] });
  await school.receive(/** @type {any} */ ({ id: "first", type, data: { room, ...data } }));
  assert.match((await start(t, directory)).bills.join("\n"), /Ann: 900 s[^]*is estimated/);
});

test("a room that was deleted keeps no other lesson from being ended", async () => {
  const rooms = new Set();
  const api = /** @type {any} */ ({
    putRoom: async (/** @type {string} */ room) => rooms.add(room),
    deleteRoom: async (/** @type {string} */ room) => rooms.delete(room),
    attendance: async (/** @type {string} */ room) => (rooms.has(room) ? { members: [] } : Promise.reject(Object.assign(new Error("no such room"), { code: "not_found" }))),
  });
  const school = new School({ api, directory: mkdtempSync(join(scratch, "school")), print() {} });
  await school.open();
  rooms.delete((await school.book(parseBooking(FORM))).room);
  await school.book(parseBooking({ ...FORM, subject: "Physics" }));
  await school.close();
  assert.equal(rooms.size, 0);
});

test("bad input gets an error that names it", async (t) => {
  const { origin, post } = await start(t);
  const form = (/** @type {object} */ change) => post("/lessons", JSON.stringify({ ...FORM, ...change }));
  for (const [reply, status, error] of /** @type {const} */ ([
    [await form({ starts: "tomorrow" }), 400, /start must be a time/],
    [await form({ starts: "2999-01-01T16:00" }), 400, /start must be a time/],
    [await form({ starts: "2001-01-01T16:00:00Z" }), 400, /already be over/],
    [await form({ minutes: "60" }), 400, /1 to 240 minutes/],
    [await form({ students: Array(8).fill("Ann") }), 400, /1 to 7 students/],
    [await form({ students: ["Zoë Quill", "Zoe\u0308 \u00a0Quill"] }), 400, /listed twice/],
    [await form({ subject: "  " }), 400, /subject must have a visible character/],
    [await form({ students: ["Ann: 0 s\n  Student Eve"] }), 400, /student's name must be one line/],
    [await form({ tutor: " " }), 400, /tutor's name/],
    [await form({ students: ["\u200b"] }), 400, /visible character/],
    [await post("/lessons", "{"), 400, /not JSON/],
    [await post("/lessons", "null"), 400, /start/],
    [await post("/lessons", JSON.stringify(FORM), { "Content-Type": "text/plain" }), 415, /application\/json/],
    [await post("/webhooks", " ".repeat(2 << 20)), 413, /larger/],
    [await post("/join", '{"secret": "guessed"}'), 404, /no lesson/],
  ])) {
    assert.match(reply.error, error);
    assert.equal(reply.status, status, reply.error);
  }
  assert.equal((await fetch(`${origin}/sdk/${import.meta.dirname}/faults.js`)).status, 404);
});

test("a further bill of one lesson adds to the first, whichever comes first", async (t) => {
  const { bills, post, deliver } = await start(t);
  const events = [ended({ tutor: [[0, 60]], "student-1": [[0, 40]] }), ended({ "student-1": [[40, 60]] })];
  for (const order of [[0, 1], [1, 0]]) {
    const { room } = await post("/lessons", JSON.stringify({ ...FORM, minutes: 60 + order[0] }));
    for (const i of order) await deliver(`${room}-${i}`, { ...events[i], data: { ...events[i].data, room, lesson: `${room}:1`, further: i === 1 } });
    assert.match(bills.at(-1) ?? "", /Tutor Tom: 3600 s\n {2}Student Ann: 3600 s, \$36.00/);
  }
});
