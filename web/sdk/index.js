export { LessonError } from "./errors.js";
