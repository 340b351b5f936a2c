// What someone must know before they join: whether the lesson is recorded, and whether they only watch.

import { askRelay } from "../sdk/check/network.js";
import { baseURL } from "../sdk/protocol.js";
import { find } from "./dom.js";

const ASK_AGAIN_MS = 2000;

/**
 * Nodes that cannot read the room just now have not said that it is unrecorded.
 * @param {Parameters<typeof askRelay>} question
 */
async function askUntilRead(...[urls, token, done]) {
  while (!done.aborted) {
    const round = new AbortController();
    done.addEventListener("abort", () => round.abort(), { signal: round.signal });
    const reply = await askRelay(urls, token, round.signal).finally(() => round.abort());
    if (reply.error?.code !== "unavailable") return reply;
    await new Promise((resolve) => setTimeout(resolve, ASK_AGAIN_MS));
  }
  return undefined;
}

/**
 * @param {{urls: string[], token: string | null}} member
 * @returns {Promise<boolean>} whether they are known to be an observer. A join ends the wait, and says what is wrong with the link.
 */
export async function describeLesson({ urls, token }) {
  const done = new AbortController();
  /** @type {Promise<undefined>} */
  const joined = new Promise((resolve) => find("#lobby", HTMLElement).addEventListener("submit", () => resolve(undefined), { capture: true }));
  const reply = await Promise.race([joined, askUntilRead(urls.map(baseURL), token ?? "", done.signal).catch(() => undefined)]);
  done.abort();
  const observes = reply?.check?.role === "observer";
  find("#will-record", HTMLElement).hidden = !reply?.check?.record;
  find("#will-observe", HTMLElement).hidden = !observes;
  return observes;
}
