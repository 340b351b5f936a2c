export { LessonError } from "./errors.js";
export { Lesson } from "./lesson.js";

/** @typedef {import("./lesson.js").JoinOptions} JoinOptions */
/** @typedef {import("./lesson.js").LessonEvents} LessonEvents */
/** @typedef {import("./lesson.js").LessonState} LessonState */
/** @typedef {import("./lesson.js").Quality} Quality */
/** @typedef {import("./devices.js").Source} Source */
/** @typedef {import("./people.js").Person} Person */
