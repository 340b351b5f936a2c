import { platform } from "../platform.js";

/** Speech is over this share of full scale. An echo canceller gives a dead microphone up to a third of it. */
const CLEAR = 0.01;
/** A real microphone has given some noise by then. */
const SILENT_AFTER_MS = 6000;
/** A clear sound shows for so long that it works. */
const PROOF_LASTS_MS = 60_000;
/** Chromium's level still holds some of the last microphone's. */
const SETTLES_MS = 1000;

/** What one microphone's own sound shows of it. Only a clear one shows that it works. */
export class Hearing {
  #since = performance.now();
  #clearAt = -Infinity;
  /** @type {number | undefined} */
  #loudest;
  /** @type {{totalAudioEnergy: number, totalSamplesDuration: number} | undefined} at the last look, since the counts run on from earlier tracks */
  #counted;
  #listening = false;

  /** @param {MediaStreamTrack} track */
  constructor(track) {
    this.track = track;
  }

  /** @returns {"silent" | "unproven" | undefined} */
  get problem() {
    const now = performance.now();
    if (this.track.muted) return "silent";
    if (!this.track.enabled || now - this.#since < SILENT_AFTER_MS || now - this.#clearAt < PROOF_LASTS_MS) return undefined;
    return this.#loudest === 0 ? "silent" : "unproven";
  }

  /**
   * Call it every few seconds. Firefox does not state a track's energy, so there the samples are read.
   * @param {() => Promise<RTCStatsReport | undefined>} getStats
   */
  async listen(getStats) {
    const now = performance.now();
    if (!this.track.enabled || this.#listening || now - this.#since < SETTLES_MS || now - this.#clearAt < PROOF_LASTS_MS / 4) return;
    this.#listening = true;
    try {
      const sources = [...((await getStats())?.values() ?? [])].filter(({ type, kind }) => type === "media-source" && kind === "audio");
      const source = sources.length > 1 ? sources.find(({ trackIdentifier }) => trackIdentifier === this.track.id) : sources[0]; // the other is a screen's
      const level = source && (source.totalAudioEnergy === undefined ? await platform.page?.peakOf(this.track, CLEAR) : this.#levelUpTo(source));
      if (level === undefined) return;
      this.#loudest = Math.max(this.#loudest ?? 0, level);
      if (level > CLEAR) this.#clearAt = performance.now();
    } finally {
      this.#listening = false;
    }
  }

  /** @param {{totalAudioEnergy: number, totalSamplesDuration: number}} counted */
  #levelUpTo(counted) {
    const last = this.#counted;
    this.#counted = counted;
    if (!last) return undefined;
    const [energy, seconds] = [counted.totalAudioEnergy - last.totalAudioEnergy, counted.totalSamplesDuration - last.totalSamplesDuration];
    return energy < 0 || seconds < 0 ? undefined : energy && Math.sqrt(energy / seconds); // another connection counts from zero
  }
}
