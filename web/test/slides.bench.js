// How soon a shared screen is back in a tab that was hidden.

import { test } from "node:test";
import { firefox } from "./lib/browser.js";
import { becomes, call, school } from "./lib/clock-lesson.js";
import { browserFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";

test("a screen returns to a tab", async (t) => {
  const [{ cluster, chrome, enter }, gecko] = await Promise.all([school(t), browserFor(t, firefox())]);
  await Promise.all([{ browser: chrome, name: "mobile15" }, { browser: gecko, name: "clean" }].map(async ({ browser, name }) => {
    const { members } = await cluster.room({}, { link: { name } });
    const [tutor, tab] = await Promise.all([enter(chrome, members[0], { camera: true, screen: true }), enter(browser, members[1])]);
    await sleep(5000); // the buffer grows
    const [other, times] = [await tab.page.browserContext().newPage(), /** @type {number[]} */ ([])];
    while (times.length < 6) {
      await other.bringToFront();
      await becomes(tutor, "sending", "");
      await sleep(1500);
      await call(tab, "timeReturn");
      await tab.page.bringToFront();
      times.push(await until("a new picture", () => call(tab, "returnMs")));
      await sleep(2000);
    }
    t.diagnostic(`${await browser.version()} on ${name}: ${times.join(", ")} ms`);
  }));
});
