// For an application's server, which holds the API key. Never bundle this into a page.

export { APIError } from "../caller.js";
export { API } from "./api.js";
export { verifyWebhook } from "./webhooks.js";

/** @typedef {import("./api.js").APIOptions} APIOptions */
/** @typedef {import("./api.js").Attendance} Attendance */
/** @typedef {import("./api.js").Budget} Budget */
/** @typedef {import("./api.js").Lesson} Lesson */
/** @typedef {import("./api.js").LessonStats} LessonStats */
/** @typedef {import("./api.js").Member} Member */
/** @typedef {import("./api.js").Permissions} Permissions */
/** @typedef {import("./api.js").Relay} Relay */
/** @typedef {import("./report.js").Report} Report */
/** @typedef {import("./api.js").Room} Room */
/** @typedef {import("./api.js").RoomChange} RoomChange */
/** @typedef {import("./api.js").Token} Token */
/** @typedef {import("./webhooks.js").WebhookEvent} WebhookEvent */
