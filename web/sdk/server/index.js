// For an application's server, which holds the API key. Never bundle this into a page.

export { API, APIError } from "./api.js";
export { verifyWebhook } from "./webhooks.js";

/** @typedef {import("./api.js").APIOptions} APIOptions */
/** @typedef {import("./api.js").Budget} Budget */
/** @typedef {import("./api.js").LessonStats} LessonStats */
/** @typedef {import("./api.js").Member} Member */
/** @typedef {import("./api.js").Relay} Relay */
/** @typedef {import("./api.js").Room} Room */
/** @typedef {import("./api.js").Token} Token */
/** @typedef {import("./webhooks.js").WebhookEvent} WebhookEvent */
