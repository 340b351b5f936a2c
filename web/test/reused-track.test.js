import assert from "node:assert/strict";
import { test } from "node:test";
import { nodeClient } from "./lib/clients.js";
import { clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";

test("in Node.js, the track of someone who has left does not carry the next person", async (t) => {
  const { members } = await (await clusterFor(t)).room({}, {}, {});
  const listener = await nodeClient(t, members[0]);
  /** @type {() => Promise<string[][]>} */
  const voices = () => listener.call("probe", "voices");
  for (const member of members.slice(1)) {
    const speaker = await nodeClient(t, member);
    await until(`${member.id}'s voice`, voices, (given) => given.flat().includes(member.id));
    await speaker.call("lesson", "leave");
  }
  assert.deepEqual((await voices()).filter((ids) => ids.length > 1), []);
});
