export { LessonError } from "./errors.js";
export { Lesson } from "./lesson.js";

/** @typedef {import("./check/check.js").CheckOptions} CheckOptions */
/** @typedef {import("./check/check.js").CheckResult} CheckResult */
/** @typedef {import("./core.js").JoinOptions} JoinOptions */
/** @typedef {import("./core.js").OwnEvents & import("./people/people.js").PeopleEvents<Person>} LessonEvents */
/** @typedef {import("./core.js").LessonState} LessonState */
/** @typedef {import("./core.js").Quality} Quality */
/** @typedef {import("./messages/endpoint.js").LessonMessage} LessonMessage */
/** @typedef {import("./messages/endpoint.js").SendOptions} SendOptions */
/** @typedef {import("./devices/devices.js").Source} Source */
/** @typedef {import("./devices/effect.js").Effect} Effect */
/** @typedef {import("./rendering/element-seat.js").Person} Person */
/** @typedef {import("./protocol.js").Size} Size */
/**
 * @template {HTMLMediaElement} [Element=HTMLVideoElement]
 * @typedef {import("./rendering/element-seat.js").Track<Element>} Track
 */
