// What someone must know before they join: whether the lesson is recorded, and whether they only watch.

import { askRelay } from "../sdk/check/network.js";
import { baseURL } from "../sdk/protocol.js";
import { find } from "./dom.js";

/**
 * @param {{urls: string[], token: string | null}} member
 * @returns {Promise<boolean>} whether they are known to be an observer. A join ends the wait, and says what is wrong with the link.
 */
export async function describeLesson({ urls, token }) {
  const done = new AbortController();
  /** @type {Promise<undefined>} */
  const joined = new Promise((resolve) => find("#lobby", HTMLElement).addEventListener("submit", () => resolve(undefined), { capture: true }));
  const reply = await Promise.race([joined, askRelay(urls.map(baseURL), token ?? "", done.signal).catch(() => undefined)]);
  done.abort();
  const observes = reply?.check?.role === "observer";
  find("#will-record", HTMLElement).hidden = !reply?.check?.record;
  find("#will-observe", HTMLElement).hidden = !observes;
  return observes;
}
