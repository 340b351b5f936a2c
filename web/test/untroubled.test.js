// What the pages say of a lesson on healthy links. Packets really wait while the machine stalls, and a report rightly says so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { PATIENCE_MS, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime, timed } from "./lib/timed.js";

/** The relay must have seen nothing. Only the browser's own stalls depend on this machine. */
const HEALTHY = /Connected for [\d.]+ s over UDP, with 0.0% loss to them and 0.0% from them\..* (Nothing went wrong|The main trouble: Playback stalled)/;

const untroubled = (/** @type {string[]} */ [diagnosis, ...incidents]) =>
  HEALTHY.test(diagnosis) && incidents.every((line) => line.includes("although the links were healthy"));

test("a short token is renewed at once, and no report blames a healthy link", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api, read_only_key } = cluster.info;
  const link = { name: "clean" };
  const { id, members } = await cluster.room({}, { link });
  const [{ token }, issued] = [await cluster.api("POST", `rooms/${id}/members/${members[1].id}/token`, { ttl_seconds: 40 }), Date.now()];
  const student = await Tab.join(browser, api, { ...members[1], token });
  await student.shows("first one here");
  await until("a renewed token", () => student.page.evaluate(() => sessionStorage.getItem("token")));
  await inTime(t, "a short token is renewed", [Date.now() - issued], 15_000);

  const tutor = await Tab.join(browser, api, members[0]);
  const operator = await Tab.open(browser, `${api}/operator#room=${id}`);
  await Promise.all([tutor.plays(1), student.plays(1)]);
  await operator.page.locator("#key").fill(read_only_key);
  await operator.click("#sign-in button");
  const sections = () => operator.page.$$eval("#people article", (all) => all.map((one) => [...one.querySelectorAll(":scope > p, li.incident")].map((line) => line.textContent ?? "")));
  const deadline = Date.now() + PATIENCE_MS / 2;
  const seen = await until("a report", sections, (all) => all.some(untroubled) || (all.length > 0 && Date.now() > deadline));
  await timed(t, "a sound lesson has a report without trouble", () => assert.ok(seen.some(untroubled), `it said: ${seen.flat().join(" ")}`));

  await members[1].setLink({ ...link, cut: true });
  await Promise.all([student.shows("Reconnecting"), tutor.shows(/No new picture for \d+ s/), operator.shows("student, not heard")]);
  await members[1].setLink(link);
  await operator.shows("Nothing came from them");
  await operator.shows("student, connected");
  const said = await operator.page.evaluate(() => document.body.innerText);
  await timed(t, "no link is called full, also after an outage", () => assert.doesNotMatch(said, /link was full/));
  await closeWithoutErrors([tutor, student, operator]);
});
