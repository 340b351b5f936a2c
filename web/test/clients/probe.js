// Watches what a Lesson plays, on any platform.

/** @import { LessonCore } from "../../sdk/core.js" */
/** @typedef {{at: number, of: string, track: string, relay?: string}} Frame */

export class Probe {
  /** @type {Frame[]} */
  frames = [];
  /** @type {string[]} */
  errors = [];
  /** @type {string[]} */
  messages = [];
  /** When each relay was first heard to play so many voices. @type {Record<string, number[]>} */
  heardAt = {};
  #lesson;

  /** @param {LessonCore<any, any>} lesson */
  constructor(lesson) {
    this.#lesson = lesson;
    lesson.on("ended", ({ code }) => this.errors.push(code));
    lesson.on("deviceerror", ({ code }) => this.errors.push(code));
    lesson.on("message", ({ data }) => this.messages.push(String(data)));
    setInterval(() => this.#listen(), 100);
  }

  /**
   * @param {string} of a member
   * @param {{id: string}} track
   */
  shows(of, track) {
    this.frames.push({ at: Date.now(), of, track: track.id, relay: this.#lesson.relay });
  }

  /**
   * @param {string} of
   * @param {HTMLVideoElement} video
   */
  watch(of, video) {
    video.requestVideoFrameCallback(() => {
      const [track] = /** @type {MediaStream | null} */ (video.srcObject)?.getTracks() ?? [];
      if (track) this.shows(of, track);
      this.watch(of, video);
    });
  }

  async read(since = 0) {
    const { state, relay, me, people, devices } = this.#lesson;
    const { errors, messages, heardAt } = this;
    return {
      state, relay, errors, messages, heardAt, waiting: Boolean(me.waiting), microphone: Boolean(devices.microphone), stats: await this.#stats(),
      people: /** @type {{id: string, audioMuted: boolean}[]} */ (people).map(({ id, audioMuted }) => ({ id, audioMuted })),
      frames: this.frames.filter(({ at }) => at >= since),
    };
  }

  /** @returns {Promise<Record<string, any>[]>} */
  async #stats() {
    return [...((await this.#lesson.getStats())?.values() ?? [])];
  }

  async #listen() {
    const { relay } = this.#lesson;
    const stats = await this.#stats();
    const voices = stats.filter((one) => one.type === "inbound-rtp" && one.kind === "audio" && one.totalSamplesReceived > one.concealedSamples);
    if (!relay || relay !== this.#lesson.relay) return;
    const times = (this.heardAt[relay] ??= []);
    while (times.length < voices.length) times.push(Date.now());
  }

  /** Forgets when relays were heard, since one may serve again. */
  forget() {
    this.heardAt = {};
  }
}
