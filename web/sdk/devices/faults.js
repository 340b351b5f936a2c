import { givesSound } from "../check/devices.js";

/** @import { LessonError } from "../errors.js" */
/** @import { TrackSource } from "../protocol.js" */
/** @import { Devices } from "./publisher.js" */

/** A real microphone has given some noise by then. */
const SILENT_AFTER_MS = 6000;
const KINDS = /** @type {const} */ (["microphone", "camera"]);

/** Why the microphone or the camera is of no use, for the lesson's report. A screen that is not shared is no fault. */
export class DeviceFaults {
  /** @type {Map<string, string>} the last failure of each device, until it is on again */
  #failures = new Map();
  /** @type {Devices | undefined} */
  #devices;
  /** @type {{track: MediaStreamTrack | null, since: number, heard?: boolean, listening?: boolean}} */
  #microphone = { track: null, since: 0 };

  /** @param {Pick<LessonError, "code">} error of a call, or of a device that was on. A switch that failed may have left the old one on. */
  note({ code }) {
    const [kind, problem] = String(code).split("_");
    if (!this.#devices?.[/** @type {TrackSource} */ (kind)]) this.#failures.set(kind, problem === "denied" || problem === "missing" ? problem : "failed");
  }

  /** A page that knows its microphone is blocked, as after a reload, may not try it again. Not every browser knows this name. */
  async notePermission() {
    const permission = await navigator.permissions?.query({ name: "microphone" }).catch(() => undefined);
    if (permission?.state === "denied") this.note({ code: "microphone_denied" });
  }

  /**
   * Looks for the first sound of a microphone. Firefox does not state its energy, so there the samples are read.
   * @param {() => Promise<RTCStatsReport | undefined>} getStats
   */
  async listen(getStats) {
    const microphone = this.#microphone;
    if (!microphone.track?.enabled || microphone.heard || microphone.listening) return;
    microphone.listening = true;
    try {
      const source = [...((await getStats())?.values() ?? [])].find(({ type, kind }) => type === "media-source" && kind === "audio");
      microphone.heard = source && (source.totalAudioEnergy === undefined ? await givesSound(microphone.track) : source.totalAudioEnergy > 0);
    } finally {
      microphone.listening = false;
    }
  }

  /** @param {Devices} devices */
  follow(devices) {
    this.#devices = devices;
    for (const kind of KINDS) if (devices[kind]) this.#failures.delete(kind);
    if (devices.microphone !== this.#microphone.track) this.#microphone = { track: devices.microphone, since: performance.now() };
  }

  /** @param {readonly TrackSource[]} allowed */
  list(allowed) {
    const { track, heard, since } = this.#microphone;
    const silent = track?.muted || (heard === false && performance.now() - since > SILENT_AFTER_MS);
    return KINDS.flatMap((kind) => {
      const problem = kind === "microphone" && silent ? "silent" : this.#failures.get(kind);
      return problem && allowed.includes(kind) ? `${kind}_${problem}` : [];
    });
  }
}
