import assert from "node:assert/strict";
import { test } from "node:test";
import { Lane } from "../sdk/connections/lane.js";
import { Endpoint } from "../sdk/messages/endpoint.js";
import { Pace } from "../sdk/messages/pace.js";
import { AGES, AUDIENCE, DELIVERY, OUTCOME, OWN_AGE, POST, RECEIPT, REPOST, RESUME, write } from "../sdk/messages/wire.js";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { Messenger } from "./lib/messenger.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime } from "./lib/timed.js";

const DTLS_1_2 = { "media.peerconnection.dtls.version.max": 771 };
const MARKUP = "<img src=x>Ada";

function newEndpoint() {
  const state = { now: 0, got: /** @type {unknown[]} */ ([]), sent: /** @type {Uint8Array[]} */ ([]) };
  const uplink = { send: (/** @type {Uint8Array} */ value) => state.sent.push(value) > 0 };
  return { state, uplink, endpoint: new Endpoint(({ data }) => state.got.push(data), () => state.now) };
}

test("a message that breaks a rule is refused at once, and is not sent", async () => {
  const { endpoint, uplink, state } = newEndpoint();
  /** @type {any[][]} */
  const invalid = [[{}], [7], ["\ud83d"], ["x", ["bob"]], ["x", "bob"], ["x", { too: ["bob"] }], ["x", { to: null }], ["x", { to: [{}] }], ["x", { topic: "é".repeat(65) }]];
  for (const [data, options] of invalid) await assert.rejects(endpoint.send(data, options), { code: "invalid" });
  await assert.rejects(endpoint.send("é".repeat(16 * 1024 + 1)), { code: "too_large" });
  await endpoint.send("for nobody", { to: [] });
  endpoint.flush(uplink);
  assert.deepEqual(state.sent, []);

  const pending = Array.from({ length: 64 }, () => assert.rejects(endpoint.send(new ArrayBuffer(32 * 1024)), { code: "timeout" }));
  await assert.rejects(endpoint.send("x"), { code: "backlog" });
  state.now = 30_000;
  endpoint.flush();
  pending.push(assert.rejects(endpoint.send("x"), { code: "ended" }));
  endpoint.close();
  await Promise.all(pending);
});

test("a page tells its own age before it confirms an outcome of no message, even on a full link", () => {
  const { endpoint, uplink, state } = newEndpoint();
  let refusals = 1;
  const link = { send: (/** @type {Uint8Array} */ value) => refusals-- <= 0 && uplink.send(value) };
  endpoint.receive(link, 3, write(OUTCOME, 3, 7, 0, "", []));
  endpoint.receive(link, 3, write(OUTCOME, 3, 8, 1, "", []));
  endpoint.flush();
  state.now = 900;
  endpoint.flush();
  endpoint.flush();
  assert.deepEqual(state.sent, [write(OWN_AGE, 3, 7, 901), write(RECEIPT, 3, 8, 7)]);
});

test("a page drops repeats, cancelled values and a former owner's, and posts again when it is asked", async () => {
  const { endpoint, uplink, state } = newEndpoint();
  const delivery = (/** @type {number[]} */ [epoch, client, seq], /** @type {string} */ text) => write(DELIVERY, "ann", epoch, 1, client, seq, "", 1, text);
  for (const value of [
    delivery([2 ** 40, 7, 1], "first"), delivery([2 ** 40, 7, 1], "repeat"), delivery([2 ** 40, 7, 2], "cancelled").subarray(0, -1),
    delivery([2, 7, 3], "former"), delivery([2 ** 40, 8, 1], "after a reload"), new Uint8Array(1),
  ]) endpoint.receive(uplink, 1, value);
  assert.deepEqual(state.got, ["first", "after a reload"]);

  const sent = endpoint.send("x");
  endpoint.flush(uplink);
  endpoint.receive(uplink, 1, write(REPOST, 2 ** 40, 0));
  endpoint.flush(uplink);
  endpoint.flush(uplink);
  assert.equal(state.sent.filter(([kind]) => kind === POST).length, 2);
  endpoint.receive(uplink, 1, write(OUTCOME, 2 ** 40, 2, 1, "", []));
  await sent;
});

test("a receipt lists each value that has come whole from one relay, the last first", () => {
  const { endpoint, uplink, state } = newEndpoint();
  const delivery = (/** @type {number} */ epoch, /** @type {number} */ number) => write(DELIVERY, "ann", epoch, number, 7, number, "", 1, "x");
  for (const value of [delivery(1, 2), delivery(2, 3), delivery(2, 4).subarray(0, -1), delivery(2, 5)]) endpoint.receive(uplink, 1, value);
  endpoint.flush();
  assert.deepEqual(state.sent, [write(RECEIPT, 2, 5, 3)]);
});

test("a page that is asked says what it has, even if that is nothing", () => {
  const { endpoint, uplink, state } = newEndpoint();
  endpoint.flush(uplink);
  endpoint.receive(uplink, 1, write(REPOST, 1, 0));
  endpoint.flush(uplink);
  assert.deepEqual(state.sent, [write(RESUME, new Uint8Array())]);
});

test("a page that is asked only for ages posts nothing again", () => {
  const { endpoint, uplink, state } = newEndpoint();
  endpoint.send("x");
  endpoint.flush(uplink);
  endpoint.receive(uplink, 1, write(REPOST, 1, 0, 1));
  endpoint.flush(uplink);
  assert.deepEqual(state.sent.map(([kind]) => kind), [POST, RESUME, AGES]);
});

test("a page tells each new relay its messages' audience and what it has, before it posts again", () => {
  const { endpoint, uplink, state } = newEndpoint();
  endpoint.send("x");
  endpoint.receive(uplink, 1, write(AUDIENCE, 1, 0, Uint8Array.of(1, 0)));
  endpoint.receive(uplink, 1, write(DELIVERY, "ann", 1, 1, 7, 9, "", 1, "hello"));
  endpoint.flush(uplink);
  state.sent.length = 0;
  state.now += 700;
  endpoint.flush({ ...uplink });
  assert.deepEqual(state.sent, [write(RESUME, Uint8Array.of(1, 0), "ann", 7, 9), write(AGES, 1, 700), write(POST, 1, 0, [], "", 1, "x")]);
});

/**
 * Floods an uplink that has no estimate and a round trip of 40 ms, in virtual time.
 * @param {number} spareBps
 */
function flood(spareBps) {
  const [pace, page, relay] = [new Pace(), new Lane(1), new Lane(1)];
  /** @type {{at: number, frame: Uint8Array}[]} */
  const underWay = [];
  let [freeAt, queuedMs, bytes] = [0, 0, 0];
  for (let now = 0; now < 20_000; now++) {
    if (page.backlog < 16_000) page.send(new Uint8Array(4000));
    for (; underWay[0]?.at <= now; underWay.shift()) bytes += 4000 * relay.receive(underWay[0].frame).length;
    for (let frame; (frame = relay.poll(now)); ) page.receive(frame);
    pace.echoed(now, page);
    for (let frame; pace.due <= now && (frame = page.poll(now)); pace.chargeFrame(now, frame.length, page)) {
      freeAt = Math.max(freeAt, now) + (8000 * (frame.length + 100)) / spareBps;
      underWay.push({ at: freeAt + 40, frame });
    }
    queuedMs += Math.max(0, freeAt - now) / 20_000;
  }
  return { queuedMs, bps: (8 * bytes) / 20 };
}

test("a flood keeps a thin uplink's queue short, uses an ample one, and makes the camera yield", () => {
  const [thin, ample] = [flood(150_000), flood(10_000_000)];
  assert.ok(thin.queuedMs < 60 && thin.bps > 80_000 && ample.bps > 200_000, JSON.stringify({ thin, ample }));
  const pace = new Pace();
  pace.follow(0, { level: "good", uplink_estimate_bps: 280_000 }, 0);
  pace.charge(2000, 100);
  assert.equal(pace.cameraBps(2000), Infinity);
  pace.charge(2000, 4000);
  assert.deepEqual([pace.cameraBps(2000), pace.cameraBps(7000)], [80_000, Infinity]);
});

test("messages between browsers, of which one has no control channel", async (t) => {
  const [cluster, modern, older] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox(DTLS_1_2))]);
  const link = { name: "mobile15" };
  const { id, members } = await cluster.room({ link }, {}, {});
  const all = await Promise.all([modern, modern, older].map((browser, i) => Messenger.join(browser, cluster, members[i])));
  const [tutor, student] = all;

  await t.test("text and bytes arrive unchanged, and only where they are sent", async () => {
    const inboxes = await Promise.all(all.map(({ inPage }) => inPage.evaluateHandle(({ lesson }) => {
      const inbox = /** @type {unknown[]} */ ([]);
      lesson.on("message", ({ from, topic, data }) => inbox.push([from, topic, typeof data === "string" ? encodeURI(data) : [data.buffer.byteLength, data.at(-1)]]));
      return inbox;
    })));
    const failure = await student.inPage.evaluate(async ({ lesson }) => {
      const bytes = new Uint8Array(32 * 1024 + 1).fill(255).subarray(1);
      const sent = [lesson.send("\ufeff<😀\0", { topic: "größe" }), lesson.send(bytes, { to: ["m2"] })];
      bytes.fill(0);
      await Promise.all(sent);
      return lesson.send("", { to: ["m0", "nobody"] }).catch(({ code, members }) => [code, members]);
    });
    const text = ["m1", "größe", encodeURI("\ufeff<😀\0")];
    assert.deepEqual(failure, ["undelivered", ["nobody"]]);
    assert.deepEqual(await Promise.all(inboxes.map((inbox) => inbox.jsonValue())), [[text, ["m1", "", ""]], [], [text, ["m1", "", [32 * 1024, 255]]]]);
  });

  await t.test("none is lost or repeated when the relay dies during one member's outage", async () => {
    const { pid } = await cluster.node(id, "owner");
    const sendAll = (/** @type {number} */ count) => Promise.all(all.map((one) => one.send({ count, perSecond: 60 })));
    await sendAll(30);
    await members[0].setLink({ ...link, cut: true });
    const sending = sendAll(180);
    await student.inPage.evaluate(({ lesson }) => new Promise((resolve) => lesson.on("message", () => resolve(0))));
    process.kill(pid, "SIGKILL");
    await student.inPage.evaluate(({ lesson }) => lesson.send("the room has moved", { to: "m2" }));
    await members[0].setLink(link);
    await sending;
    for (const one of all) for (const other of all) if (other !== one) await one.hasAllOf(other);
    assert.equal(tutor.sent, 210);
  });

  await t.test("large messages cross a lossy link", async (t) => {
    await tutor.send({ count: 3, perSecond: 1, bytes: 16 * 1024 });
    const took = (await student.hasAllOf(tutor)).slice(-3);
    await inTime(t, "they come", took, 15_000); // the open bug's ceiling
    await inTime(t, "they come", took, 600, knownBug("messages-miss-600-ms"));
  });
  await closeWithoutErrors(all.map(({ tab }) => tab));
});

test("the classroom's chat and raised hands", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { members } = await cluster.room({ name: "Tess" }, { name: MARKUP });
  const join = (/** @type {number} */ i) => Tab.join(browser, cluster.info.api, members[i]);
  const hands = (/** @type {Tab} */ tab, /** @type {number} */ count) =>
    until(`${count} hands`, () => tab.page.$$eval(".tile.raised", (all) => all.length), (seen) => seen === count);
  const student = await join(1);
  await student.shows("first one here");
  await student.shows("Hand");
  await student.click("#hand");
  const tutor = await join(0);
  await tutor.shows(`Hand raised: \u2068${MARKUP}`);
  await hands(tutor, 1);

  await student.click("#open-chat");
  await student.page.keyboard.type(`${MARKUP} &amp; 😀\n`);
  await tutor.shows(/Chat\s+1/);
  await tutor.click("#open-chat");
  await tutor.shows(`${MARKUP} &amp; 😀`);
  assert.equal(await tutor.page.$eval("#chat bdi", (name) => name.textContent), MARKUP);
  assert.equal(await tutor.page.$("img"), null);
  await until("its confirmation", () => student.page.$("#chat li:not(.sending, :has(small))"));

  await tutor.click("#open-people");
  await tutor.click("#people .lower");
  await Promise.all([hands(tutor, 0), hands(student, 0)]);
  await closeWithoutErrors([tutor, student]);
});
