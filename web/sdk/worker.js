import script from "./worker/script.js";

/** A worker starts, or is refused, in tens of milliseconds, and in a second or two on a device that is swamped. */
const START_WITHIN_MS = 3000;

/** The page's one worker, which handles frames while the page is busy or hidden. It is undefined unless it runs. @type {Worker | undefined} */
export let worker;
/** @type {Promise<void> | undefined} */
let starting;

/** Resolves once `worker` runs, or cannot, as when the page's policy forbids it. */
export function startWorker() {
  return (starting ??= new Promise((resolve) => {
    if (!globalThis.RTCRtpScriptTransform) return resolve();
    setTimeout(resolve, START_WITHIN_MS);
    /** @param {unknown} cause */
    const giveUp = (cause) => resolve(console.warn("Brightrelay's worker did not start, so lossy links will freeze more. Does the page allow `worker-src blob:`?", cause));
    try {
      // A worker's script must have the page's origin, and the SDK's may be a relay's. Bundlers leave a string as it is.
      const started = new Worker(URL.createObjectURL(new Blob([script], { type: "text/javascript" })), { name: "brightrelay" });
      started.onerror = giveUp;
      started.onmessage = () => {
        started.onerror = null; // the browser reports later errors as the page's own
        worker = started;
        resolve();
      };
    } catch (error) {
      giveUp(error);
    }
  }));
}
