const RETRY_MS = 1000;

/**
 * Keeps an audio element audible while outputs come and go. Once it has had no output, or has been given a stream while
 * its chosen output was gone, Chromium stays silent until it is given a stream again.
 */
export class Output {
  /** The last stream that it was given could not be played. */
  failed = false;
  /** The output that the page chose, while that is gone. */
  #missed = "";
  #mending = Promise.resolve();
  #element;
  #attachAgain;

  /**
   * @param {HTMLMediaElement} element
   * @param {() => void} attachAgain
   */
  constructor(element, attachAgain) {
    this.#element = element;
    this.#attachAgain = attachAgain;
  }

  /**
   * Call it with each stream.
   * @param {AbortSignal} signal the element has another, or none
   */
  follow(signal) {
    const element = this.#element;
    const mend = () => void (this.#mending = this.#mending.then(() => this.#mend(signal)).catch(() => {})); // the next look tries again
    navigator.mediaDevices?.addEventListener("devicechange", mend, { signal });
    const timer = setInterval(() => {
      this.failed = Boolean(element.error);
      if (this.failed || this.#missed) mend();
    }, RETRY_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    if (element.sinkId) mend();
  }

  /** @param {AbortSignal} signal */
  async #mend(signal) {
    const element = this.#element;
    const chosen = element.sinkId || this.#missed;
    const present = chosen && (await navigator.mediaDevices.enumerateDevices()).some(({ deviceId }) => deviceId === chosen);
    const wanted = present ? chosen : "";
    if (signal.aborted || chosen !== (element.sinkId || this.#missed)) return;
    if (wanted === (element.sinkId ?? "") && !element.error) return;
    element.srcObject = null; // Chromium refuses to move a stream that has lost its output
    try {
      if (chosen) await element.setSinkId(wanted);
      this.#missed = present ? "" : chosen;
    } finally {
      this.#attachAgain();
    }
  }
}
