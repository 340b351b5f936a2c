import { Hearing } from "./hearing.js";

/** @import { LessonError } from "../errors.js" */
/** @import { TrackSource } from "../protocol.js" */
/** @import { Devices } from "./publisher.js" */

const KINDS = /** @type {const} */ (["microphone", "camera"]);

/** Why the microphone or the camera is of no use, for the lesson's report. A screen that is not shared is no fault. */
export class DeviceFaults {
  /** @type {Map<string, string>} the last failure of each device, until it is on again */
  #failures = new Map();
  /** @type {Devices | undefined} */
  #devices;
  /** @type {Hearing | undefined} of the microphone that is on */
  #hearing;

  /** @param {Pick<LessonError, "code">} error of a call, or of a device that was on. A switch that failed may have left the old one on. */
  note({ code }) {
    const [kind, problem] = String(code).split("_");
    if (!this.#devices?.[/** @type {TrackSource} */ (kind)]) this.#failures.set(kind, problem === "denied" || problem === "missing" ? problem : "failed");
  }

  /** A page that knows its microphone is blocked, as after a reload, may not try it again. Not every browser knows this name. */
  async notePermission() {
    const permission = await globalThis.navigator?.permissions?.query({ name: "microphone" }).catch(() => undefined);
    if (permission?.state === "denied") this.note({ code: "microphone_denied" });
  }

  /** @param {() => Promise<RTCStatsReport | undefined>} getStats */
  async listen(getStats) {
    await this.#hearing?.listen(getStats);
  }

  /** @param {Devices} devices */
  follow(devices) {
    this.#devices = devices;
    for (const kind of KINDS) if (devices[kind]) this.#failures.delete(kind);
    if (devices.microphone !== this.#hearing?.track) this.#hearing = devices.microphone ? new Hearing(devices.microphone) : undefined;
  }

  /** @param {readonly TrackSource[]} allowed */
  list(allowed) {
    return KINDS.flatMap((kind) => {
      const problem = (kind === "microphone" && this.#hearing?.problem) || this.#failures.get(kind);
      return problem && allowed.includes(kind) ? `${kind}_${problem}` : [];
    });
  }
}
