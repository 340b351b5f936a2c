import { retire } from "./closing.js";
import { names, nodeAt, placeOf, socketWith } from "./lookups.js";
import { expectOffer } from "./pauses.js";
import { forgetRedirects } from "./search.js";
import { noTries, without } from "./state.js";

/** @import { Relay } from "../../protocol.js" */
/** @import { Connection, Route, State } from "./state.js" */

/**
 * Follows a relay's route, if it is the highest so far.
 * @param {State} m
 * @param {Route} route
 */
export function routed(m, route) {
  if (!isAfter(route, m.told) || route.epoch < m.announcedEpoch) return;
  m.told = route;
  const confirms = m.assumed && route.owner.id === m.owner.id;
  if (confirms) m.route = { ...m.route, epoch: route.epoch }; // only the guess was different, so nothing has moved
  if (confirms || isAfter(route, m.route)) {
    m.assumed = false;
    follow(m, route);
  }
}

/**
 * Takes a standby's media as word that it owns the room. That word comes by UDP, so no stall of TCP can hold it up.
 * @param {State} m
 * @param {Connection} connection
 */
export function tookOver(m, connection) {
  // Each standby ahead of it may have had an epoch, and a late word of that must not win.
  const place = placeOf(m.told.standbys, connection.relay);
  const epoch = m.told.epoch + place + 1;
  // Its turn as the owner may be over already, unless it announces another.
  if (epoch <= Math.max(m.route.epoch, m.announcedEpoch)) retire(m, connection);
  else assume(m, epoch, m.told.standbys[place]);
}

/**
 * @param {State} m
 * @param {number} epoch
 * @param {Relay} owner
 */
export function assume(m, epoch, owner) {
  m.assumed = true;
  follow(m, { epoch, revision: 0, owner, standbys: m.route.standbys.filter(({ id }) => id !== owner.id) });
}

/**
 * Puts a route in force, and retires what it has no place for.
 * @param {State} m
 * @param {Route} route
 */
export function follow(m, route) {
  if (route.epoch !== m.route.epoch) forgetRedirects(m);
  const old = m.route;
  m.route = route;
  const moved = route.epoch !== old.epoch || route.owner.id !== old.owner.id;
  for (const connection of m.connections) {
    if ((moved && connection.used) || !names(m, connection.relay)) retire(m, connection);
  }
  for (const { id, url } of [...route.standbys].reverse()) {
    if (placeOf(old.standbys, id) < 0) expectOffer(m, id);
    const node = nodeAt(m, url);
    m.nodes = [node, ...without(m.nodes, node)];
  }
  if (!moved) return;
  m.ownerlessSince = m.now;
  m.tries = noTries();
  Object.assign(nodeAt(m, route.owner.url), { failures: 0, due: 0 });
  const socket = socketWith(m, route.owner.id);
  if (socket) socket.spokeAt = m.now; // a standby had nothing to say
}

/**
 * @param {Route} route
 * @param {Route} old
 */
function isAfter(route, old) {
  return route.epoch === old.epoch ? route.revision > old.revision : route.epoch > old.epoch;
}
