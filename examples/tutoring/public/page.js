// What both pages need.

/** @param {string} selector */
export const $ = (selector, /** @type {ParentNode} */ parent = document) => /** @type {HTMLElement} */ (parent.querySelector(selector));

/**
 * Makes an element. Strings become text, never markup.
 * @param {string} tag
 * @param {(string | Node)[]} children
 */
export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

export const localTime = new Intl.DateTimeFormat([], { dateStyle: "full", timeStyle: "short" });

/** @type {Record<string, string>} by a LessonError's code, since its message is for programmers */
const WORDS = {
  not_open: "This lesson has not opened yet. You can join from $.",
  closed: "This lesson has ended.",
  no_room: "This lesson has been stopped.",
  removed: "You are no longer in this lesson.",
  replaced: "You have joined in another tab or on another device.",
  full: "All classrooms are busy. Try again in a minute.",
  unreachable: "We can't reach your lesson. Check your connection, and try again.",
};

/** @param {{message: string, code?: string, at?: Date}} error */
export function showError({ message, code = "", at }) {
  $("#error").textContent = WORDS[code]?.replace("$", localTime.format(at)) ?? message;
}

/**
 * Makes an event's handler that shows the user why it failed.
 * @param {() => Promise<unknown>} work
 */
export const action = (work) => (/** @type {Event} */ event) => {
  event.preventDefault();
  $("#error").textContent = "";
  work().catch(showError);
};

/**
 * Calls the application's backend.
 * @param {string} path
 * @param {object} body
 */
export async function post(path, body) {
  const { ok, reply } = await fetch(path, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) })
    .then(async (response) => ({ ok: response.ok, reply: await response.json() }))
    .catch(() => ({ ok: false, reply: { error: "We got no answer from the service. Check your connection, and try again." } }));
  if (!ok) throw new Error(reply.error);
  return reply;
}
