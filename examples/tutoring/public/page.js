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

/** @param {{message: string}} error */
export function showError({ message }) {
  $("#error").textContent = message;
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
  const response = await fetch(path, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) });
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.error);
  return reply;
}
