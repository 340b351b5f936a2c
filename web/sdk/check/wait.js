const LOOK_EVERY_MS = 25;
/** A hidden tab's timers take this long. Beyond it the device has stood still, which says nothing of what is awaited. */
const LONGEST_LOOK_MS = 1000;

/**
 * Waits for a condition, and says whether it came to hold in time.
 * @param {number} ms
 * @param {() => unknown} condition
 */
export async function holdsWithin(ms, condition) {
  for (let waited = 0; !condition(); ) {
    if (waited > ms) return false;
    const began = performance.now();
    await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
    waited += Math.min(performance.now() - began, LONGEST_LOOK_MS);
  }
  return true;
}
