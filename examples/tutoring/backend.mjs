// The application's routes. Only this side has the API key.

import { APIError, verifyWebhook } from "@brightbay/brightrelay/server";
import { isOver, parseBooking, peopleOf } from "./booking.mjs";
import { file, HTTPError, json, listener, readBody, readJSON } from "./http.mjs";

/** @import { IncomingMessage } from "node:http" */
/** @import { API } from "@brightbay/brightrelay/server" */
/** @import { School } from "./school.mjs" */

const PUBLIC = new URL("public/", import.meta.url);
/** The page gets the SDK from here, so that it loads whichever relay is down. */
const SDK = new URL(".", import.meta.resolve("@brightbay/brightrelay"));

/** @param {{api: Pick<API, "token">, school: School, webhookKey: string}} options */
export function backend({ api, school, webhookKey }) {
  /** @param {IncomingMessage} request */
  async function schedule(request) {
    const booking = await school.book(parseBooking(await readJSON(request))).catch((error) => {
      throw error instanceof APIError && error.code === "invalid" ? new HTTPError(400, error.message) : error;
    });
    const { room, subject, starts, ends } = booking;
    const people = peopleOf(booking).map(({ name, role, secret }) => ({ name, role, link: `/lesson.html#${secret}` }));
    return json({ room, subject, starts, ends, people }, 201);
  }

  /**
   * A token is made as its member joins, so an invitation can be sent weeks ahead.
   * @param {IncomingMessage} request
   */
  async function join(request) {
    const invitation = school.invitations.get(/** @type {string} */ ((await readJSON(request)).secret));
    if (!invitation) throw new HTTPError(404, "This link belongs to no lesson.");
    const { booking, member } = invitation;
    if (isOver(booking)) throw new HTTPError(403, "This lesson has ended.");
    const { token, urls } = await api.token(booking.room, member).catch((error) => {
      throw error instanceof APIError && error.code === "not_found" ? new HTTPError(403, "You are no longer in this lesson.") : error;
    });
    return json({ subject: booking.subject, token, urls });
  }

  /**
   * A 2xx ends the repeats, so the event is stored before the answer.
   * @param {IncomingMessage} request
   */
  async function receive(request) {
    const event = await verifyWebhook(webhookKey, request.headers, await readBody(request)).catch((error) => {
      throw new HTTPError(401, error.message);
    });
    await school.receive(event);
    return json({});
  }

  const posts = new Map([["/lessons", schedule], ["/join", join], ["/webhooks", receive]]);

  return listener(async (request, path) => {
    const post = posts.get(path);
    if (request.method === "POST" && post) return post(request);
    if (request.method !== "GET") throw new HTTPError(404, "There is no such call.");
    return path.startsWith("/sdk/") ? file(SDK, path.slice("/sdk/".length)) : file(PUBLIC, path.slice(1) || "schedule.html");
  });
}
