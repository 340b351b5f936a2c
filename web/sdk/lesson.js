import { check } from "./check/check.js";
import { peakOf } from "./check/devices.js";
import { LessonCore } from "./core.js";
import { Blank, hasFrame } from "./devices/blank.js";
import { watchPicture } from "./devices/picture.js";
import { inVideoRange } from "./devices/range.js";
import { StillTracks } from "./devices/still.js";
import { Upright } from "./devices/upright.js";
import { LessonError } from "./errors.js";
import { CameraStamps } from "./devices/stamps.js";
import { keepsClockRunning } from "./devices/sound-sender.js";
import { PROCESSES_TRACKS } from "./abilities.js";
import { runOn } from "./platform.js";
import { timeArrivals } from "./rendering/cover.js";
import { ElementSeat } from "./rendering/element-seat.js";
import { Playback } from "./rendering/playback.js";
import { startWorker } from "./worker.js";

/** @import { Host, HostCalls } from "./core.js" */

const LEAST_CORES_OF_A_COMPUTER = 4;

/**
 * A lesson in a page, where each person comes with the elements that play them.
 * @extends {LessonCore<ElementSeat>}
 */
export class Lesson extends LessonCore {
  #seats;

  constructor() {
    /** @type {() => ElementSeat[]} */
    let seats = () => [];
    super((calls) => (({ seats } = calls), pageHost(calls)));
    this.#seats = seats;
  }

  /**
   * Tests the devices, the network and the token before a lesson. It does not enter the room, and nobody there notices it.
   * @param {import("./check/check.js").CheckOptions} options
   */
  static check(options) {
    return check(options);
  }

  /** Call it from a click, after a `soundblocked` event. */
  playSound() {
    for (const seat of this.#seats()) seat.play();
  }
}

/**
 * @param {HostCalls<ElementSeat>} calls
 * @returns {Host<ElementSeat>}
 */
function pageHost({ publish, end }) {
  const isComputer = () => !matchMedia("(pointer: coarse)").matches && navigator.hardwareConcurrency >= LEAST_CORES_OF_A_COMPUTER;
  runOn({ page: { isComputer, blank: () => new Blank(), hasFrame, peakOf, watchPicture, timeArrivals } });
  const [playback, stills, upright, stamps] = [new Playback(), new StillTracks(inVideoRange), new Upright(publish), new CameraStamps()];
  const onPageHide = () => end(new LessonError("page_hidden", "the page was closed or put away"));
  return {
    Seat: ElementSeat,
    ready: startWorker(),
    outgoing(devices) {
      const sent = stills.replace({ ...devices, camera: upright.replace(devices.camera) });
      if (PROCESSES_TRACKS) stamps.follow(sent.camera);
      return sent;
    },
    timing: () => ({ exact_camera: stamps.exact || undefined, steady_sound: keepsClockRunning() || undefined }),
    watch(seats) {
      const played = seats.map(({ played }) => played);
      return { faults: played.flatMap(({ fault }) => fault ?? []), measures: playback.watch(played) };
    },
    playback: (microphones) => playback.take(microphones),
    attend(inLesson) {
      (inLesson ? addEventListener : removeEventListener)("pagehide", onPageHide);
      if (!inLesson) stamps.follow(null);
    },
  };
}
