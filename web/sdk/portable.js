// What every browser has, and React Native lacks.

/**
 * Names that must only differ from those of other clients and calls. They guard nothing.
 * @param {number} count
 */
export function randomWords(count) {
  const words = new Uint32Array(count);
  return globalThis.crypto?.getRandomValues?.(words) ?? words.map(() => Math.random() * 2 ** 32);
}

const decoder = globalThis.TextDecoder && new TextDecoder("utf-8", { ignoreBOM: true }); // or a leading U+FEFF would be lost

/** @param {Uint8Array} bytes in UTF-8 */
export function toText(bytes) {
  if (decoder) return decoder.decode(bytes);
  const escaped = Array.from(bytes, (byte) => `%${byte.toString(16).padStart(2, "0")}`).join("");
  return escaped.replace(/(%[0-7].)+|%[c-f].(%[89ab].){1,3}|%../g, (part) => {
    try {
      return decodeURIComponent(part);
    } catch {
      return "\ufffd";
    }
  });
}

/** @param {unknown} error one that the application should see as uncaught, while we go on */
export function reportUncaught(error) {
  if (typeof reportError === "function") return reportError(error);
  setTimeout(() => {
    throw error;
  });
}

/** @param {number} ms */
export function abortAfter(ms) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), ms);
  return controller.signal;
}
