// Browsers hold WebSockets back by rules of their own, so real ones dial a stand-in for a proxy here.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor } from "./lib/fixtures.js";
import { until, WEB } from "./lib/support.js";
import { relay, World } from "./lib/world.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser } from "puppeteer-core" */

/**
 * One address with a path for each node. It serves the SDK, and notes each WebSocket's request without answering it.
 * @param {TestContext} t
 */
async function startProxy(t) {
  /** @type {{url: string, faults: Record<string, "paused" | "dead">, dials: {node: string, at: number}[]}} */
  const proxy = { url: "", faults: {}, dials: [] };
  const nodeOf = (/** @type {{url?: string}} */ { url = "" }) => url.split("/")[1];
  const server = createServer(async (request, response) => {
    const { url = "" } = request;
    const fault = proxy.faults[nodeOf(request)];
    if (fault === "dead") response.writeHead(502).end();
    else if (!url.endsWith(".js")) response.writeHead(200, { "Content-Type": "text/html" }).end();
    else if (!fault) response.writeHead(200, { "Content-Type": "text/javascript" }).end(await readFile(join(WEB, url.slice(url.indexOf("/sdk/")))));
  });
  server.on("upgrade", (request, connection) => {
    proxy.dials.push({ node: nodeOf(request), at: performance.now() });
    if (proxy.faults[nodeOf(request)] === "dead") connection.end("HTTP/1.1 502 Bad Gateway\r\n\r\n");
  });
  server.on("connection", (connection) => {
    connection.on("error", () => {});
    t.after(() => connection.destroy());
  });
  t.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  proxy.url = `http://127.0.0.1:${Reflect.get(Object(server.address()), "port")}`;
  return proxy;
}

/**
 * @param {TestContext} t
 * @param {Browser} browser
 */
async function openPage(t, browser) {
  const [proxy, page] = await Promise.all([startProxy(t), browser.newPage()]);
  await page.goto(proxy.url);
  t.after(() => page.close());
  return { proxy, page };
}

/**
 * @param {TestContext} t
 * @param {Browser} browser
 */
async function dialsPastAPausedNode(t, browser) {
  const { proxy, page } = await openPage(t, browser);
  proxy.faults.a = "paused";
  await page.evaluate(async (url) => {
    const { Relays } = await import(`${url}/sdk/connections/relays.js`);
    new Relays({ urls: [`${url}/a`, `${url}/b`], token: "token" }, { changed() {} }).start();
  }, proxy.url);
  await until("a dial to the sound node", async () => proxy.dials.some(({ node }) => node === "b"));
  const [first, second] = proxy.dials;
  assert.deepEqual([first.node, second.node], ["a", "b"]);
  assert.ok(second.at - first.at < 4000, "it came only once the first had timed out");
}

test("Chromium dials past a paused node at the same address", async (t) => {
  const browser = await browserFor(t, chromium());
  await t.test("in a join", (t) => dialsPastAPausedNode(t, browser));
});

test("Firefox holds back no WebSocket for long", async (t) => {
  const browser = await browserFor(t, firefox());
  await t.test("behind one to a paused node", (t) => dialsPastAPausedNode(t, browser));

  await t.test("after many failures", async (t) => {
    const { proxy, page } = await openPage(t, browser);
    const dial = await page.evaluateHandle(async (url) => {
      const [{ Dialler }, { Socket }] = await Promise.all([import(`${url}/sdk/connections/dialler.js`), import(`${url}/sdk/connections/socket.js`)]);
      const [dialler, node] = [new Dialler(), `${url.replace("http", "ws")}/a`];
      await dialler.learn([node]);
      return () => new Promise((lost) => dialler.dial(new Socket(node, { token: "token", query: new URLSearchParams() }, { lost })));
    }, proxy.url);
    proxy.faults.a = "dead";
    for (let i = 0; i < 20; i++) {
      await dial.evaluate((dial) => dial());
      assert.equal(proxy.dials.length, Math.min(i + 1, 3), "each WebSocket that fails makes Firefox wait longer");
    }
    delete proxy.faults.a;
    await dial.evaluate((dial) => void dial());
    await until("a WebSocket to the node that is back", async () => proxy.dials.length === 4);
  });
});

for (const [name, probesPass, sockets] of /** @type {const} */ ([["only probes", true, 3], ["goes on dialling, if no probe has ever passed", false, 6]])) {
  test(`through an outage, Firefox ${name}`, async (t) => {
    Reflect.set(globalThis, "mozInnerScreenX", 0);
    const world = new World(t);
    Reflect.deleteProperty(globalThis, "mozInnerScreenX");
    const refuse = world.fetch;
    if (probesPass) world.fetch = async () => ({ ok: true });
    await world.socket("a").say(
      { type: "route", route: { epoch: 1, revision: 1, owner: relay("a"), standbys: [] } },
      { type: "welcome", relay: "a", member: "me", connection: "a1" },
      { type: "offer", id: 1, sdp: "a" },
      { type: "quality", quality: {} },
    );
    world.fetch = refuse;
    for (let i = 0; i < 200 && world.sockets.length < 6; i++) {
      world.socket("a").dispatchEvent(new Event("close"));
      await world.tick(1);
    }
    assert.equal(world.sockets.length, sockets);
  });
}
