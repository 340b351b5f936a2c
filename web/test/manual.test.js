// The manual's first lesson works as it is printed.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, readFile, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { scratch, tether, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

test("the backend and the page of the first lesson hold one, until the student is removed", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const page = await readFile(join(WEB, "../docs/first-lesson.md"), "utf8");
  for (const [language, file] of [["js", "server.mjs"], ["html", "index.html"]]) {
    await writeFile(join(scratch, file), page.split(`\`\`\`${language}\n`)[1].split("```")[0]);
  }
  await mkdir(join(scratch, "node_modules/@brightbay"), { recursive: true });
  await symlink(join(WEB, ".."), join(scratch, "node_modules/@brightbay/brightrelay"));
  const env = { BRIGHTRELAY_URL: cluster.info.api, BRIGHTRELAY_API_KEY: cluster.info.api_key, PORT: "0" };
  const backend = tether(spawn(process.execPath, ["server.mjs"], { cwd: scratch, env, stdio: ["ignore", "pipe", "inherit"] }));
  t.after(() => backend.kill());
  const [link] = await Promise.race([once(createInterface(backend.stdout), "line"), once(backend, "exit")]);
  assert.match(String(link), /as=tutor$/);

  const tabs = [];
  for (const member of ["tutor", "student"]) {
    tabs.push(await Tab.open(browser, link.replace("tutor", member)));
    await tabs.at(-1)?.click("button");
  }
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await cluster.api("DELETE", "rooms/maths-41/members/student");
  await tabs[1].shows(/removed/i);
  await closeWithoutErrors(tabs);
});
