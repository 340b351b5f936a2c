import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "./lib/world.js";

/** A client that has a session with the owner, a, and with the standby, b. @param {import("node:test").TestContext} t */
async function joined(t) {
  const world = new World(t);
  await world.pass(1000);
  assert.deepEqual(world.told("dial").map(({ node }) => node), ["a", "b"]);
  assert.ok(world.relays.flowing);
  return world;
}

test("a takeover uses the warm session, and is confirmed once", async (t) => {
  const world = await joined(t);
  world.cut.add("a");
  world.moveTo("b");
  world.say("b", { type: "route", route: world.route });
  await world.pass(300);
  assert.deepEqual(world.told("switched").map(({ node, epoch }) => [node, epoch]), [["a", 1], ["b", 2]]);
  assert.equal(world.told("dial").length, 2);
  assert.ok(world.relays.flowing);
});

test("the new owner's media is enough to switch, and its late route changes nothing", async (t) => {
  const world = await joined(t);
  world.cut.add("a");
  world.moveTo("b", false);
  await world.pass(600);
  const { owner } = world.relays;
  assert.equal(owner?.relay, "b");
  world.say("b", { type: "route", route: world.route });
  await world.pass(100);
  assert.equal(world.relays.owner, owner);
  assert.deepEqual(world.told("switched").map(({ epoch }) => epoch), [1, 2]);
});

test("an old route, from a relay that wakes, is ignored", async (t) => {
  const world = await joined(t);
  const old = world.route;
  world.moveTo("b");
  world.say("b", { type: "route", route: old });
  await world.pass(1000);
  assert.equal(world.relays.owner?.relay, "b");
});

for (const [fault, cause] of Object.entries({
  "falls silent": (/** @type {World} */ world) => world.cut.add("a"),
  "cannot hear us": (/** @type {World} */ world) => world.say("b", { type: "unheard" }),
})) {
  test(`an owner that ${fault} draws a complaint to the standby`, async (t) => {
    const world = await joined(t);
    cause(world);
    await world.pass(500);
    assert.equal(world.told("complain").length, 0);
    await world.pass(700);
    assert.deepEqual(new Set(world.told("complain").map(({ node, epoch }) => `${node} ${epoch}`)), new Set(["b 1"]));
  });
}

for (const outage of [300, 900, 2500, 4500, 7000, 12_000]) {
  test(`our own outage of ${outage} ms draws no complaint, and ends by itself`, async (t) => {
    const world = await joined(t);
    world.cut = new Set(["a", "b", "c"]);
    await world.pass(outage);
    world.cut.clear();
    await world.pass(8000);
    assert.deepEqual(world.told("complain"), []);
    assert.ok(world.relays.flowing);
  });
}

for (const [blocked, complains] of /** @type {const} */ ([[3000, false], [8000, true]])) {
  test(`a joiner whose dials to the owner hang for ${blocked} ms ${complains ? "complains" : "gets in unaided"}`, async (t) => {
    const world = new World(t);
    world.route = { epoch: 1, owner: { id: "b", url: "http://b" }, standby: { id: "a", url: "http://a" } };
    world.cut.add("b");
    await world.pass(blocked);
    world.cut.clear();
    await world.pass(1500);
    assert.equal(world.told("complain").length > 0, complains);
    assert.ok(complains || world.relays.flowing);
  });
}

test("when both relays are dead, a third node is found within 2 s", async (t) => {
  const world = await joined(t);
  world.cut = new Set(["a", "b"]);
  world.moveTo("c");
  await world.pass(2000);
  assert.equal(world.relays.owner?.relay, "c");
  assert.ok(world.relays.flowing);
});

test("a new standby is found though the owner's word of it never comes", async (t) => {
  const world = await joined(t);
  world.moveTo("b");
  await world.pass(100);
  world.route = { ...world.route, revision: 2, standby: { id: "c", url: "http://c" } };
  await world.pass(3000);
  assert.ok(world.sockets.some(({ node }) => node === "c"));
});

test("an isolated owner with no standby is left for the room's new owner", async (t) => {
  const world = await joined(t);
  world.moveTo("b");
  await world.pass(10_000);
  world.moveTo("c", false);
  world.say("b", { type: "isolated" });
  await world.pass(300);
  assert.equal(world.relays.owner?.relay, "c");
});

test("a standby whose signalling stalls is kept, since its media needs none", async (t) => {
  const world = await joined(t);
  world.cut.add("b");
  world.say("a", { type: "offer", id: 2, sdp: "a", streams: [{ member: "newcomer" }] });
  await world.pass(5000);
  assert.equal(world.told("dial").length, 2);
});

test("a bad token on the standby spares the lesson, but a removal does not", async (t) => {
  const world = await joined(t);
  for (const code of ["bad_token", "removed"]) {
    world.say("b", { type: "error", error: { code, final: true } });
    await world.pass(1000);
  }
  assert.deepEqual(world.refusals, ["removed"]);
});
