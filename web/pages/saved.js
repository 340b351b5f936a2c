// What a tab keeps through a reload, and what a browser's tabs share. A browser may forbid that storage, and the page then works without it.

/** @param {"sessionStorage" | "localStorage"} storage */
function keptIn(storage) {
  return {
    /**
     * @template T
     * @param {string} key
     * @param {T} unsaved for a tab that has saved nothing
     * @param {T} [unknown] for one that cannot tell
     * @returns {T}
     */
    load(key, unsaved, unknown = unsaved) {
      try {
        return JSON.parse(globalThis[storage].getItem(key) ?? "null") ?? unsaved;
      } catch {
        return unknown;
      }
    },

    /**
     * @param {string} key
     * @param {unknown} value
     */
    save(key, value) {
      try {
        globalThis[storage].setItem(key, JSON.stringify(value));
      } catch {
        // `load` fails too, and says so.
      }
    },
  };
}

export const { load, save } = keptIn("sessionStorage");
export const { load: loadShared, save: saveShared } = keptIn("localStorage");
