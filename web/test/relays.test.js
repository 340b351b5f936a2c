// The SDK's shell around the failover machine. The machine's own rules are in scripts.test.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { CONTROL, MESSAGES } from "../sdk/connections/channel.js";
import { Connection } from "../sdk/connections/connection.js";
import { Failover } from "../sdk/connections/failover.js";
import { Lane } from "../sdk/connections/lane.js";
import { relay, World } from "./lib/world.js";

const ROUTE = { type: "route", route: { epoch: 1, revision: 1, owner: relay("a"), standbys: [relay("b"), relay("c")] } };
const WELCOME = { type: "welcome", relay: "a", member: "me", connection: "a1" };
const part = (/** @type {string} */ id, sdp = id) => ({ relay: id, connection: `${id}1`, sdp });
const answers = (/** @type {World} */ world) => world.socket("a").sent.filter(({ type }) => type === "answer");

/** A client whose connections with the owner, a, and the standbys, b and c, are up. @param {import("node:test").TestContext} t */
async function joined(t) {
  const world = new World(t);
  await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp: "a", standbys: [part("b"), part("c")] });
  await world.tick(10);
  assert.ok(world.relays.flowing);
  assert.equal(world.relays.owner?.relay, "a", "bytes alone are no takeover");
  return world;
}

test("one answer covers the owner and its standbys, and the first standby's socket attaches", async (t) => {
  const world = await joined(t);
  const standbys = [{ relay: "b", sdp: "answer to b" }, { relay: "c", sdp: "answer to c" }];
  assert.deepEqual(answers(world), [{ type: "answer", id: 1, sdp: "answer to a", standbys }]);
  const dials = world.sockets.map(({ url }) => [url.host, url.searchParams.get("standbys"), url.searchParams.get("connection")]);
  assert.deepEqual(dials, [["a", "1", null], ["b", "1", "b1"]]);
});

test("an answer leaves out a standby whose SDP fails, and a relay that is no standby", async (t) => {
  const world = await joined(t);
  await world.socket("a").say({ type: "offer", id: 2, standbys: [part("b", "bad"), part("c"), part("d")] });
  assert.deepEqual(answers(world)[1], { type: "answer", id: 2, standbys: [{ relay: "c", sdp: "answer to c" }] });
});

test("answers keep their order, and a connection that closes in mid-answer holds none up", async (t) => {
  const world = await joined(t);
  await world.socket("a").say({ type: "offer", id: 2, standbys: [part("c", "slow")] }, { type: "offer", id: 3, sdp: "a" });
  assert.equal(answers(world).length, 1);
  await world.socket("a").say({ type: "route", route: { ...ROUTE.route, revision: 2, standbys: [relay("b")] } });
  assert.deepEqual(answers(world).map(({ id }) => id), [1, 2, 3]);
});

test("a slow device keeps the connection whose offer it is still answering, unless it is stuck", async (t) => {
  for (const [seconds, state] of /** @type {const} */ ([[9, "new"], [13, "closed"]])) {
    await t.test(`for ${seconds} s`, async (t) => {
      const world = new World(t);
      await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp: "slow" });
      await world.tick(10 * seconds);
      assert.equal(world.connection("slow").connectionState, state);
    });
  }
});

test("a slow device pings each second while it answers, and keeps its socket whether or not a pong comes", async (t) => {
  const world = await joined(t);
  const socket = world.socket("a");
  await socket.say({ type: "offer", id: 2, sdp: "slow" });
  await world.tick(25);
  await socket.say({ type: "pong" });
  await world.connection("slow").finish();
  await world.tick(20);
  assert.deepEqual(socket.sent.slice(-3).map(({ type }) => type), ["ping", "ping", "answer"]);
  assert.equal(socket.readyState, 1);
});

/**
 * Collects the requests for a ticket. The one of that number is answered, and the others hang.
 * @param {World} world
 * @param {number} answered
 * @param {() => Response} reply
 */
function ticketRequests(world, answered, reply) {
  /** @type {string[]} */
  const queries = [];
  world.fetch = async (url) => (url.startsWith("http://a/v1/ticket") && queries.push(new URL(url).search) === answered ? reply() : new Promise(() => {}));
  return queries;
}

test("a join whose first socket stalls in TCP's back-off, as do two requests for a ticket, takes under a second", async (t) => {
  const world = new World(t);
  const messages = [ROUTE, WELCOME, { type: "offer", id: 1, sdp: "a" }];
  const queries = ticketRequests(world, 3, () => Response.json(messages));
  while (!world.relays.flowing && world.now < 20_000) await world.tick(1);
  assert.ok(world.now < 1000, `it took ${world.now} ms`);
  assert.deepEqual(queries, Array(3).fill(world.socket("a").url.search), "each request is the socket's own dial");
  await world.socket("a").say(...messages);
  assert.deepEqual([world.connections.length, answers(world).length], [1, 1], "the WebSocket's copies change nothing");
});

test("the requests for a ticket are few, and end when the relay is busy or has none, or the offer has come", async (t) => {
  for (const [name, status, requests] of /** @type {const} */ ([["no reply", 0, 6], ["busy", 202, 1], ["crowded", 204, 1], ["an older relay", 404, 1], ["a prompt WebSocket", 0, 0]])) {
    await t.test(name, async (t) => {
      const world = new World(t);
      const queries = ticketRequests(world, status ? 1 : 0, () => new Response(status === 204 ? null : new ReadableStream(), { status }));
      if (requests === 0) await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp: "a" });
      await world.tick(20);
      assert.equal(queries.length, requests);
      assert.equal(world.socket("a").readyState, 1);
    });
  }
});

test("a client that is told `queued` makes no other dial, and asks for no ticket", async (t) => {
  const world = new World(t);
  const queries = ticketRequests(world, 0, assert.fail);
  for (let second = 0; second < 10; second++) {
    await world.socket("a").say({ type: "queued" });
    await world.tick(10);
  }
  assert.deepEqual([world.sockets.length, world.socket("a").readyState, queries.length], [1, 1, 0]);
});

test("a newcomer who has been told that the cluster is busy asks for no ticket with its next dials", async (t) => {
  const world = new World(t);
  let requests = 0;
  world.fetch = () => new Promise(() => requests++);
  await world.socket("a").say({ type: "error", error: { code: "unavailable", message: "" } });
  await world.tick(50);
  assert.ok(world.sockets.length > 1);
  assert.equal(requests, 0);
});

test("a join is not given up for its wait in line, until two minutes have passed", async (t) => {
  for (const [seconds, refusals] of /** @type {const} */ ([[115, []], [125, ["unreachable"]]])) {
    await t.test(`after ${seconds} s`, async (t) => {
      const world = new World(t);
      for (let second = 0; second < seconds; second++) {
        await world.socket("a").say({ type: "queued" });
        await world.tick(10);
      }
      await world.socket("a").say({ type: "error", error: { code: "unavailable", message: "" } });
      assert.deepEqual(world.refusals, refusals);
    });
  }
});

test("a search for a lost room asks for tickets too, but not from the relay whose connection it names", async (t) => {
  const world = new World(t);
  await world.socket("a").say(ROUTE, { ...ROUTE, route: { ...ROUTE.route, revision: 2, standbys: [] } }, WELCOME, { type: "offer", id: 1, sdp: "a" });
  await world.tick(10);
  const asked = new Set();
  world.fetch = (url) => new Promise(() => url.includes("/v1/ticket") && asked.add(new URL(url).host));
  world.connection("a").silent = true;
  world.socket("a").dispatchEvent(new Event("close"));
  await world.tick(15);
  assert.deepEqual(["a", "b"].map((id) => world.socket(id).url.searchParams.get("connection")), ["a1", "a1"]);
  assert.deepEqual([...asked], ["b", "c"]);
});

test("a move to a relay whose kept connection has not announced it asks for a ticket", async (t) => {
  const { step } = Failover.prototype;
  t.mock.method(Failover.prototype, "step", /** @this {Failover} @param {Parameters<typeof step>} event */ function (...event) {
    this.keepConnections();
    return step.apply(this, event);
  });
  const world = await joined(t);
  const queries = ticketRequests(world, 0, assert.fail);
  world.connection("a").silent = true;
  await world.socket("b").say({ type: "route", route: { epoch: 2, revision: 2, owner: relay("b"), standbys: [relay("a")] } });
  await world.tick(6);
  assert.equal(queries.length, 0, "nobody waits for a standby");
  await world.socket("b").say({ type: "route", route: { epoch: 2, revision: 3, owner: relay("b") } });
  world.socket("a").dispatchEvent(new Event("close"));
  await world.socket("b").say({ type: "route", route: { epoch: 3, revision: 4, owner: relay("a") } });
  await world.tick(6);
  assert.match(queries[0], /connection=a1/);
});

test("a client that keeps dialling makes twelve requests for tickets, and then one in 2 s", async (t) => {
  const world = new World(t);
  const queries = ticketRequests(world, 0, assert.fail);
  for (let dials = 0; dials < 10; dials++) {
    await world.tick(10);
    world.socket("a").dispatchEvent(new Event("close"));
  }
  assert.ok(queries.length >= 12 && queries.length <= 12 + 5, `it made ${queries.length}`);
});

test("messages are paced on a connection whose channel opened before the join", async (t) => {
  const world = new World(t);
  let sent = 0;
  const channel = { readyState: "open", send: (/** @type {Uint8Array} */ frame) => (sent += frame.length) };
  t.mock.method(RTCPeerConnection.prototype, "createDataChannel", () => channel);
  t.after(() => (channel.readyState = "closed"));
  const connection = new Connection({ relay: "a", id: "prepared" }, { iceServers: [], viaTurn: false }, () => {});
  await connection.answer({ sdp: "a\nm=application 9" });
  connection.pace = world.relays.messages.pace;
  connection.sendValue(MESSAGES, new Uint8Array(30_000));
  await world.tick(1, 0);
  assert.ok(sent > 1000 && sent < 3000, `${sent} bytes left at once`);
});

test("after a gap, an owner with no media to send is heard by a report or a message, but not by its signalling", async (t) => {
  const world = new World(t);
  /** @type {{onmessage: (event: object) => void}} */
  const channel = { onmessage() {} };
  t.mock.method(RTCPeerConnection.prototype, "createDataChannel", () => channel);
  const sdp = "a\nm=application 9";
  await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp });
  const peer = world.connection(sdp);
  const message = () => {
    const lane = new Lane(MESSAGES);
    lane.send(new Uint8Array(1));
    channel.onmessage({ data: lane.poll(world.now) });
  };
  const report = () => peer.stats.push({ type: "remote-inbound-rtp", kind: "video", roundTripTimeMeasurements: 1 });
  const signalForASecond = async () => {
    for (let i = 0; i < 10; i++) {
      channel.onmessage({ data: Uint8Array.of(CONTROL) });
      await world.tick(1);
    }
  };
  await world.tick(3);
  t.mock.method(world.relays.messages, "receive", () => {});
  for (const prove of [report, message]) {
    peer.silent = true;
    await world.tick(2);
    peer.silent = false;
    await signalForASecond();
    assert.equal(world.relays.flowing, false);
    prove();
    await signalForASecond();
    assert.equal(world.relays.flowing, true);
  }
});

test("a late sign of life beside a little signalling is no silence of an owner with no media to send", async (t) => {
  const world = new World(t);
  /** @type {{onmessage: (event: object) => void}} */
  const channel = { onmessage() {} };
  t.mock.method(RTCPeerConnection.prototype, "createDataChannel", () => channel);
  const sdp = "a\nm=application 9";
  await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp });
  const peer = world.connection(sdp);
  const counted = { type: "candidate-pair", packetsReceived: 0 };
  peer.stats.push(counted);
  /** @type {(frames: number, signsOfLife: number) => Promise<unknown>} */
  const tickWith = (frames, signsOfLife) => {
    for (let i = 0; i < frames; i++) channel.onmessage({ data: Uint8Array.of(CONTROL) });
    counted.packetsReceived += frames + signsOfLife;
    peer.silent = frames + signsOfLife === 0;
    return world.tick(1);
  };
  for (let tick = 0; tick < 3; tick++) await tickWith(0, 1);
  for (const frames of [1, 3, 6]) {
    await tickWith(0, 0);
    for (let tick = 0; tick < 12; tick++) {
      await tickWith(tick < 2 ? frames : 0, Number(tick > 0));
      assert.ok(world.relays.flowing, `${tick} ticks after the first ${frames} frames`);
    }
  }
  await tickWith(0, 0);
  for (let tick = 0; tick < 6; tick++) await tickWith(3, 0);
  assert.equal(world.relays.flowing, false, "the channel alone is no sign of life");
});

test("an offer whose socket has gone before its turn holds up no other", async (t) => {
  const world = await joined(t);
  const connection = world.connection("a");
  for (const [id, sdp] of /** @type {const} */ ([[2, "slow"], [3, "a"], [4, "a"]])) {
    world.socket("a").dispatchEvent(new Event("close"));
    await world.tick(20);
    await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id, sdp });
  }
  await connection.finish();
  assert.deepEqual([answers(world).map(({ id }) => id), connection.offers], [[4], 3]);
});

for (const standby of ["b", "c"]) {
  for (const sign of [{ type: "outbound-rtp", pliCount: 1 }, { type: "inbound-rtp", packetsReceived: 1 }]) {
    test(`one tick of a hidden tab finds ${standby}'s takeover in ${sign.type}, though the old owner still sends`, async (t) => {
      const world = await joined(t);
      world.connection(standby).stats = [sign];
      await world.tick(1, 1000);
      assert.equal(world.relays.owner?.relay, standby);
      assert.equal(world.connection("a").connectionState, "closed");
    });
  }
}

test("a standby's first packet needs no tick, and an unmute without one moves nothing", async (t) => {
  const world = await joined(t);
  await world.connection("c").unmute();
  assert.equal(world.relays.owner?.relay, "a");
  world.connection("c").stats = [{ type: "inbound-rtp", packetsReceived: 1 }];
  await world.connection("c").unmute();
  assert.equal(world.relays.owner?.relay, "c");
});

test("TURN is used once UDP has found no path, for standbys too", async (t) => {
  const world = new World(t);
  const turn = (/** @type {string} */ id) => ({ ice_servers: [{ urls: [`turn:${id}`] }] });
  await world.socket("a").say(ROUTE, { ...WELCOME, ...turn("a") }, { type: "offer", id: 1, sdp: "blocked" });
  await world.tick(20);
  await world.socket("a").say(ROUTE, { ...WELCOME, ...turn("a"), connection: "a2" }, { type: "offer", id: 1, standbys: [{ ...part("b"), ...turn("b") }] });
  assert.deepEqual(world.connections.map(({ config }) => config.iceServers), [undefined, turn("a").ice_servers, turn("b").ice_servers]);
});

test("the standbys' connections do not wait out their time once the owner's has turned to TURN", async (t) => {
  const world = new World(t);
  const ice_servers = [{ urls: ["turn:a"] }];
  await world.socket("a").say(ROUTE, { ...WELCOME, ice_servers }, { type: "offer", id: 1, sdp: "blocked", standbys: ["b", "c"].map((id) => ({ ...part(id, "blocked"), ice_servers })) });
  await world.tick(24);
  await world.socket("a").say(ROUTE, { ...WELCOME, ice_servers, connection: "a2" }, { type: "offer", id: 1, sdp: "a" });
  await world.tick(1);
  assert.deepEqual(world.socket("a").sent.flatMap(({ type, relay }) => (type === "reopen" ? [relay] : [])), ["b", "c"]);
});

test("a request for statistics settles when its connection closes", async (t) => {
  const world = await joined(t);
  world.connection("a").hangs = true;
  const asked = world.relays.owner?.getStats();
  world.relays.leave();
  assert.equal(await asked, undefined);
});

test("each dial is older than the last, though the clock is set back, and counts a sleep", async (t) => {
  let ofDay = 1e12;
  t.mock.method(Date, "now", () => ofDay);
  const world = await joined(t);
  const ages = [];
  for (const jump of [0, -600_000, 3_600_000]) {
    ofDay += jump;
    world.socket("a").dispatchEvent(new Event("close"));
    await world.tick(20);
    ages.push(Number(world.socket("a").url.searchParams.get("age")));
    await world.socket("a").say(ROUTE, WELCOME);
  }
  assert.ok(ages[0] < ages[1] && ages[1] < 10_000 && ages[2] > 3_600_000, String(ages));
});

test("a device that sleeps through its join does not dial when it wakes", async (t) => {
  let ofDay = 1e12;
  t.mock.method(Date, "now", () => ofDay);
  const world = new World(t);
  const dials = world.sockets.length;
  ofDay += 3_600_000;
  world.socket("a").dispatchEvent(new Event("close"));
  await world.tick(20);
  assert.deepEqual([world.sockets.length, world.refusals[0]], [dials, "unreachable"]);
});

test("each dial names the highest route so far", async (t) => {
  const world = await joined(t);
  await world.socket("a").say({ ...ROUTE, route: { ...ROUTE.route, revision: 7 } }, ROUTE);
  world.socket("a").dispatchEvent(new Event("close"));
  await world.tick(20);
  assert.deepEqual([world.sockets[0], world.socket("a")].map(({ url }) => url.searchParams.get("seen")), [null, "1.7"]);
});

test("state and views go once on every socket, a later one too", async (t) => {
  const world = await joined(t);
  const views = /** @type {const} */ ({ member: "ann", track: "camera", size: "off" });
  for (let i = 0; i < 2; i++) world.relays.view([views]);
  await world.socket("b").say(ROUTE, { ...WELCOME, relay: "b", connection: "b1" });
  const said = (/** @type {string} */ node) => world.socket(node).sent.flatMap(({ type, views }) => (type === "state" ? [type] : views ? [views] : []));
  assert.deepEqual([said("a"), said("b")], [["state", [], [views]], ["state", [views]]]);
});

test("a pause is of one track, and ends when its member leaves", async (t) => {
  const world = await joined(t);
  const of = (/** @type {string} */ type, /** @type {string | undefined} */ track) => ({ type, member: "ann", track });
  await world.socket("a").say(of("paused", undefined), of("paused", "screen"), of("resumed", "camera"));
  assert.deepEqual(world.relays.owner?.paused, new Map([["ann", new Set(["screen"])]]));
  await world.socket("a").say({ type: "roster", people: [] });
  assert.equal(world.relays.owner?.paused.size, 0);
});

test("a final error ends the stay", async (t) => {
  const world = await joined(t);
  await world.socket("b").say({ type: "error", error: { code: "removed", final: true } });
  assert.deepEqual(world.refusals, ["removed"]);
});

for (const [name, { online, silent, again }] of Object.entries({
  "a silence after a change of network starts over within a second": { online: true, silent: true, again: true },
  "a change of network that the connection survives costs nothing": { online: true, silent: false, again: false },
  "a silence alone leaves time for a takeover": { online: false, silent: true, again: false },
})) {
  test(name, async (t) => {
    const world = await joined(t);
    const [socket, connection] = [world.socket("a"), world.connection("a")];
    connection.silent = silent;
    if (online) world.window.dispatchEvent(new Event("online"));
    await world.tick(9);
    assert.deepEqual([connection.connectionState === "closed", world.socket("a") !== socket], [again, again]);
  });
}

test("a member who has joined without a revision goes on dialling, unless the device sleeps", async (t) => {
  let ofDay = 1e12;
  t.mock.method(Date, "now", () => ofDay);
  const world = new World(t);
  const welcome = [{ ...ROUTE, route: { ...ROUTE.route, revision: 0, standbys: [] } }, WELCOME];
  await world.socket("a").say(...welcome, { type: "offer", id: 1, sdp: "a" });
  const redial = async () => {
    await world.tick(10);
    world.socket("a").dispatchEvent(new Event("close"));
    await world.tick(10);
  };
  while (world.now < 30_000) {
    await redial();
    await world.socket("a").say(...welcome);
  }
  assert.deepEqual([world.relays.flowing, world.refusals.length], [true, 0]);
  ofDay += 3_600_000;
  const dials = world.sockets.length;
  await redial();
  await world.tick(5); // with its jitter, a pause is up to 2.5 s
  assert.deepEqual([world.refusals[0], world.sockets.length], ["unreachable", dials]);
});

test("a short silence interrupts only a lesson in which someone else sends", async (t) => {
  for (const sending of [true, false]) {
    await t.test(`sending: ${sending}`, async (t) => {
      const world = await joined(t);
      await world.socket("a").say({ type: "roster", people: [{ member: "me" }, { member: "ann", tracks: [{ id: "microphone", sending }] }] });
      world.connection("a").silent = true;
      await world.tick(12);
      assert.equal(world.relays.flowing, !sending);
      await world.tick(10);
      assert.equal(world.relays.flowing, false);
    });
  }
});

/** @param {import("node:test").TestContext} t */
function inVisiblePage(t) {
  Object.assign(globalThis, { document: { hidden: false } });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
}

test("a page's own stall is no silence of its relay, and a real one after it still shows", async (t) => {
  inVisiblePage(t);
  const world = await joined(t);
  world.connection("a").silent = true; // its packets wait in the browser's queues
  await world.tick(1, 900);
  assert.ok(world.relays.flowing);
  await world.tick(4);
  assert.ok(!world.relays.flowing);
});

test("a swamped page keeps a connection that is slow to come up, but not for ever", async (t) => {
  inVisiblePage(t);
  const world = new World(t);
  await world.socket("a").say(ROUTE, WELCOME, { type: "offer", id: 1, sdp: "blocked" });
  const connection = world.connection("blocked");
  await world.tick(7, 1000);
  assert.notEqual(connection.connectionState, "closed");
  await world.tick(2, 1000);
  assert.equal(connection.connectionState, "closed");
});

test("a page that wakes hidden, and is shown before its next tick, still notices a silent relay", async (t) => {
  inVisiblePage(t);
  const world = await joined(t);
  Object.assign(document, { hidden: true });
  world.now += 600_000;
  await world.socket("a").say(ROUTE);
  Object.assign(document, { hidden: false });
  await world.tick(1);
  assert.ok(world.relays.flowing);
  world.connection("a").silent = true;
  await world.tick(7);
  assert.ok(!world.relays.flowing);
});
