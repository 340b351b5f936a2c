/**
 * Decides which frames of a camera's two encodings are shown, and when: the large one's at once, and the small
 * one's while those stall. By their timestamps, the picture never steps back. It runs in the worker. See journal/cover.md.
 * @param {{now: () => number, wait: (then: () => void, ms: number) => void}} clock
 */
export function merger({ now, wait }) {
  const TICKS_PER_MS = 90;
  /** A shorter stall is hardly seen, and the softer picture would be. */
  const STALL_MS = 170;
  /** Both encodings stamp one camera frame alike, to within this. */
  const SAME_MS = 8;
  /** A small frame is due this long after the large one usually comes, so that the large one wins. */
  const GUARD_MS = 20;
  /** A second's worth: the large frames whose lag is remembered, and the small ones that may wait. */
  const KEPT = 30;
  /** A large frame that is so much older than the last, or newer than it can be, is from a sender who has connected again. */
  const NEW_CLOCK_MS = 10_000;

  /** The frame on screen: its RTP timestamp and its time on the large encoding's clock, and when it was shown. */
  let shown = { rtp: 0, time: -Infinity, at: Infinity, small: false };
  let [stalled, wakeAt] = [false, Infinity];
  /** @type {number[]} how long after their time the last large frames came */
  const lags = [];
  /** @type {{rtp: number, time: number, show: () => void}[]} small frames, the oldest first */
  const waiting = [];
  /** The last large frame, shown or not. @type {{rtp: number, at: number} | undefined} */
  let last;
  const timeOf = (/** @type {number} */ rtp) => (lags.length ? shown.time + ((rtp - shown.rtp) | 0) / TICKS_PER_MS : 0);

  /**
   * A new clock starts at random, so the frames would seem older than the one on screen for hours.
   * @param {number} rtp
   */
  function followClock(rtp) {
    const stepMs = last ? ((rtp - last.rtp) | 0) / TICKS_PER_MS : 0;
    if (last && (stepMs < -NEW_CLOCK_MS || stepMs > now() - last.at + NEW_CLOCK_MS)) {
      shown = { ...shown, time: -Infinity };
      lags.length = waiting.length = 0;
    }
    last = { rtp, at: now() };
  }

  function cover() {
    // The large encoding's lag includes its wait for the sound, so the lips stay in step on the small one.
    const lag = lags.slice().sort((a, b) => a - b)[lags.length >> 2] + GUARD_MS;
    while (waiting[0]?.time < shown.time + SAME_MS || waiting[1]?.time + lag <= now() || waiting.length > KEPT) waiting.shift();
    if (waiting.length === 0) return;
    const { rtp, time, show } = waiting[0];
    const due = Math.max(time + lag, stalled ? 0 : shown.at + STALL_MS);
    if (due <= now()) {
      [shown, stalled] = [{ rtp, time, at: now(), small: true }, true];
      show();
      cover();
    } else if (due < wakeAt) {
      wakeAt = due;
      wait(() => {
        if (wakeAt === due) wakeAt = Infinity;
        cover();
      }, Math.ceil(due - now()));
    }
  }

  return {
    /**
     * Whether to show a frame of the large encoding, which has just come.
     * @param {number} rtp
     */
    large(rtp) {
      followClock(rtp);
      const time = timeOf(rtp);
      const newer = time > shown.time + (shown.small ? SAME_MS : 0);
      if (newer) shown = { rtp, time, at: now(), small: false };
      if (lags.push(now() - time) > KEPT) lags.shift();
      stalled = false;
      cover();
      return newer;
    },

    /**
     * Takes a frame of the small encoding.
     * @param {number} rtp its RTP timestamp, on the large encoding's clock
     * @param {() => void} show is called if and when it is to be shown
     */
    small(rtp, show) {
      if (lags.length === 0) return;
      waiting.push({ rtp, time: timeOf(rtp), show });
      cover();
    },
  };
}
