/**
 * Decides which frames of a camera's two encodings are shown, and when: the large one's at once, and the small
 * one's while those stall. The picture never steps back. It runs in the worker. See journal/cover.md.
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
  /** A second's worth: the large frames whose lag is remembered. */
  const KEPT = 30;
  /** After so long with no large frame, their lag is out of date, and a small frame waits no longer than the sound does. */
  const [LAPSE_MS, SOUND_MS] = [1000, 200];
  /** A large frame that is so much older than the last, or newer than it can be, is from a sender who has connected again. */
  const NEW_CLOCK_MS = 10_000;
  /** A large frame takes up to this much longer than its twin to be encoded and sent. */
  const SLOWER_MS = 30;
  /** How many frames' transits are looked at. The quickest of even a few has met no loss. */
  const TRANSITS = { few: 3, some: 15, many: 90 };

  /** The frame on screen: its time on the large encoding's clock, the latest that this may truly be, and when it was shown. */
  let shown = { time: -Infinity, latest: -Infinity, at: Infinity, small: false };
  let [stalled, wakeAt] = [false, Infinity];
  /** @type {number[]} how long after their time the last large frames were decoded */
  const lags = [];
  /** @type {{large: number[], small: number[]}} how long after their time the last frames were received */
  const transits = { large: [], small: [] };
  /** @type {{time: number, earliest: number, latest: number, at: number, show: () => void}[]} small frames, the oldest first */
  const waiting = [];
  /** The last large frame, shown or not. @type {{rtp: number, at: number, time: number} | undefined} */
  let last;

  /**
   * A frame's time on the large encoding's clock, which starts at zero.
   * @param {number} rtp
   */
  const timeOf = (rtp) => (last ? last.time + ((rtp - last.rtp) | 0) / TICKS_PER_MS : 0);

  /**
   * A new clock starts at random, so the frames would seem older than the one on screen for hours.
   * @param {number} rtp
   */
  function followClock(rtp) {
    const stepMs = last ? timeOf(rtp) - last.time : 0;
    if (last && (stepMs < -NEW_CLOCK_MS || stepMs > now() - last.at + NEW_CLOCK_MS)) {
      shown = { ...shown, time: -Infinity, latest: -Infinity };
      lags.length = waiting.length = transits.large.length = transits.small.length = 0;
    }
    last = { rtp, at: now(), time: timeOf(rtp) };
    return last.time;
  }

  /**
   * Chromium stamps each encoding by itself, and after a hiccup their clocks part before the relay can say so. Twin
   * frames are sent together, so a difference in their quickest transits is how far a small frame's time may be out.
   * @param {number} time
   */
  function bounds(time) {
    const quickest = (/** @type {number[]} */ all, /** @type {number} */ count) => Math.min(...all.slice(-count));
    const { large, small } = transits;
    if (large.length === 0 || small.length === 0) return { earliest: time, latest: time };
    return {
      earliest: time + Math.min(0, quickest(small, TRANSITS.some) - quickest(large, TRANSITS.some)),
      latest: time + Math.max(0, quickest(small, TRANSITS.few) - quickest(large, TRANSITS.many)),
    };
  }

  /**
   * @param {number[]} all
   * @param {number} transit
   */
  function note(all, transit) {
    if (Number.isFinite(transit) && all.push(transit) > TRANSITS.many) all.shift();
  }

  function cover() {
    // The large encoding's lag includes its wait for the sound, so the lips stay in step on the small one.
    const lag = lags.slice().sort((a, b) => a - b)[lags.length >> 2] + GUARD_MS;
    const lapsesAt = (last?.at ?? 0) + LAPSE_MS;
    const dueAt = (/** @type {typeof waiting[0]} */ { latest, at }) => Math.min(latest + lag, Math.max(at + SOUND_MS, lapsesAt));
    // Small frames come in order, so only a large one can be newer.
    const isOld = (/** @type {typeof waiting[0]} */ { earliest, at }) => !shown.small && at < lapsesAt && earliest < shown.time + SAME_MS;
    while (waiting.length > 0 && (isOld(waiting[0]) || (waiting.length > 1 && dueAt(waiting[1]) <= now()))) waiting.shift();
    if (waiting.length === 0) return;
    const { time, latest, show } = waiting[0];
    const due = Math.max(dueAt(waiting[0]), stalled ? 0 : shown.at + STALL_MS);
    if (due <= now()) {
      [shown, stalled] = [{ time, latest, at: now(), small: true }, true];
      waiting.shift();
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
     * @param {number} [receivedAt] when its last packet came, in milliseconds
     */
    large(rtp, receivedAt = NaN) {
      const time = followClock(rtp);
      // Its slower way makes a small frame seem earlier than it is.
      const newer = time > shown.latest + (shown.small ? SAME_MS + SLOWER_MS : 0);
      if (newer) shown = { time, latest: time, at: now(), small: false };
      if (lags.push(now() - time) > KEPT) lags.shift();
      note(transits.large, receivedAt - time);
      stalled = false;
      cover();
      return newer;
    },

    /**
     * Whether the frame on screen was sent after a time, and so is newer than any frame of either encoding that had come by then.
     * @param {number} at
     */
    isPast(at) {
      return shown.time + Math.min(...transits.large) - SLOWER_MS > at;
    },

    /**
     * Takes a frame of the small encoding.
     * @param {number} rtp its RTP timestamp, on the large encoding's clock
     * @param {() => void} show is called if and when it is to be shown
     * @param {number} [receivedAt] as for `large`
     */
    small(rtp, show, receivedAt = NaN) {
      if (!last) return;
      const time = timeOf(rtp);
      note(transits.small, receivedAt - time);
      const { earliest, latest } = bounds(time);
      // An offset from the sender's last connection gives any time at all, which must not keep the large frames out.
      const plausible = Math.abs(time - last.time - (now() - last.at)) < NEW_CLOCK_MS;
      waiting.push({ time, earliest, latest: plausible ? latest : last.time + now() - last.at, at: now(), show });
      cover();
    },
  };
}
