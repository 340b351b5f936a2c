/**
 * Calls a function again and again, and in a hidden tab at least once a second.
 * @param {() => void} tick
 * @param {number} everyMs
 * @returns {() => void} stops it
 */
export function startTicker(tick, everyMs) {
  /** @type {ReturnType<typeof setInterval> | undefined} */
  let timer = setInterval(fire, everyMs);
  function fire() {
    // With no live connection, Chromium lets a timer that has repeated five times fire once a minute. One that a message sets is new.
    if (globalThis.document?.hidden) {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = () => {
        port1.close();
        clearInterval(timer);
        timer &&= setInterval(fire, everyMs);
      };
      port2.postMessage(undefined);
    }
    tick();
  }
  return () => (timer = void clearInterval(timer));
}
