// Turns a relay's messages into the failover machine's events.

import { baseURL } from "../protocol.js";

/** @import { SocketEvent } from "./failover/state.js" */
/** @import { Message, Relay } from "../protocol.js" */

/**
 * @param {string} url
 * @param {Message} message
 * @returns {SocketEvent}
 */
export function eventOf(url, message) {
  switch (message.type) {
    case "route": {
      const { epoch, revision = 0, owner, standbys = [] } = message.route;
      const respelt = (/** @type {Relay} */ relay) => ({ id: relay.id, url: baseURL(relay.url) });
      return { kind: "route", url, route: { epoch, revision, owner: respelt(owner), standbys: standbys.map(respelt) } };
    }
    case "welcome":
      return { kind: "welcome", url, relay: message.relay, connection: message.connection };
    case "error":
      return { kind: "error", url, code: message.error.code, final: message.error.final ?? false };
    case "isolated":
    case "queued":
      return { kind: message.type, url };
    default:
      return { kind: "spoke", url };
  }
}
