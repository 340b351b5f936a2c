// The application's routes. Only this side has the API key.

import { randomUUID } from "node:crypto";
import { APIError, verifyWebhook } from "@brightbay/brightrelay/server";
import { Bill } from "./bill.mjs";
import { parseBooking, roomFor } from "./booking.mjs";
import { file, HTTPError, json, listener, readBody, readJSON } from "./http.mjs";

/** @import { IncomingMessage } from "node:http" */
/** @import { API } from "@brightbay/brightrelay/server" */
/** @import { Booking } from "./booking.mjs" */

const PUBLIC = new URL("public/", import.meta.url);
/** The page gets the SDK from here, so that it loads whichever relay is down. */
const SDK = new URL(".", import.meta.resolve("@brightbay/brightrelay"));

/** @param {{api: Pick<API, "putRoom" | "token">, webhookKey: string, print: (bill: string) => void}} options */
export function backend({ api, webhookKey, print }) {
  // These two stand in for a database, and an invitation's secret for a login.
  /** @type {Map<string, {booking: Booking, member: string}>} */
  const invitations = new Map();
  /** @type {Map<string, Bill>} by room */
  const bills = new Map();

  /** @param {IncomingMessage} request */
  async function schedule(request) {
    const booking = parseBooking(await readJSON(request));
    await api.putRoom(booking.room, roomFor(booking)).catch((error) => {
      throw error instanceof APIError && error.code === "invalid" ? new HTTPError(400, error.message) : error;
    });
    bills.set(booking.room, new Bill(booking));
    const people = [booking.tutor, ...booking.students].map(({ id, name, role }) => {
      const secret = randomUUID();
      invitations.set(secret, { booking, member: id });
      return { name, role, link: `/lesson.html#${secret}` };
    });
    return json({ room: booking.room, people }, 201);
  }

  /**
   * A token is made as its member joins, so an invitation can be sent weeks ahead.
   * @param {IncomingMessage} request
   */
  async function join(request) {
    const invitation = invitations.get(/** @type {string} */ ((await readJSON(request)).secret));
    if (!invitation) throw new HTTPError(404, "This link belongs to no lesson.");
    const { booking, member } = invitation;
    const { token, urls } = await api.token(booking.room, member).catch((error) => {
      throw error instanceof APIError && error.code === "not_found" ? new HTTPError(403, "You are no longer in this lesson.") : error;
    });
    return json({ subject: booking.subject, token, urls });
  }

  /**
   * A 2xx ends the repeats, so with a database, commit the event before you answer.
   * @param {IncomingMessage} request
   */
  async function receive(request) {
    const event = await verifyWebhook(webhookKey, request.headers, await readBody(request)).catch((error) => {
      throw new HTTPError(401, error.message);
    });
    const bill = bills.get(event.data.room);
    if (bill?.add(event)) print(bill.text());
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
