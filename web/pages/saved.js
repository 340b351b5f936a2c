// What a tab keeps through a reload. A browser may forbid that storage, and the page then works without it.

/**
 * @template T
 * @param {string} key
 * @param {T} unsaved for a tab that has saved nothing
 * @param {T} [unknown] for one that cannot tell
 * @returns {T}
 */
export function load(key, unsaved, unknown = unsaved) {
  try {
    return JSON.parse(sessionStorage.getItem(key) ?? "null") ?? unsaved;
  } catch {
    return unknown;
  }
}

/**
 * @param {string} key
 * @param {unknown} value
 */
export function save(key, value) {
  try {
    sessionStorage.setItem(key, JSON.stringify(value));
  } catch {
    // `load` fails too, and says so.
  }
}
