// The choice between UDP and TURN, in virtual time. tools/viewer/firewalls has the same firewalls around real browsers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { certainBug } from "./lib/known-bug.js";
import { relay, World } from "./lib/world.js";

/** @import { TestContext } from "node:test" */

const ROUTE = { type: "route", route: { epoch: 1, revision: 1, owner: relay("a"), standbys: [] } };
const OFFER = { type: "offer", id: 1, sdp: "blocked until the school says\r\na=candidate:1 1 udp 1 192.0.2.1 7450 typ host\r\n" };

/** A relay that answers by itself, behind a firewall that the test sets. */
class School {
  /** @type {"open" | "blocked" | "stun" | "path tests"} */
  udp = "open";
  /** How long each flow of UDP is let through. */
  flowMs = Infinity;
  linkIsUp = true;
  turnIsOpen = true;
  /** Connections by TURN from before then have been reset. */
  resetAt = 0;
  /** @type {RTCIceServer[]} */
  iceServers = [{ urls: ["turn:a"] }];
  /** What the relay reports of a connection by UDP. */
  quality = {};
  tcpIsFast = true;
  /** Signalling stalls for 300 ms in each second. */
  tcpLoses = false;
  /** One by TURN falls silent for half a second in every five. */
  turnStalls = false;
  speedTests = 0;
  /** Each transport that has carried media, and from when. @type {[string, number][]} */
  used = [];
  /** @type {Map<object, number>} when each socket or connection came up */
  #since = new Map();

  /**
   * @param {TestContext} t
   * @param {Partial<School>} [firewall]
   */
  constructor(t, firewall) {
    Object.assign(this, firewall);
    this.world = new World(t);
    this.world.fetch = async (url) => {
      if (!url.endsWith("/speedtest")) throw new TypeError("refused");
      this.speedTests++;
      return { ok: this.tcpIsFast, arrayBuffer: async () => new ArrayBuffer(128 << 10) };
    };
  }

  get transports() {
    return this.used.map(([transport]) => transport).join(" ");
  }

  /** When the last of them began. */
  get changedAt() {
    return this.used.at(-1)?.[1] ?? NaN;
  }

  /**
   * @param {number} seconds
   * @param {Partial<School>} [firewall] from now on
   */
  async run(seconds, firewall) {
    Object.assign(this, firewall);
    for (let i = 0; i < 10 * seconds; i++) {
      if (this.linkIsUp) await this.#signal();
      for (const connection of this.world.connections) if (connection.connectionState !== "closed") this.#carry(connection);
      await this.world.tick(1);
      const { flowing, owner } = this.world.relays;
      const transport = owner?.viaTurn ? "turn" : "udp";
      if (flowing && transport !== this.used.at(-1)?.[0]) this.used.push([transport, this.world.now]);
    }
    return this;
  }

  async #signal() {
    const [socket, { now, sockets, relays }] = [this.world.socket("a"), this.world];
    for (const check of this.world.checks.splice(0)) check.onmessage({ data: JSON.stringify({ ice_servers: this.iceServers }) });
    if (!this.#since.has(socket)) {
      this.#since.set(socket, now);
      const connection = socket.url.searchParams.get("connection") ?? `a${sockets.length}`;
      await socket.say(ROUTE, { type: "welcome", relay: "a", member: "me", connection, ice_servers: this.iceServers }, OFFER);
    }
    if (!this.tcpLoses || now % 1000 < 700) for (const { type, id } of socket.sent.splice(0)) if (type === "ping") await socket.say({ type: "pong", id });
    if (now % 2000 === 0) await socket.say({ type: "quality", quality: { level: "good", ...(!relays.owner?.viaTurn && this.quality) } });
  }

  /** @param {World["connections"][0]} connection */
  #carry(connection) {
    const { now } = this.world;
    const viaTurn = Boolean(connection.config.iceServers);
    const cut = now - (this.#since.get(connection) ?? now) > this.flowMs;
    const udpPasses = this.udp === "open" || (this.udp === "path tests" && connection.isPathTest);
    const passes = this.linkIsUp && (viaTurn ? this.turnIsOpen && (this.#since.get(connection) ?? now) >= this.resetAt : udpPasses && !cut);
    connection.silent = !passes || (viaTurn && this.turnStalls && now % 5000 < 500);
    if (this.#since.has(connection)) return;
    if (passes) {
      this.#since.set(connection, now);
      connection.become("connected", connection.isPathTest ? "failed" : "connected");
    } else if (this.linkIsUp && !viaTurn && ["stun", "path tests"].includes(this.udp)) {
      connection.become("connected", "connecting");
    }
  }
}

test("an open network costs no test and no TURN", async (t) => {
  const { world, transports } = await new School(t).run(60);
  assert.deepEqual([transports, world.connections.length, world.connections[0].config.iceServers], ["udp", 1, undefined]);
});

for (const udp of /** @type {const} */ (["blocked", "stun"])) {
  test(`where UDP is ${udp}, a join takes under 1.5 s, and the lesson stays on TURN until that ends`, async (t) => {
    const school = await new School(t, { udp }).run(600);
    assert.ok(school.changedAt < 1500, `it took ${school.changedAt} ms`);
    assert.equal(school.world.connections.filter(({ isPathTest }) => !isPathTest).length, 2);
    await school.run(16, { udp: "open" });
    assert.equal(school.transports, "turn udp");
  });
}

test("where only the handshake is stopped, a join takes under 3 s", async (t) => {
  const school = await new School(t, { udp: "path tests" }).run(10);
  assert.ok(school.changedAt < 3000, `it took ${school.changedAt} ms`);
});

test("on a lossy link, such a join takes under 8 s", async (t) => {
  const { changedAt } = await new School(t, { udp: "path tests", tcpLoses: true }).run(10);
  assert.ok(changedAt < 8000, `it took ${changedAt} ms`);
  await t.test("and under 3 s", certainBug("blocked-handshake-slows-a-join", () => assert.ok(changedAt < 3000, `it took ${changedAt} ms`)));
});

test("a handshake that is slow on a lossy link keeps UDP", async (t) => {
  const school = await new School(t, { udp: "path tests", tcpLoses: true }).run(2.9);
  assert.equal((await school.run(10, { udp: "open" })).transports, "udp");
});

test("UDP that is cut in the lesson is left within 3 s, and used again when it is restored", async (t) => {
  const school = await new School(t).run(10);
  await school.run(3, { udp: "blocked" });
  assert.equal(school.transports, "udp turn");
  await school.run(10);
  await school.run(5, { udp: "open" });
  assert.equal(school.transports, "udp turn udp");
});

for (const seconds of [1, 2, 3, 3.8, 5, 30]) {
  test(`outages of ${seconds} s move nobody`, async (t) => {
    const school = await new School(t).run(5);
    for (let i = 0; i < 4; i++) {
      await school.run(seconds, { linkIsUp: false });
      await school.run(6.3, { linkIsUp: true });
    }
    assert.deepEqual([school.transports, school.world.relays.flowing], ["udp", true]);
  });
}

test("a connection to TURN that is reset is replaced within 3 s", async (t) => {
  const school = await new School(t, { udp: "blocked" }).run(10);
  await school.run(1, { resetAt: school.world.now });
  assert.equal(school.world.relays.flowing, false);
  await school.run(1.8);
  assert.deepEqual([school.transports, school.world.relays.flowing], ["turn", true]);
});

test("one dead flow is replaced by another of UDP", async (t) => {
  const school = await new School(t).run(10);
  await school.run(4, { flowMs: 9000 });
  await school.run(30, { flowMs: Infinity });
  assert.deepEqual([school.transports, school.world.relays.flowing], ["udp", true]);
});

test("a firewall that cuts each flow is left for good, while TURN delivers", async (t) => {
  const school = await new School(t, { flowMs: 2000 }).run(1800);
  assert.equal(school.transports, "udp turn");
  assert.ok(school.changedAt < 13_000, `it took ${school.changedAt} ms`);
});

test("while TURN stalls, such a firewall is tried again, ever more rarely", async (t) => {
  const school = await new School(t, { flowMs: 2000, turnStalls: true }).run(600);
  assert.equal(school.transports, "udp turn udp turn udp turn udp turn");
});

test("UDP that trickled before it fell silent is not trusted for passing a path test", async (t) => {
  const school = await new School(t, { quality: { loss: 0.9 } }).run(3);
  await school.run(3, { udp: "blocked" }); // the lesson fills the policer
  await school.run(120, { udp: "open" });
  assert.equal(school.transports, "udp turn");
});

test("UDP that comes and goes is trusted ever less", async (t) => {
  const school = new School(t);
  for (let i = 0; i < 30; i++) {
    await school.run(10, { udp: "open" });
    await school.run(10, { udp: "blocked" });
  }
  assert.ok(school.used.length > 4 && school.used.length <= 12, school.transports);
});

for (const [name, quality] of Object.entries({
  "too narrow for video": { narrow_path: true }, "policed downwards": { recent: { down: 0.5 } },
  "policed upwards": { recent: { up: 0.5 } }, "shaped to a trickle": { limit_bps: 150_000 },
  "held down by a policer": { loss: 0.15, limit_bps: 500_000 },
})) {
  test(`UDP that is ${name} gives way to TURN`, async (t) => {
    assert.equal((await new School(t, { quality }).run(15)).transports, "udp turn");
  });

  test(`UDP that is ${name} is better than no TURN`, async (t) => {
    const school = await new School(t, { quality, turnIsOpen: false }).run(25);
    assert.deepEqual([school.transports, school.world.relays.flowing], ["udp", true]);
  });
}

test("UDP is used again once it is no longer throttled", certainBug("stays-on-turn-after-throttling", async (t) => {
  const school = await new School(t, { quality: { limit_bps: 150_000 } }).run(15);
  await school.run(900, { quality: {} });
  assert.equal(school.transports, "udp turn udp");
}));

test("trying a TURN that cannot be reached costs no silence", async (t) => {
  const school = await new School(t, { quality: { limit_bps: 150_000 }, turnIsOpen: false }).run(2);
  let silentMs = 0;
  for (let step = 0; step < 230; step++) if (!(await school.run(0.1)).world.relays.flowing) silentMs += 100;
  assert.ok(silentMs <= 500, `no media flowed for ${silentMs} ms`);
  assert.ok(school.world.connections.some(({ config }) => config.iceServers), "TURN was tried");
  assert.equal((await school.run(60, { turnIsOpen: true })).transports, "udp turn");
});

test("a radio that loses TCP's packets too keeps UDP, and is not loaded with a speed test", async (t) => {
  const school = await new School(t, { quality: { loss: 0.3 }, tcpLoses: true }).run(120);
  assert.deepEqual([school.transports, school.speedTests], ["udp", 0]);
});

test("the low estimate of someone who is sent only sound is no trickle", async (t) => {
  const school = await new School(t, { quality: { estimate_bps: 150_000, loss: 0.15 } }).run(60);
  assert.deepEqual([school.transports, school.speedTests], ["udp", 0]);
});

test("a link that is thin for TCP too keeps UDP, and is seldom tested", async (t) => {
  const school = await new School(t, { quality: { limit_bps: 150_000 }, tcpIsFast: false }).run(900);
  assert.deepEqual([school.transports, school.speedTests], ["udp", 3]);
});

for (const [reason, firewall, text] of /** @type {[string, Partial<School>, RegExp][]} */ ([
  ["udp_blocked", { udp: "blocked", iceServers: [] }, /UDP to 192.0.2.1 port 7450 gets no answer/],
  ["media_blocked", { udp: "stun", turnIsOpen: false }, /passes STUN but not DTLS, and TURN at turn:a/],
  ["no_connection", { linkIsUp: false }, /ws:\/\/a/],
])) {
  test(`a join that fails says ${reason}`, async (t) => {
    const { failure } = (await new School(t, firewall).run(20)).world.relays;
    assert.deepEqual([failure.code, failure.reason], ["unreachable", reason]);
    assert.match(failure.message, text);
  });
}

test("a join says so if HTTP passes and WebSockets do not", async (t) => {
  const school = new School(t, { linkIsUp: false });
  school.world.fetch = async () => ({ ok: true });
  assert.equal((await school.run(20)).world.relays.failure.reason, "websocket_blocked");
});
