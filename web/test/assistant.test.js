import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { tether, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Hums, and says in the chat when it first hears each member. */
const PROGRAM = `
import asyncio, json, math, struct, sys
from websockets.legacy.client import connect
async def main(url, token):
    heard = set()
    async with connect(url, extra_headers={"Authorization": "Bearer " + token}) as lesson:
        await lesson.send(b"".join(struct.pack("<h", int(9000 * math.sin(i * math.tau / 40))) for i in range(40)) * 40_000)
        async for frame in lesson:
            if isinstance(frame, bytes):
                head, _, sound = frame.partition(b"\\n")
                if (member := json.loads(head)["member"]) not in heard and max(memoryview(sound).cast("h")) > 500:
                    heard.add(member)
                    await lesson.send(json.dumps({"type": "send", "topic": "chat", "text": "I hear " + member}))
asyncio.run(main(*sys.argv[1:]))
`;

test("Chromium and Firefox see an assistant, hear it, and are heard by it", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map((browser, i) => Tab.join(browser, cluster.info.api, members[i])));
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await cluster.api("PUT", `rooms/${id}/members/aide`, { name: "Aide", role: "assistant" });
  const { token } = await cluster.api("POST", `rooms/${id}/members/aide/token`, {});
  const program = tether(spawn("/usr/bin/python3", ["-c", PROGRAM, cluster.info.gateway, token], { stdio: "inherit" }));
  t.after(() => program.kill());

  for (const tab of tabs) {
    await tab.shows(/Aide\s+Assistant/);
    await until("its hum", async () => (await tab.stats("inbound-rtp", "audio")).filter(({ totalAudioEnergy }) => totalAudioEnergy > 0.05).length === 2);
    await tab.click("#open-chat");
    await Promise.all(members.map((member) => tab.shows(`I hear ${member.id}`)));
  }
  assert.equal(program.exitCode, null);
  program.kill();
  await closeWithoutErrors(tabs);
});
