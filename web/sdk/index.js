export { LessonError } from "./errors.js";
export { Lesson } from "./lesson.js";

/** @typedef {import("./check/check.js").CheckOptions} CheckOptions */
/** @typedef {import("./check/check.js").CheckResult} CheckResult */
/** @typedef {import("./lesson.js").JoinOptions} JoinOptions */
/** @typedef {import("./lesson.js").LessonEvents} LessonEvents */
/** @typedef {import("./lesson.js").LessonState} LessonState */
/** @typedef {import("./lesson.js").Quality} Quality */
/** @typedef {import("./messages/endpoint.js").LessonMessage} LessonMessage */
/** @typedef {import("./messages/endpoint.js").SendOptions} SendOptions */
/** @typedef {import("./devices/devices.js").Source} Source */
/** @typedef {import("./devices/effect.js").Effect} Effect */
/** @typedef {import("./rendering/seat.js").Person} Person */
/** @typedef {import("./protocol.js").Size} Size */
/**
 * @template {HTMLMediaElement} [Element=HTMLVideoElement]
 * @typedef {import("./rendering/seat.js").Track<Element>} Track
 */
