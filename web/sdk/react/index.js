// The SDK for React. The hooks serve React Native too, given the Lesson of ../native.

import { createElement, forwardRef, useEffect, useImperativeHandle, useMemo, useRef, useState, useSyncExternalStore } from "react";
import { LOCAL } from "../devices/local.js";
import { Lesson } from "../lesson.js";

export { LessonError } from "../errors.js";

/** @import { LessonCore, LessonState } from "../core.js" */
/** @import { LessonError } from "../errors.js" */
/** @import { Track } from "../index.js" */
/** @typedef {Pick<LessonCore<any, any>, "state" | "me" | "people" | "recording" | "awaitsTutor" | "closes" | "on" | "join" | "leave" | "inherit" | typeof LOCAL>} AnyLesson */

/**
 * @template {AnyLesson} L
 * @typedef {object} LessonOptions
 * @property {string | string[]} [url]
 * @property {string} [token] the lesson is joined once there is one, and a `url`. Another token starts another stay.
 * @property {boolean} [forceTurn]
 * @property {boolean} [camera] switches it whenever this changes
 * @property {boolean} [microphone] likewise
 * @property {() => L} [create] makes the Lesson, if not a page's
 */
/**
 * @template {AnyLesson} L
 * @typedef {object} LessonStatus
 * @property {L | undefined} lesson undefined at the first render, and on a server
 * @property {LessonState} state
 * @property {L["me"] | undefined} me
 * @property {boolean} recording your page must show that
 * @property {boolean} awaitsTutor
 * @property {Date | undefined} closes
 * @property {LessonError | undefined} error why the join failed, or the lesson ended
 * @property {LessonError | undefined} deviceError the latest
 */

const PEOPLE_EVENTS = /** @type {const} */ (["joined", "left", "changed"]);
const LESSON_EVENTS = /** @type {const} */ (["state", "changed", "recording", "awaitstutor", "closes"]);
/** @type {never[]} */
const NOBODY = [];
/** @type {Omit<LessonStatus<AnyLesson>, "lesson" | "error" | "deviceError">} */
const IDLE = { state: "idle", me: undefined, recording: false, awaitsTutor: false, closes: undefined };

/**
 * Holds a stay in a lesson for as long as its component is mounted.
 * @template {AnyLesson} [L=Lesson]
 * @param {LessonOptions<L>} [options]
 * @returns {LessonStatus<L>}
 */
export function useLesson({ url = [], token, forceTurn, camera, microphone, create } = {}) {
  const [{ lesson, error, deviceError }, setStay] = useState(/** @type {{lesson?: L, error?: LessonError, deviceError?: LessonError}} */ ({}));
  const ticket = url?.length > 0 ? token : undefined;
  const held = useRef(/** @type {L | undefined} */ (undefined));
  /** @type {(of: L, field: "error" | "deviceError") => (error: LessonError) => void} */
  const noting = (of, field) => (error) => setStay((stay) => (stay.lesson === of ? { ...stay, [field]: error } : stay));

  useEffect(() => {
    // One that waited for its token goes on, with the devices that were chosen meanwhile.
    if (held.current?.state !== "idle") {
      const made = create?.() ?? /** @type {L} */ (/** @type {AnyLesson} */ (new Lesson()));
      if (held.current) {
        made.inherit(/** @type {any} */ (held.current));
        made[LOCAL].keepWishes(held.current[LOCAL]);
      }
      receiveOnlyShown(made);
      held.current = made;
      made.on("ended", noting(made, "error"));
      made.on("deviceerror", noting(made, "deviceError"));
      setStay({ lesson: made });
    }
    const joining = held.current;
    if (!ticket) return undefined;
    joining.join({ url, token: ticket, forceTurn }).catch((error) => error.code !== "ended" && noting(joining, "error")(error));
    return () => joining.leave();
  }, [ticket]);
  useEffect(() => () => held.current?.leave(), []);

  useDevice(held, lesson, "camera", camera, (of) => noting(of, "deviceError"));
  useDevice(held, lesson, "microphone", microphone, (of) => noting(of, "deviceError"));

  const status = useReading(lesson, LESSON_EVENTS, IDLE, ({ state, me, recording, awaitsTutor, closes }, last, detail) => {
    if (detail?.self === false) return last;
    return { state, me: { ...me }, recording, awaitsTutor, closes };
  });
  return { lesson, error, deviceError, ...status };
}

/**
 * Makes each change of `wanted` the device's wish. A new stay acts on its wish once it has been rendered, so that the page can set an effect first.
 * @template {AnyLesson} L
 * @param {{current: L | undefined}} held the latest stay
 * @param {L | undefined} lesson the one that was rendered
 * @param {"camera" | "microphone"} source
 * @param {boolean | undefined} wanted
 * @param {(lesson: L) => (error: LessonError) => void} noting
 */
function useDevice(held, lesson, source, wanted, noting) {
  const before = useRef(/** @type {boolean | undefined} */ (undefined));
  useEffect(() => {
    if (wanted !== before.current && wanted !== undefined) held.current?.[LOCAL].defer(source, wanted);
    before.current = wanted;
    if (lesson && lesson.state !== "ended") lesson[LOCAL].resume(source).catch(noting(lesson));
  }, [lesson, wanted]);
}

/**
 * A video that no element shows stops coming, as it does after its last `<Video>` has gone. An app has no elements.
 * @param {AnyLesson} lesson
 */
function receiveOnlyShown(lesson) {
  const begun = new WeakSet();
  /** @param {import("../index.js").Person} person */
  const notice = ({ self, tracks }) => {
    for (const track of self ? [] : [tracks.camera, tracks.screen]) {
      if (!track.sending || !track.attach || begun.has(track)) continue;
      begun.add(track);
      track.attach(document.createElement("video"))();
    }
  };
  lesson.on("joined", notice);
  lesson.on("changed", notice);
}

/**
 * Everyone else. Each person is a copy, which is new whenever they change, so that `memo` works.
 * @template {AnyLesson} L
 * @param {L | undefined} lesson
 * @returns {L["people"]}
 */
export function usePeople(lesson) {
  return useReading(lesson, PEOPLE_EVENTS, /** @type {any[]} */ (NOBODY), ({ people }, last, changed) => {
    if (changed?.self) return last;
    return people.map((person) => (changed && person !== changed && last.find(({ tracks }) => tracks === person.tracks)) || { ...person });
  });
}

/**
 * @param {{track: Track | null | undefined} & import("react").ComponentPropsWithoutRef<"video">} props
 * @param {import("react").ForwardedRef<HTMLVideoElement>} ref
 */
function VideoOf({ track, ...props }, ref) {
  const element = useRef(/** @type {HTMLVideoElement | null} */ (null));
  useImperativeHandle(ref, () => /** @type {HTMLVideoElement} */ (element.current), []);
  useEffect(() => (element.current ? track?.attach(element.current) : undefined), [track]);
  return createElement("video", { ...props, ref: element });
}

/** Shows a camera or a screen. Its size decides which encoding comes. All other props go to the `<video>`. */
export const Video = forwardRef(VideoOf);

/**
 * What `read` makes of a lesson, again after each of some events.
 * @template T
 * @param {AnyLesson | undefined} lesson
 * @param {readonly Parameters<AnyLesson["on"]>[0][]} events
 * @param {T} initial
 * @param {(lesson: AnyLesson, last: T, detail?: any) => T} read
 */
function useReading(lesson, events, initial, read) {
  const store = useMemo(() => {
    let value = lesson ? read(lesson, initial) : initial;
    /** @param {() => void} changed */
    function subscribe(changed) {
      if (!lesson) return () => {};
      /** @param {unknown} [detail] */
      const update = (detail) => {
        value = read(lesson, value, detail);
        changed();
      };
      const ends = events.map((name) => lesson.on(name, update));
      update(); // events may have come since the render
      return () => ends.forEach((end) => end());
    }
    return { subscribe, get: () => value };
  }, [lesson]);
  return useSyncExternalStore(store.subscribe, store.get, () => initial);
}
