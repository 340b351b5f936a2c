// A paper between two members on LINK: how much of the time it is frozen, and how soon it resumes after each kind of fault.

import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor } from "./lib/fixtures.js";
import { holdPaper, paperAt, sees, watchPaper } from "./lib/paper.js";
import { scratch, sleep } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const WATCHED_MS = 15_000;
const { LINK = "mobile15" } = process.env;

test(`a paper on ${LINK}`, async (t) => {
  const directory = join(scratch, "cluster");
  mkdirSync(directory);
  const [cluster, browser] = await Promise.all([Cluster.startForFaults({ directory, seed: 1 }), browserFor(t, chromium())]);
  t.after(() => cluster.stop());
  const link = { name: LINK };
  const { id, members } = await cluster.room({ link }, { link });
  const [tutor, ann] = [await Tab.join(browser, cluster.info.api, members[0], [watchPaper]), await Tab.join(browser, cluster.info.api, members[1], [holdPaper])];
  await ann.isWarm();
  const pressedAt = Date.now();
  await ann.click("#document");
  await sees(tutor);
  const before = await paperAt(tutor);
  await sleep(WATCHED_MS);
  const { frozenMs, lines } = await paperAt(tutor);
  t.diagnostic(`shown after ${before.since - pressedAt} ms, at ${lines} lines, and frozen for ${frozenMs - before.frozenMs} of ${WATCHED_MS} ms`);
  for (const kind of ["kill", "pause", "cut-both"]) {
    await Promise.all([tutor.isWarm(), ann.isWarm(), sees(tutor)]);
    const owner = await cluster.node(id, "owner");
    cluster.info.api = cluster.info.nodes.find((other) => other !== owner)?.url ?? "";
    const began = await cluster.rig("/fault", { kind, node: owner.id });
    await sees(tutor, began + 1000);
    t.diagnostic(`${kind}: ${Math.max(0, (await paperAt(tutor)).since - began)} ms`);
    await cluster.rig("/heal", { wait: true });
    await sleep(5000);
  }
});
