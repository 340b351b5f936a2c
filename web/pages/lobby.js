// What someone must know before they join: whether the lesson is recorded, whether they only watch, and whether the link works.

import { askRelay } from "../sdk/check/network.js";
import { baseURL } from "../sdk/protocol.js";
import { find, setText } from "./dom.js";
import { ending } from "./messages.js";

const ASK_AGAIN_MS = 2000;
/** A recording may be switched on while someone waits here. */
const REFRESH_MS = 10_000;
const DEAD = ["bad_token", "removed", "no_room", "closed"];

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
 * @returns {Promise<boolean>} whether they are known to be an observer, or the link to be dead. A join ends the wait, and says what is wrong with the link.
 */
export async function describeLesson({ urls, token }) {
  const done = new AbortController();
  /** @type {Promise<undefined>} */
  const joined = new Promise((resolve) => find("#lobby", HTMLElement).addEventListener("submit", () => resolve(undefined), { capture: true, signal: done.signal }));
  const reply = await Promise.race([joined, askUntilRead(urls.map(baseURL), token ?? "", done.signal).catch(() => undefined)]);
  done.abort();
  const [lobby, observes] = [find("#lobby", HTMLElement), reply?.check?.role === "observer"];
  if (reply?.error && DEAD.includes(reply.error.code)) {
    const { title, advice } = ending(reply.error.code, reply.error.at ? new Date(reply.error.at) : undefined);
    setText(find("h1", HTMLElement, lobby), title);
    Object.assign(find("#dead-link", HTMLElement), { textContent: advice, hidden: false });
    return true;
  }
  if (reply?.check) {
    find("#will-record", HTMLElement).hidden = !reply.check.record;
    find("#will-observe", HTMLElement).hidden = !observes;
  }
  setTimeout(() => document.body.dataset.view === "lobby" && describeLesson({ urls, token }), REFRESH_MS);
  return observes;
}
