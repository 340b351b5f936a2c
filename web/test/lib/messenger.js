import assert from "node:assert/strict";
import { Tab } from "./tab.js";

/** @import { Lesson } from "../../sdk/index.js" */
/** @typedef {{from: string, n: number, ms: number}} Arrival */

/** A page that joins with the SDK alone, and exchanges numbered messages. */
export class Messenger {
  sent = 0;

  /**
   * @param {import("puppeteer-core").Browser} browser
   * @param {import("./cluster.js").Cluster} cluster
   * @param {import("./cluster.js").Member} member
   * @param {{camera?: boolean}} [options]
   */
  static async join(browser, cluster, { id, token, urls }, { camera = false } = {}) {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`);
    const handle = await tab.page.evaluateHandle(async (module, camera, options) => {
      /** @type {Lesson} */
      const lesson = new (await import(module)).Lesson();
      /** @type {Arrival[]} */
      const arrivals = [];
      lesson.on("message", ({ from, topic, data }) => {
        const [n, at] = String(data).split(" ", 2).map(Number);
        if (topic === "numbered") arrivals.push({ from, n, ms: Date.now() - at });
      });
      await Promise.all([lesson.setMicrophone(true), lesson.setCamera(camera)]);
      await lesson.join(options);
      return { lesson, arrivals };
    }, `${cluster.info.api}/sdk/index.js`, camera, { url: urls, token });
    return new Messenger(id, tab, handle);
  }

  /**
   * @param {string} id
   * @param {Tab} tab
   * @param {import("puppeteer-core").JSHandle<{lesson: Lesson, arrivals: Arrival[]}>} inPage
   */
  constructor(id, tab, inPage) {
    this.id = id;
    this.tab = tab;
    this.inPage = inPage;
  }

  /**
   * Sends to the room at a steady rate, and returns how long each took to resolve.
   * @param {{count: number, perSecond: number, bytes?: number}} load
   */
  send({ count, perSecond, bytes = 60 }) {
    this.sent += count;
    return this.inPage.evaluate(({ lesson }, first, count, perSecond, bytes) => Promise.all(Array.from({ length: count }, async (_, i) => {
      await new Promise((resolve) => setTimeout(resolve, (i * 1000) / perSecond));
      const at = Date.now();
      await lesson.send(`${first++} ${at} `.padEnd(bytes, "x"), { topic: "numbered" });
      return Date.now() - at;
    })), this.sent - count, count, perSecond, bytes);
  }

  /**
   * Checks that it has all of a sender's messages, once and in order, and returns how long each took.
   * @param {Messenger} sender
   */
  async hasAllOf(sender) {
    const got = (await this.inPage.evaluate(({ arrivals }) => arrivals)).filter(({ from }) => from === sender.id);
    assert.deepEqual(got.map(({ n }) => n), [...Array(sender.sent).keys()]);
    return got.map(({ ms }) => ms);
  }
}
