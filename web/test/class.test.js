// A class of three in the classroom page: its notices, hands, focus and layout.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs in a page. Nothing here needs media. */
function withoutDevices() {
  for (const device of ["camera", "microphone"]) sessionStorage.setItem(device, JSON.stringify({ on: false, id: "" }));
}

/** Runs in a page. Each node's first answer is that it cannot read the room. */
function unreadableAtFirst() {
  const asked = new Set();
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      if (!this.url.includes("/v1/check") || asked.has(this.url)) return;
      asked.add(this.url);
      this.addEventListener("message", (event) => Object.defineProperty(event, "data", { value: '{"error":{"code":"unavailable"}}' }));
    }
  };
}

/** Runs in the lobby, and shows a class of four with a screen, every sign and the chat. */
async function crowd() {
  const { Grid, Tile } = await import(`${location.origin}/pages/tiles.js`);
  const part = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
  document.body.dataset.view = "lesson";
  const signs = { recording: "This lesson is being recorded", observers: "Watching: A parent", closing: "The lesson ends at 5:00 PM", hands: "Hand raised: Student 1, Student 2, Student 3" };
  for (const [id, textContent] of Object.entries(signs)) Object.assign(part(id), { textContent, hidden: false });
  for (const id of ["chat", "open-chat", "hand"]) part(id).hidden = false;
  part("grid").replaceChildren();
  const grid = new Grid(part("grid"));
  for (let i = 0; i < 5; i++) {
    const tracks = { camera: { source: "camera", view() {} }, screen: { source: "screen" } };
    grid.add(new Tile({ name: "Someone", screen: i === 0, video: document.createElement("video"), tracks }));
  }
  const boxes = (/** @type {string} */ selector) => [...document.querySelectorAll(selector)].map((one) => one.getBoundingClientRect());
  return {
    lowest: Math.min(...boxes("#grid .tile").map(({ height }) => height)),
    screen: boxes(".large")[0].height,
    label: parseFloat(getComputedStyle(part("leave")).fontSize),
    cutOff: boxes("#controls button, #grid .tile, #chat input, #recording").filter((box) => box.left < 0 || box.top < 0 || box.right > innerWidth || box.bottom > innerHeight).length,
  };
}

/**
 * Focuses a button and presses it, once it can be used.
 * @type {(tab: Tab, selector: string) => Promise<unknown>}
 */
const press = ({ page }, selector) => until(selector, () => page.evaluate((selector) => {
  const button = /** @type {HTMLElement | null} */ (document.querySelector(selector));
  if (!button?.checkVisibility() || button.ariaDisabled) return false;
  button.focus();
  button.click();
  return true;
}, selector));

/** @param {Tab} tab */
const joined = ({ page }) => until("the join", () => page.evaluate(() => document.body.innerText), (text) => text.includes("Leave") && !text.includes("Joining your lesson"));

/** @type {(tab: Tab, selector: string) => Promise<unknown>} */
const focusIsOn = ({ page }, selector) => until(`the focus on ${selector}`, () => page.evaluate((selector) => document.activeElement?.matches(selector), selector));

test("a class", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api } = cluster.info;
  const { id, members } = await cluster.room({}, {}, {});
  await cluster.api("PATCH", `rooms/${id}/members/m2`, { waiting: true });
  const tabs = await Promise.all(members.map((member) => Tab.join(browser, api, member, [withoutDevices])));
  const [tutor, first, second] = tabs;
  const rejoin = (/** @type {Tab} */ tab) => tab.page.reload().then(() => press(tab, "#join"));
  await Promise.all(tabs.map(joined));

  await t.test("Let in ignores a click once a notice or a sign has moved it", async () => {
    await tutor.shows("is waiting");
    for (const selector of ["#notice", "#closing"]) {
      await until("a button at rest", () => tutor.page.$("#knocks [data-member=m2] button:not([aria-disabled])"));
      const guarded = await tutor.page.$eval(selector, (line) => new Promise((resolve) => {
        // Observers are called in the order of their making, so the page's has run.
        const observer = new ResizeObserver(() => {
          observer.disconnect();
          resolve(document.querySelector("#knocks [data-member=m2] button")?.ariaDisabled);
        });
        requestAnimationFrame(() => (line.removeAttribute("hidden"), observer.observe(line)));
      }));
      assert.equal(guarded, "true", selector);
    }
  });

  await t.test("someone who waits is not told that the room is empty, and letting them in keeps the focus", async () => {
    await second.shows("waiting room");
    assert.match(await second.page.$eval("#people ul", (list) => getComputedStyle(list, "::before").content + list.dataset.empty), /can't see who/);
    await until("the admission", () => tutor.page.$$eval("#knocks [data-member=m2]", ([knock]) => { // a notice may have just moved the button
      const button = knock?.querySelector("button");
      if (knock?.checkVisibility()) button?.focus();
      if (knock?.checkVisibility() && !button?.ariaDisabled) button?.click();
      return knock?.hasAttribute("hidden");
    }));
    await focusIsOn(tutor, "#knocks");
  });

  await t.test("the notice follows a lock, also of a device that is off", async () => {
    for (const locked of [true, false, true]) {
      await cluster.api("PATCH", `rooms/${id}/members/m1`, { may_publish: locked ? ["camera"] : ["camera", "microphone"] });
      await first.shows(locked ? "turned your microphone off" : "may use your microphone again");
    }
    await rejoin(first);
    assert.doesNotMatch(await first.shows("turned your microphone off"), /screen sharing/);
  });

  await t.test("a box that is out of date lifts no lock", async () => {
    await cluster.api("PATCH", `rooms/${id}/members/m1`, { may_publish: ["camera", "screen"] });
    await until("their row", () => tutor.page.$$eval("#people [data-member=m1] input", (boxes) => {
      for (const box of boxes) box.checked = true; // as before a roster that has yet to come
      boxes[1]?.click();
      return boxes.length;
    }));
    const allowed = async () => (await cluster.api("GET", `rooms/${id}`)).members[1].may_publish;
    assert.deepEqual(await until("the camera's lock", allowed, (sources) => !sources.includes("camera")), ["screen"]);
  });

  await t.test("the lesson goes on while the tutor is asked about a removal, and Cancel removes nobody", async (t) => {
    const stopped = t.mock.fn((/** @type {import("puppeteer-core").Dialog} */ dialog) => dialog.dismiss());
    tutor.page.once("dialog", stopped);
    await press(tutor, "#open-people");
    await press(tutor, "#people [data-member=m2] .remove");
    assert.equal(stopped.mock.callCount(), 0, "the browser's own question stops the page's script");
    await tutor.shows("Remove m2?");
    await press(tutor, "#removal .primary");
    await press(tutor, "#people .primary");
    assert.equal((await cluster.api("GET", `rooms/${id}`)).members.length, 3);
  });

  await t.test("a double click neither answers the question about a removal, nor changes a box behind it", async () => {
    const calls = await tutor.page.evaluateHandle(async (sdk) => {
      const [{ prototype }, made] = [(await import(sdk)).Lesson, /** @type {string[]} */ ([])];
      for (const call of ["remove", "allow"]) prototype[call] = async () => void made.push(call); // until the next reload
      return made;
    }, `${api}/sdk/index.js`);
    const input = await tutor.page.createCDPSession();
    // Which controls lie over each other depends on the class and the window, so the pointer goes to each.
    const doubleClick = async (/** @type {string[]} */ ...selectors) => {
      for (const [i, selector] of selectors.entries()) {
        const box = await until(selector, async () => (await tutor.page.$(selector))?.boundingBox());
        assert.ok(box);
        for (const type of /** @type {const} */ (["mousePressed", "mouseReleased"])) {
          await input.send("Input.dispatchMouseEvent", { type, x: box.x + box.width / 2, y: box.y + box.height / 2, button: "left", clickCount: i + 1 });
        }
      }
    };
    await press(tutor, "#open-people");
    await doubleClick("#people [data-member=m2] .remove", "#removal .remove");
    assert.deepEqual(await calls.jsonValue(), []);
    await focusIsOn(tutor, "#removal .primary");
    await doubleClick("#removal .primary", "#people [data-member=m2] input");
    assert.deepEqual(await calls.jsonValue(), []);
    await doubleClick("#people [data-member=m2] input");
    assert.deepEqual(await calls.jsonValue(), ["allow"]);
    await press(tutor, "#people .primary");
  });

  await t.test("hands keep their order through reloads", async () => {
    const inOrder = /Hand raised: .m2., .m1/;
    await press(second, "#hand");
    await tutor.shows("Hand raised");
    await sleep(1000); // the hands are further apart than the quickest message takes
    await press(first, "#hand");
    for (const tab of [second, tutor]) {
      await tutor.shows(inOrder);
      await rejoin(tab);
      await second.shows(/Hand raised: .You., .m1/);
    }
    await tutor.shows(inOrder);
    await press(tutor, "#open-people");
    await press(tutor, "#people [data-member=m2] .lower");
    await focusIsOn(tutor, "#people ul");
  });

  await t.test("a student goes on typing while the tutor is away", async () => {
    await cluster.api("PUT", `rooms/${id}`, { needs_tutor: true });
    await press(first, "#open-chat");
    await first.page.keyboard.type("one ");
    await tutor.page.reload();
    await first.shows("when your tutor is here");
    await first.page.keyboard.type("two\n");
    assert.equal(await first.page.$eval("#chat input", ({ value }) => value), "one two");
  });
  await closeWithoutErrors(tabs);

  await t.test("Let in goes by where its button was, and by the keyboard at any time", async (t) => {
    const tab = await Tab.lobby(browser, api, members[1], [withoutDevices]);
    // The list is the page's own code. The lesson, the clock and the timers stand still.
    const list = await tab.page.evaluateHandle(async () => {
      const { setUpPeople } = await import(`${location.origin}/pages/people.js`);
      const [timers, admitted, events] = [/** @type {(() => void)[]} */ ([]), /** @type {string[]} */ ([]), new EventTarget()];
      const lesson = {
        me: { role: "tutor" }, people: [], admit: async (/** @type {string} */ id) => void admitted.push(id),
        on: (/** @type {string} */ type, /** @type {(detail: unknown) => void} */ heed) => events.addEventListener(type, (event) => heed(Reflect.get(event, "detail"))),
      };
      setUpPeople(lesson, Object.assign(new EventTarget(), { raised: new Set(), queue: [] }));
      let now = 0;
      performance.now = () => now;
      Object.assign(window, { setTimeout: (/** @type {() => void} */ call) => void timers.push(call) });
      const people = Object.fromEntries(["ann", "bob"].map((id) => [id, { id, waiting: true, mayPublish: [] }]));
      const part = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
      return {
        admitted,
        tell: (/** @type {string} */ type, /** @type {string} */ id) => events.dispatchEvent(new CustomEvent(type, { detail: people[id] })),
        rest: () => timers.splice(0).forEach((call) => ((now += 1000), call())),
        button: (/** @type {string} */ id) => part(`#knocks [data-member=${id}] button`),
        move: () => part("#notice").toggleAttribute("hidden"),
      };
    });
    await t.test("a click before the next frame", async () => {
      assert.deepEqual(await list.evaluate(({ tell, button, move, rest, admitted }) => {
        tell("joined", "ann");
        button("ann").click();
        move();
        button("ann").click();
        rest();
        button("ann").click();
        return admitted.splice(0);
      }), ["ann", "ann"]);
    });
    await t.test("someone new in the place of one who has just gone", async () => {
      assert.deepEqual(await list.evaluate(({ tell, button, admitted }) => {
        tell("left", "ann");
        tell("joined", "bob");
        button("bob").click();
        return admitted.splice(0);
      }), []);
    });
    await t.test("Enter on a button that has moved", async () => {
      await list.evaluate(({ button, move }) => (button("bob").focus(), move(), new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))));
      await tab.page.keyboard.press("Enter");
      assert.deepEqual(await list.evaluate(({ admitted }) => admitted), ["bob"]);
    });
    await closeWithoutErrors([tab]);
  });

  await t.test("the controls under People ignore the pointer just after someone comes or goes", async () => {
    const tab = await Tab.lobby(browser, api, members[1], [withoutDevices]);
    // The list is the page's own code. The lesson and the timers stand still.
    const calls = await tab.page.evaluate(async () => {
      const { setUpPeople } = await import(`${location.origin}/pages/people.js`);
      const [timers, made, events] = [/** @type {(() => void)[]} */ ([]), /** @type {string[]} */ ([]), new EventTarget()];
      const lesson = {
        me: { role: "tutor" }, people: [], allow: async () => void made.push("allow"),
        on: (/** @type {string} */ type, /** @type {(detail: unknown) => void} */ heed) => events.addEventListener(type, (event) => heed(Reflect.get(event, "detail"))),
      };
      setUpPeople(lesson, Object.assign(new EventTarget(), { raised: new Set(["bob"]), queue: [], lower: () => made.push("lower") }));
      Object.assign(window, { setTimeout: (/** @type {() => void} */ call) => void timers.push(call) });
      const [ann, bob] = ["ann", "bob"].map((id) => ({ id, mayPublish: [] }));
      const tell = (/** @type {string} */ type, /** @type {object} */ detail) => events.dispatchEvent(new CustomEvent(type, { detail }));
      const rest = () => timers.splice(0).forEach((call) => call());
      const click = (/** @type {number} */ detail) => {
        for (const control of ["input", "label", ".lower"]) {
          document.querySelector(`#people [data-member=bob] ${control}`)?.dispatchEvent(new MouseEvent("click", { detail, bubbles: true, cancelable: true }));
        }
        return made.splice(0).join(" ");
      };
      tell("joined", ann);
      tell("joined", bob);
      document.getElementById("open-people")?.click();
      return {
        opened: click(1), left: (tell("left", ann), click(1)), rested: (rest(), click(1)), joined: (tell("joined", ann), click(1)), keyboard: click(0),
      };
    });
    const all = "allow allow lower";
    assert.deepEqual(calls, { opened: all, left: "", rested: all, joined: "", keyboard: all });
    await closeWithoutErrors([tab]);
  });

  await t.test("the lobby tells of a recording, and keeps an observer's devices off, also if the room could not be read at first", async () => {
    const { id, members: [member] } = await cluster.room({});
    await cluster.api("PUT", `rooms/${id}`, { record: true, members: [{ id: member.id, role: "observer" }] });
    for (const scripts of [[], [unreadableAtFirst]]) {
      const tab = await Tab.lobby(browser, api, member, scripts);
      await tab.shows(/will be recorded\s+You will only watch[^]*Camera off/);
      await closeWithoutErrors([tab]);
    }
  });

  await t.test("only a tutor can end the lesson, and is asked first", async () => {
    const { id, members: [teacher, child] } = await cluster.room({}, {});
    await cluster.api("PUT", `rooms/${id}`, { members: [{ id: teacher.id, role: "tutor" }, { id: child.id }] });
    const tabs = [await Tab.join(browser, api, teacher, [withoutDevices]), await Tab.join(browser, api, child, [withoutDevices])];
    for (const tab of tabs) await press(tab, "#open-people");
    for (const answer of [".primary", ".remove"]) {
      await press(tabs[0], "#end-lesson");
      assert.equal(await tabs[1].page.$eval("#people", (dialog) => dialog.checkVisibility() && !dialog.querySelector("#end-lesson")?.checkVisibility()), true);
      await press(tabs[0], `#end ${answer}`);
    }
    for (const tab of tabs) await tab.shows("This lesson has ended");
    await closeWithoutErrors(tabs);
  });

  await t.test("a notice covers neither Join nor the word of a recording in a phone's lobby", async () => {
    const tab = await Tab.lobby(browser, api, members[1], [withoutDevices]);
    for (const [width, height] of [[640, 320], [568, 320], [844, 390]]) {
      await tab.page.setViewport({ width, height });
      const covered = await tab.page.evaluate(() => {
        const part = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
        part("#notice span").textContent = "Your browser is blocking the camera and microphone. Allow it next to the address bar, then press its button below.";
        part("#notice").hidden = part("#will-record").hidden = false;
        return ["#join", "#will-record"].filter((selector) => {
          const box = part(selector).getBoundingClientRect();
          return box.top < part("#notice").getBoundingClientRect().bottom || box.bottom > innerHeight;
        });
      });
      assert.deepEqual(covered, [], `${width}×${height}`);
    }
    await closeWithoutErrors([tab]);
  });

  await t.test("a phone has room for the lesson beside the signs and the chat", async () => {
    const tab = await Tab.lobby(browser, api, members[1], [withoutDevices]);
    for (const [width, height] of [[390, 640], [320, 568], [568, 320], [844, 390]]) {
      await tab.page.setViewport({ width, height });
      const seen = await tab.page.evaluate(crowd);
      assert.ok(seen.lowest >= 55 && seen.screen >= 100 && seen.label >= 10 && seen.cutOff === 0, `${width}×${height}: ${JSON.stringify(seen)}`);
    }
    await closeWithoutErrors([tab]);
  });
});
