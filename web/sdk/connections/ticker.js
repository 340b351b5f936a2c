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

/** A visible page's tick that takes longer has waited for the processor. */
const LONGEST_TICK_MS = 250;

/**
 * Leaves a visible page's stalls out of a clock. What a relay sends meanwhile waits in the page's queues, so that time says nothing
 * of the relay. A hidden page's ticks are slow on purpose.
 */
export class Stalls {
  #ms = 0;
  /** Time until then is no stall, or has been judged. It is judged once, since a clock that went back would stop the machine for as long. */
  #judgedUntil = performance.now() + LONGEST_TICK_MS;

  /** @param {number} now */
  tick(now) {
    this.leftOutOf(now);
    this.#judgedUntil = now + LONGEST_TICK_MS;
  }

  /** @param {number} now */
  leftOutOf(now) {
    const overdue = Math.max(0, now - this.#judgedUntil);
    if (globalThis.document?.hidden === false) this.#ms += overdue;
    this.#judgedUntil += overdue;
    return now - this.#ms;
  }
}
